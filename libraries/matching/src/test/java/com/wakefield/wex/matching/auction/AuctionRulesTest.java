package com.wakefield.wex.matching.auction;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.PartitionRules;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Examples of docs/auctions.md. */
class AuctionRulesTest extends AuctionFixture {
    @Test
    void shouldOpenAtOnePriceAndCancelWhatWaitedInVain() {
        sendInput(AuctionInputs.encodePreOpen());
        enterBuy(1, 100, "10.20");
        enterOrder(ACME, Side.BUY, 2, 80, "10.10", TimeInForce.ON_OPEN);
        assertThat(enterSell(1, 150, "9.90")).containsExactly("ACCEPTED #1 150@9.90 leaves=150");
        assertThat(enterOrder(ACME, Side.BUY, 3, 1, "10.00", TimeInForce.IOC))
                .containsExactly("REJECTED #3 TRADING_PHASE");
        assertThat(getLevels(Side.BUY)).containsExactly("100@10.20 orders=1");
        assertThat(engine.computeImbalance(engine.findBook(ACME))).hasToString("OPENING 150@10.10 surplus 30");

        assertThat(openAndRunStep())
                .containsExactly(
                        "FILLED #1 100@10.10 leaves=0",
                        "FILLED #1 100@10.10 leaves=50",
                        "FILLED #2 50@10.10 leaves=30",
                        "FILLED #1 50@10.10 leaves=0",
                        "CANCELED #2 30@10.10 leaves=0 UNFILLED_REMAINDER");
        assertThat(enterOrder(ACME, Side.BUY, 4, 1, "10.00", TimeInForce.ON_OPEN))
                .containsExactly("REJECTED #4 TRADING_PHASE");
    }

    @Test
    void shouldChooseTheHighestPriceWithABuySurplus() {
        sendInput(AuctionInputs.encodePreOpen());
        enterBuy(1, 150, "10.20");
        enterSell(1, 100, "9.90");

        assertThat(engine.computeImbalance(engine.findBook(ACME))).hasToString("OPENING 100@10.20 surplus 50");
        assertThat(openAndRunStep()).containsExactly("FILLED #1 100@10.20 leaves=50", "FILLED #1 100@10.20 leaves=0");
    }

    @Test
    void shouldDoubleTheCollarAfterEachExtension() {
        sendInput(AuctionInputs.encodePreOpen());
        enterBuy(1, 100, "13.00");
        enterSell(1, 100, "12.50");

        assertThat(openAndRunStep()).isEmpty();
        assertThat(engine.findBook(BOLT).getStatus()).isEqualTo(MarketStatus.OPEN);
        assertThat(runStepAt(0)).isEmpty();
        assertThat(runStepAt(10)).as("within $2.00").isEmpty();
        assertThat(runStepAt(11)).isEmpty();
        assertThat(runStepAt(20)).isEmpty();
        assertThat(runStepAt(21)).as("within $4.00").startsWith("FILLED #1 100@12.50 leaves=0");
    }

    @Test
    void shouldExtendWhileOnlyTheAuctionCollarKeepsAMarketOrderFromFilling() {
        sendInput(AuctionInputs.encodePreOpen());
        enterMarketOrder(Side.BUY, 1, 500, TimeInForce.DAY, Attributes.NONE);
        enterSell(1, 100, "10.00");
        enterSell(2, 600, "11.50");

        assertThat(openAndRunStep()).isEmpty();
        runStepAt(0);
        assertThat(runStepAt(10)).endsWith("FILLED #1 400@11.50 leaves=0", "FILLED #2 400@11.50 leaves=200");
    }

    @Test
    void shouldNotExtendForAMarketOrderThatThePriceCollarStops() {
        sendInput(ControlInputs.encodeSymbolRules(ACME, Prices.parse("10"), 1_400));
        sendInput(AuctionInputs.encodePreOpen());
        enterMarketOrder(Side.BUY, 1, 500, TimeInForce.DAY, Attributes.NONE);
        enterSell(1, 100, "10.00");
        enterSell(2, 600, "11.50");

        assertThat(openAndRunStep()).endsWith("CANCELED #1 400@0.00 leaves=0 UNFILLED_REMAINDER");
    }

    @Test
    void shouldAdvanceTheSequenceWheneverTheImbalanceChangesWithoutAnOrder() {
        sendInput(AuctionInputs.encodePreOpen());
        enterBuy(1, 100, "13.00");
        enterSell(1, 100, "11.50");

        assertImbalanceEvent(this::openAndRunStep, "OPENING 100@11.50 surplus 0");
        assertImbalanceEvent(
                () -> sendInput(AuctionInputs.encodeRules(new AuctionRules(100, 10_000))),
                "OPENING 0@0.00 surplus 100");
        assertImbalanceEvent(
                () -> sendInput(ControlInputs.encodeReferencePrice(ACME, Prices.parse("12"))),
                "OPENING 100@12.00 surplus 0");
    }

    @Test
    void shouldLetTheMarketsResumptionAdvanceItsOwnAuctionsButNotOneSetForASymbol() {
        sendInput(AuctionInputs.encodeHalt(BOLT, HaltReason.NEWS_PENDING));
        sendInput(AuctionInputs.encodeResumption(BOLT, 100_000));
        for (int delayMs : List.of(3_000_000, 3_000)) {
            sendInput(AuctionInputs.encodeHalt(Symbols.ALL, HaltReason.OPERATIONAL));
            sendInput(AuctionInputs.encodeResumption(Symbols.ALL, delayMs));
            runStepAt(0);
        }

        runStepAt(3);
        assertThat(engine.findBook(ACME).getStatus()).isEqualTo(MarketStatus.OPEN);
        assertThat(engine.findBook(BOLT).getStatus()).isEqualTo(MarketStatus.REOPENING);
        runStepAt(100);
        assertThat(engine.findBook(BOLT).getStatus()).isEqualTo(MarketStatus.OPEN);
    }

    @Test
    void shouldEndTheTimeOfTheMarketsPreviousResumptionAlsoWithoutANewOneAndInAHaltedSymbol() {
        sendInput(AuctionInputs.encodeHalt(Symbols.ALL, HaltReason.OPERATIONAL));
        sendInput(AuctionInputs.encodeResumption(Symbols.ALL, 3_000_000));
        runStepAt(0);
        sendInput(AuctionInputs.encodeHalt(BOLT, HaltReason.NEWS_PENDING));
        sendInput(AuctionInputs.encodeHalt(Symbols.ALL, HaltReason.OPERATIONAL));
        sendInput(AuctionInputs.encodeResumption(Symbols.ALL, 0));
        sendInput(AuctionInputs.encodeResumption(BOLT, 0));

        runStepAt(1);

        assertThat(engine.getBooks()).allMatch(book -> book.getStatus() == MarketStatus.OPEN);
    }

    @Test
    void shouldEndTheTimeOfASymbolsPreviousResumptionAlsoWithoutANewOne() {
        for (int delayMs : List.of(3_000_000, 0)) {
            sendInput(AuctionInputs.encodeHalt(ACME, HaltReason.NEWS_PENDING));
            sendInput(AuctionInputs.encodeResumption(ACME, delayMs));
            runStepAt(0);
        }

        assertThat(engine.findBook(ACME).getStatus()).isEqualTo(MarketStatus.OPEN);
    }

    @Test
    void shouldNotCountTheTimeOfAHaltAsCollection() {
        sendInput(AuctionInputs.encodeHalt(Symbols.ALL, HaltReason.OPERATIONAL));
        sendInput(AuctionInputs.encodeHalt(ACME, HaltReason.NEWS_PENDING));
        sendInput(AuctionInputs.encodeResumption(ACME, 60_000));
        runStepAt(0);
        runStepAt(100);
        sendInput(AuctionInputs.encodeResumption(Symbols.ALL, 0));

        runStepAt(159);
        assertThat(engine.findBook(ACME).getStatus()).isEqualTo(MarketStatus.REOPENING);
        runStepAt(160);
        assertThat(engine.findBook(ACME).getStatus()).isEqualTo(MarketStatus.OPEN);
    }

    @Test
    void shouldReopenByTheJournaledTimeWhateverTheWallClock() {
        enterBuy(1, 100, "10.00");
        sendInput(AuctionInputs.encodeHalt(ACME, HaltReason.NEWS_PENDING));
        sendInput(AuctionInputs.encodeResumption(ACME, 5_000));
        enterSell(1, 100, "9.50");
        runStepAt(100);
        inputs.advanceClock(SECONDS.toNanos(3_600));

        assertThat(runStepAt(104)).isEmpty();
        assertThat(engine.findBook(ACME).getStatusReason()).isEqualTo(HaltReason.NEWS_PENDING);
        assertThat(runStepAt(105)).hasSize(2);
        assertThat(engine.findBook(ACME).getStatus()).isEqualTo(MarketStatus.OPEN);
    }

    @Test
    void shouldRunTheClosingAuctionBeforeTheOrdersExpire() {
        enterSell(1, 100, "10.05");
        assertThat(enterOrder(ACME, Side.BUY, 1, 60, "10.10", TimeInForce.ON_CLOSE))
                .hasSize(1);

        assertThat(sendInput(ControlInputs.encodeMarketHours(false))).isEmpty();
        assertThat(enterBuy(2, 1, "10.05")).containsExactly("REJECTED #2 MARKET_CLOSED");
        assertThat(sendInput(AuctionInputs.encodeStep()))
                .containsExactly(
                        "FILLED #1 60@10.05 leaves=0", "FILLED #1 60@10.05 leaves=40",
                        "CANCELED #1 40@10.05 leaves=0 MARKET_CLOSED", "MASS_CANCELED #0 count=1 MARKET_CLOSED");
        assertThat(engine.getPendingWork()).isZero();
    }

    @Test
    void shouldFinishTheCloseDespiteThePrecautionaryHaltOfAPlannedSwitch() {
        enterSell(1, 60, "10.05");
        enterOrder(ACME, Side.BUY, 1, 60, "10.10", TimeInForce.ON_CLOSE);
        sendInput(ControlInputs.encodeMarketHours(false));

        sendInput(AuctionInputs.encodePrecautionaryHalt());

        assertThat(sendInput(AuctionInputs.encodeStep()))
                .containsExactly("FILLED #1 60@10.05 leaves=0", "FILLED #1 60@10.05 leaves=0");
    }

    @Test
    void shouldHaltAnOpenMarketAsAPrecautionAndKeepTheReasonOfAHaltedOne() {
        sendInput(AuctionInputs.encodePrecautionaryHalt());
        assertThat(engine.findBook(ACME).getStatus()).isEqualTo(MarketStatus.HALTED);
        sendInput(AuctionInputs.encodeHalt(Symbols.ALL, HaltReason.CIRCUIT_BREAKER_1));

        sendInput(AuctionInputs.encodePrecautionaryHalt());

        assertThat(engine.findBook(ACME).getStatusReason()).isEqualTo(HaltReason.CIRCUIT_BREAKER_1);
    }

    @Test
    void shouldKeepTheFillsOfASequencedAuctionWhileOtherSymbolsTrade() {
        setLimits(MAX_OPEN_ORDERS, 1);
        sendInput(AuctionInputs.encodeHalt(ACME, HaltReason.VOLATILITY));
        sendInput(AuctionInputs.encodeResumption(ACME, 1));
        int lastBuyId = AuctionRules.ACTIONS_PER_DEFERRED_CANCEL + 3;
        LongStream.rangeClosed(1, lastBuyId).forEach(orderId -> enterBuy(orderId, 100, "10.00"));
        enterSell(1, 100 * lastBuyId - 50, "10.00");
        runStepAt(0);
        assertThat(runStepAt(1)).as("the step that finds the price").isEmpty();
        assertThat(runStepAt(1)).hasSize(2);

        assertThat(cancelBuy(lastBuyId, 0))
                .hasSize(2 * AuctionRules.ACTIONS_PER_DEFERRED_CANCEL)
                .allMatch(report -> report.startsWith("FILLED"));
        assertThat(massCancelBuys(20, ACME)).isEmpty();
        assertThat(enterSell(2, 1, "10.00")).containsExactly("BUSY #2");
        enterOrder(BOLT, Side.SELL, 3, 1, "10.00", TimeInForce.DAY);
        assertThat(enterOrder(BOLT, Side.BUY, 21, 1, "10.00", TimeInForce.IOC)).endsWith("FILLED #21 1@10.00 leaves=0");

        assertThat(runStepAt(1)).startsWith("FILLED #18 100@10.00 leaves=0");
        assertThat(runStepAt(1)).startsWith("FILLED #19 50@10.00 leaves=50");
        assertThat(runStepAt(1)).containsExactly("CANCELED #19 50@10.00 leaves=0");
        assertThat(continueMassCancel()).containsExactly("MASS_CANCELED #20 count=0");
    }

    @Test
    void shouldNotTradeAnOrderThatAMassCancelHasYetToRemove() {
        sendInput(AuctionInputs.encodePreOpen());
        LongStream.rangeClosed(1, 300).forEach(orderId -> enterBuy(orderId, 1, "10.00"));
        enterSell(1, 300, "10.00");
        massCancelBuys(301, ACME);

        assertThat(openAndRunStep()).hasSize(44).allMatch(report -> report.endsWith("MASS_CANCEL"));
    }

    @Test
    void shouldRejectOnCloseOrdersUnderTheRulesOfVersion3() {
        sendInput(ControlInputs.encodePartitionRules(new PartitionRules(3, 10, 10, 10)));

        assertThat(enterOrder(ACME, Side.BUY, 1, 1, "10.00", TimeInForce.ON_CLOSE))
                .containsExactly("REJECTED #1 INVALID_TIME_IN_FORCE");
    }

    private void assertImbalanceEvent(Runnable change, String expectedImbalance) {
        long previousSequence = engine.findBook(ACME).getSymbolSequence();
        assertThat(describeImbalance()).isNotEqualTo(expectedImbalance);
        change.run();
        assertThat(describeImbalance()).isEqualTo(expectedImbalance);
        assertThat(engine.findBook(ACME).getSymbolSequence()).isEqualTo(previousSequence + 1);
    }
}
