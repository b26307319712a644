package com.wakefield.wex.matching.hidden;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.matching.EngineFixture;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reserve orders, hidden orders and minimum quantities. Exchange order IDs are 1007, 2007 and so on. */
class HiddenSharesTest extends EngineFixture {
    @Test
    void shouldTradeEachNewSliceBehindTheDisplayedOrdersAndHiddenSharesLast() {
        enterMixedBids();
        assertThat(getLevels(Side.BUY)).containsExactly("150@10.00 orders=2");
        bookChanges.clear();

        enterSell(1, 320, "10.00");

        assertThat(bookChanges)
                .containsExactly(
                        "executed 2007 100@10.00 match=1007",
                        "added 5007 BUY 100@10.00",
                        "executed 3007 50@10.00 match=2007",
                        "executed 5007 100@10.00 match=3007",
                        "added 6007 BUY 50@10.00",
                        "executed 6007 50@10.00 match=4007",
                        "hidden 20@10.00");
    }

    @Test
    void shouldPublishNoChangeOfTheSharesThatAreNotDisplayed() {
        enterMixedBids();
        bookChanges.clear();

        cancelBuy(2, 120);
        replaceBuy(1, 4, 900, "10.01");
        cancelBuy(1, 0);
        assertThat(bookChanges).isEmpty();

        cancelBuy(2, 70);
        assertThat(bookChanges).containsExactly("reduced 2007 by 30");
    }

    @Test
    void shouldFillDisplayedThenReserveThenHiddenSharesInAnAuction() {
        sendInput(AuctionInputs.encodePreOpen());
        enterMixedBids();
        enterSell(1, 320, "10.00");
        sendInput(ControlInputs.encodeMarketHours(true));

        assertThat(listBuyerFills(sendInput(AuctionInputs.encodeStep())))
                .containsExactly("#2 100", "#3 50", "#2 150", "#1 20");
    }

    @Test
    void shouldCountHiddenSharesForAMinimumQuantityAndForFillOrKill() {
        enterMixedBids();

        assertThat(enterImmediateSell(1, 801)).endsWith("CANCELED #1 900@10.00 leaves=0 UNFILLED_REMAINDER");
        assertThat(enterOrder(ACME, Side.SELL, 2, 600, "10.00", TimeInForce.FOK))
                .endsWith("FILLED #2 300@10.00 leaves=0");
        assertThat(enterImmediateSell(3, 200)).endsWith("CANCELED #3 700@10.00 leaves=0 UNFILLED_REMAINDER");
    }

    @Test
    void shouldCountEachSliceForTheSweepLimit() {
        setLimits(1_000, 3);
        enterBid(1, 999_999_999, 100);

        assertThat(enterImmediateSell(1, 400)).endsWith("CANCELED #1 900@10.00 leaves=0 SWEEP_LIMIT");
        assertThat(enterSell(2, 900, "10.00")).endsWith("CANCELED #2 600@10.00 leaves=0 SWEEP_LIMIT");
    }

    @Test
    void shouldChargeTheSlicesThatAShallowSweepRenewsToItsSender() {
        int sweepLimit = 25_000;
        int sliceCount = sweepLimit / MarketRules.FREE_SWEEP_DIVISOR;
        setLimits(1_000, sweepLimit);
        enterBid(1, 999_999_999, 100);
        int sweepCount = sweepLimit / (sliceCount - 1) + 1;
        for (int orderId = 1; orderId <= sweepCount; orderId++) {
            assertThat(enterSell(orderId, 100 * sliceCount, "10.00")).hasSize(1 + 2 * sliceCount);
        }

        assertThat(enterSell(9_999, 100, "10.00")).containsExactly("BUSY #9999");
    }

    @Test
    void shouldRejectASmallSliceAndAMinimumQuantityOfADayOrder() {
        assertThat(enterBid(1, 500, 99)).containsExactly("REJECTED #1 INVALID_QUANTITY");
        assertThat(enterOrder(Side.BUY, 2, 500, "10.00", TimeInForce.DAY, Attributes.NONE.withMinQuantity(100)))
                .containsExactly("REJECTED #2 INVALID_TIME_IN_FORCE");
    }

    /** Enters a hidden, a reserve and a displayed order, in that order. */
    private void enterMixedBids() {
        enterBid(1, 500, 0);
        enterBid(2, 250, 100);
        enterBuy(3, 50, "10.00");
    }

    private List<String> enterBid(long orderId, int quantity, int displayQuantity) {
        return enterOrder(
                Side.BUY,
                orderId,
                quantity,
                "10.00",
                TimeInForce.DAY,
                Attributes.NONE.withDisplayQuantity(displayQuantity));
    }

    private List<String> enterImmediateSell(long orderId, int minQuantity) {
        return enterOrder(
                Side.SELL, orderId, 900, "10.00", TimeInForce.IOC, Attributes.NONE.withMinQuantity(minQuantity));
    }

    /** In an auction, the buyer's fill is the first of each two. */
    private static List<String> listBuyerFills(List<String> reports) {
        return IntStream.range(0, reports.size() / 2)
                .mapToObj(index -> reports.get(2 * index).replaceFirst("FILLED (.*)@.*", "$1"))
                .toList();
    }
}
