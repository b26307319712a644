package com.wakefield.wex.matching.auction;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.matching.EngineFixture;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.PartitionRules;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Examples of docs/auctions.md. The reference price of both symbols is $10.00. */
class AuctionRulesTest extends EngineFixture {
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
    void shouldKeepTheFillsOfASequencedAuctionWhileOtherSymbolsTrade() {
        setLimits(MAX_OPEN_ORDERS, 1);
        sendInput(AuctionInputs.encodeHalt(ACME, HaltReason.VOLATILITY));
        sendInput(AuctionInputs.encodeResumption(ACME, 1));
        LongStream.rangeClosed(1, 3).forEach(orderId -> enterBuy(orderId, 100, "10.00"));
        enterSell(1, 250, "10.00");
        runStepAt(0);
        assertThat(runStepAt(1)).as("the step that finds the price").isEmpty();
        assertThat(runStepAt(1)).hasSize(2);

        assertThat(cancelBuy(3, 0)).isEmpty();
        assertThat(massCancelBuys(4, ACME)).isEmpty();
        assertThat(enterSell(2, 1, "10.00")).containsExactly("BUSY #2");
        enterOrder(BOLT, Side.SELL, 3, 1, "10.00", TimeInForce.DAY);
        assertThat(enterOrder(BOLT, Side.BUY, 5, 1, "10.00", TimeInForce.IOC)).endsWith("FILLED #5 1@10.00 leaves=0");

        assertThat(runStepAt(1)).startsWith("FILLED #2 100@10.00 leaves=0");
        assertThat(runStepAt(1)).startsWith("FILLED #3 50@10.00 leaves=50");
        assertThat(runStepAt(1)).containsExactly("CANCELED #3 50@10.00 leaves=0");
        assertThat(continueMassCancel()).containsExactly("MASS_CANCELED #4 count=0");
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

    private List<String> openAndRunStep() {
        sendInput(ControlInputs.encodeMarketHours(true));
        return sendInput(AuctionInputs.encodeStep());
    }

    private List<String> runStepAt(int second) {
        sendInput(AuctionInputs.encodeTimer(SECONDS.toNanos(second)));
        return sendInput(AuctionInputs.encodeStep());
    }
}
