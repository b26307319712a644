package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.Side;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A replace reaches resting orders only with the quantity that it leaves open. */
class CrossingReplaceTest extends EngineFixture {
    @Test
    void shouldCloseAPostOnlyOrderAtACrossingPrice() {
        sendRequest(
                BUYER,
                Action.ENTER,
                ACME,
                request -> request.orderId(1)
                        .side(Side.BUY)
                        .quantity(100)
                        .price(Prices.parse("10"))
                        .flags((short) OrderFlags.POST_ONLY));
        enterSell(1, 60, "10");
        enterSell(2, 100, "11");

        assertThat(replaceBuy(1, 2, 61, "11")).containsExactly("REJECTED #2 POST_ONLY");
        assertThat(replaceBuy(1, 3, 50, "11")).containsExactly("REPLACED #3 50@11.00 leaves=0");
    }

    @Test
    void shouldRemoveOnlyTheCoveredOrdersThatTheOpenQuantityReaches() {
        enterBuy(1, 100, "10");
        enterSell(1, 99, "10");
        IntStream.rangeClosed(2, 300).forEach(orderId -> enterSell(orderId, 1, "12"));
        sendRequest(SELLER, Action.MASS_CANCEL, ACME, request -> request.orderId(301));
        enterSell(302, 1, "11");

        assertThat(replaceBuy(1, 2, 100, "12"))
                .containsExactly(
                        "REPLACED #2 100@12.00 leaves=1", "FILLED #302 1@11.00 leaves=0", "FILLED #2 1@11.00 leaves=0");
    }
}
