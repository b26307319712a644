package com.wakefield.wex.matching.volatility;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.matching.EngineFixture;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.PendingWork;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** ACME is in tier 1, with the default durations and bands of $9.50 and $10.50. */
class PriceBandsTest extends EngineFixture {
    private long lastOrderId;

    @BeforeEach
    void setTier() {
        sendInput(ControlInputs.encodeSymbolRules(ACME, 0, 0, HaltReason.NONE, 1));
        setTime(0);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 3.01, 2.86-3.16",
        "2, 100.00, 90.00-110.00",
        "1, 3.00, 2.40-3.60",
        "2, 0.75, 0.60-0.90",
        "1, 0.74, 0.59-0.89",
        "2, 0.10, 0.025-0.175"
    })
    void shouldUseThePercentagesOfThePlan(int tier, String previousClose, String expectedBands) {
        sendInput(ControlInputs.encodeSymbolRules(ACME, 0, 0, HaltReason.NONE, tier));
        sendInput(ControlInputs.encodeReferencePrice(ACME, Prices.parse(previousClose)));

        assertThat(List.of(getBook().getLowerBand(), getBook().getUpperBand()))
                .isEqualTo(List.of(expectedBands.split("-")).stream()
                        .map(Prices::parse)
                        .toList());
    }

    @Test
    void shouldNeitherTradeNorRestThroughABand() {
        enterSell(1, 100, "10.50");
        enterSell(2, 100, "10.51");

        assertThat(enterBuy(1, 100, "10.51")).containsExactly("REJECTED #1 PRICE_BAND");
        assertThat(enterOrder(ACME, Side.BUY, 2, 200, "11.00", TimeInForce.FOK))
                .endsWith("CANCELED #2 200@11.00 leaves=0 PRICE_BAND");
        assertThat(enterOrder(ACME, Side.BUY, 3, 200, "11.00", TimeInForce.IOC))
                .endsWith("FILLED #3 100@10.50 leaves=100", "CANCELED #3 100@11.00 leaves=0 PRICE_BAND");
    }

    @Test
    void shouldIgnoreOddLotsAndHoldAReferenceForThirtySeconds() {
        trade(1, "10.50");
        setTime(60);
        assertThat(formatBands()).isEqualTo("9.50-10.50");

        trade(100, "10.40");
        setTime(61);
        setTime(70);
        trade(100, "10.90");
        setTime(90);
        assertThat(formatBands()).isEqualTo("9.88-10.92");
        setTime(91);
        assertThat(formatBands()).isEqualTo("10.12-11.18");
        setTime(360);
        assertThat(formatBands()).isEqualTo("10.36-11.45");
    }

    @Test
    void shouldCancelInStepsWhatAMovedBandHasPassedAndTradeNothingMeanwhile() {
        setLimits(1_000, 1);
        trade(100, "9.50");
        enterBuy(2, 100, "10.30");
        enterBuy(3, 100, "10.20");

        assertThat(setTime(30)).containsExactly("CANCELED #2 100@10.30 leaves=0 PRICE_BAND");
        assertThat(enterSell(2, 100, "9.90")).containsExactly("BUSY #2");
        assertThat(engine.getPendingWork() & PendingWork.AUCTION_STEP).isNotZero();
        assertThat(sendInput(AuctionInputs.encodeStep())).containsExactly("CANCELED #3 100@10.20 leaves=0 PRICE_BAND");
        assertThat(enterSell(3, 100, "9.90")).containsExactly("ACCEPTED #3 100@9.90 leaves=100");
    }

    @Test
    void shouldPauseAfterFifteenSecondsAtABandAndReopenAroundItWithoutATrade() {
        enterBuy(1, 100, "10.50");
        setTime(1);
        setTime(15);
        assertThat(getBook().getStatus()).isEqualTo(MarketStatus.OPEN);

        setTime(16);
        assertThat(getBook().getStatus()).isEqualTo(MarketStatus.REOPENING);
        assertThat(getBook().getStatusReason()).isEqualTo(HaltReason.VOLATILITY);
        setTime(17);
        setTime(316);
        assertThat(engine.needsAuctionStep()).isFalse();
        setTime(317);
        sendInput(AuctionInputs.encodeStep());
        assertThat(formatBands()).isEqualTo("9.98-11.03");
    }

    @ParameterizedTest
    @CsvSource({"BUY, 10.50", "SELL, 9.50"})
    void shouldStartALimitStateOnlyOnceTheOrdersAtABandAddUpToARoundLot(Side side, String bandPrice) {
        enterOrder(ACME, side, 1, 99, bandPrice, TimeInForce.DAY);
        setTime(1);
        setTime(60);
        assertThat(getBook().getStatus()).isEqualTo(MarketStatus.OPEN);

        enterOrder(ACME, side, 2, 1, bandPrice, TimeInForce.DAY);
        setTime(61);
        setTime(76);

        assertThat(getBook().getStatusReason()).isEqualTo(HaltReason.VOLATILITY);
    }

    @Test
    void shouldTakeABrokenTradeOutOfTheBandsAtOnce() {
        trade(100, "9.50");
        setTime(30);
        trade(100, "9.90");

        sendInput(encodeBreak(1_007));

        assertThat(formatBands()).isEqualTo("9.41-10.40");
    }

    @Test
    void shouldNotRevealAHiddenOrderBeyondABandInTheReasonOfACancel() {
        enterOrder(Side.SELL, 1, 100, "10.51", TimeInForce.DAY, Attributes.NONE.withDisplayQuantity(0));

        assertThat(enterOrder(ACME, Side.BUY, 1, 1, "11.00", TimeInForce.IOC))
                .last()
                .asString()
                .endsWith("UNFILLED_REMAINDER");
        assertThat(enterOrder(ACME, Side.BUY, 2, 1, "11.00", TimeInForce.FOK))
                .last()
                .asString()
                .endsWith("UNFILLED_REMAINDER");
    }

    @Test
    void shouldCountTheOpeningAuctionAsOneTradeUntilAllOfItIsBroken() {
        sendInput(AuctionInputs.encodePreOpen());
        trade(100, "10.00");
        trade(100, "10.00");
        sendInput(ControlInputs.encodeMarketHours(true));
        sendInput(AuctionInputs.encodeStep());
        trade(100, "10.40");
        setTime(1);
        setTime(31);
        assertThat(getBook().getBandReference()).isEqualTo(Prices.parse("10.20"));

        sendInput(encodeBreak(2_007));
        assertThat(getBook().getBandReference()).isEqualTo(Prices.parse("10.20"));
        sendInput(encodeBreak(1_007));
        assertThat(getBook().getBandReference()).isEqualTo(Prices.parse("10.40"));
    }

    @Test
    void shouldNotMoveTheBandsToAnOddLotAfterABreak() {
        trade(100, "10.40");
        setTime(30);
        trade(1, "10.49");
        assertThat(formatBands()).isEqualTo("9.88-10.92");

        sendInput(encodeBreak(1_007));

        assertThat(formatBands()).isEqualTo("9.50-10.50");
    }

    private void trade(int quantity, String price) {
        enterBuy(++lastOrderId, quantity, price);
        enterSell(lastOrderId, quantity, price);
    }

    private List<String> setTime(int seconds) {
        return sendInput(AuctionInputs.encodeTimer(SECONDS.toNanos(seconds)));
    }

    private OrderBook getBook() {
        return engine.findBook(ACME);
    }

    private String formatBands() {
        return Prices.format(getBook().getLowerBand()) + "-"
                + Prices.format(getBook().getUpperBand());
    }
}
