package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MatchingRulesTest extends EngineFixture {
    @Test
    void shouldRestTheRemainderAfterASweep() {
        enterBuy(1, 100, "10.00");
        enterBuy(2, 100, "10.00");

        assertThat(enterSell(3, 350, "10.00"))
                .containsExactly(
                        "ACCEPTED #3 350@10.00 leaves=350",
                        "FILLED #1 100@10.00 leaves=0",
                        "FILLED #3 100@10.00 leaves=250",
                        "FILLED #2 100@10.00 leaves=0",
                        "FILLED #3 100@10.00 leaves=150");
        assertThat(getLevels(Side.BUY)).isEmpty();
        assertThat(getLevels(Side.SELL)).containsExactly("150@10.00 orders=1");
    }

    @Test
    void shouldTradeAtTheRestingPriceOnBothSides() {
        enterBuy(1, 100, "10.05");
        assertThat(enterSell(2, 100, "10.00")).endsWith("FILLED #2 100@10.05 leaves=0");

        enterSell(3, 100, "10.00");
        assertThat(enterBuy(4, 100, "10.05")).endsWith("FILLED #4 100@10.00 leaves=0");
    }

    @Test
    void shouldTradeAReplaceThatCrosses() {
        enterBuy(1, 100, "9.99");
        enterSell(2, 60, "10.01");

        assertThat(replaceBuy(1, 3, 100, "10.02"))
                .containsExactly(
                        "REPLACED #3 100@10.02 leaves=100",
                        "FILLED #2 60@10.01 leaves=0",
                        "FILLED #3 60@10.01 leaves=40");
        assertThat(bookChanges)
                .endsWith("deleted 1007", "executed 2007 60@10.01 match=1007", "added 3007 BUY 40@10.02");
    }

    @Test
    void shouldAnswerNotOpenForAFilledOrder() {
        enterBuy(1, 100, "10.00");
        enterSell(2, 100, "10.00");

        assertThat(cancelBuy(1, 0)).containsExactly("NOT_OPEN #0");
        assertThat(replaceBuy(1, 3, 200, "10.00")).containsExactly("NOT_OPEN #3");
        assertThat(engine.findBook(ACME).getSymbolSequence()).isEqualTo(3);
        assertThat(engine.getRestingOrderCount()).isZero();
    }

    @Test
    void shouldNotChangeItsOwnSideWhenAnOrderFillsOnArrival() {
        enterBuy(1, 100, "9.99");
        enterSell(2, 70, "10.00");
        enterSell(3, 80, "10.00");
        enterBuy(4, 50, "10.00");

        assertThat(getLevels(Side.BUY)).containsExactly("100@9.99 orders=1");
        assertThat(getLevels(Side.SELL)).containsExactly("100@10.00 orders=2");
    }

    @Test
    void shouldKeepPriorityOnlyWhenTheOpenQuantityDoesNotIncrease() {
        enterBuy(1, 100, "10.00");
        enterBuy(2, 100, "10.00");

        replaceBuy(1, 3, 90, "10.00");
        assertThat(enterSell(4, 10, "10.00")).contains("FILLED #3 10@10.00 leaves=80");
        replaceBuy(1, 5, 91, "10.00");
        assertThat(enterSell(6, 10, "10.00")).contains("FILLED #2 10@10.00 leaves=90");
        assertThat(bookChanges).containsSubsequence("reduced 1007 by 10", "replaced 1007 with 4007 81@10.00");
    }

    @Test
    void shouldCloseAnOrderReplacedWithNoMoreThanItHasFilled() {
        enterBuy(1, 100, "10.00");
        enterSell(2, 40, "10.00");

        assertThat(replaceBuy(1, 3, 40, "10.01")).containsExactly("REPLACED #3 40@10.01 leaves=0");
        assertThat(bookChanges).endsWith("deleted 1007");
    }

    @Test
    void shouldRemoveNothingWhenAPartialCancelIsRepeated() {
        enterBuy(1, 100, "10.00");
        enterSell(2, 30, "10.00");

        assertThat(cancelBuy(1, 50)).containsExactly("CANCELED #1 50@10.00 leaves=20");
        assertThat(cancelBuy(1, 50)).containsExactly("CANCELED #1 0@10.00 leaves=20");
    }

    @Test
    void shouldNotApplyAResentPartialCancelAfterALaterReplace() {
        enterBuy(1, 100, "10.00");
        cancelBuy(1, 50);
        replaceBuy(1, 2, 200, "10.00");

        assertThat(sendRequest(
                        BUYER,
                        Action.CANCEL,
                        ACME,
                        request -> request.orderId(2).firstOrderId(1).quantity(50)))
                .containsExactly("DUPLICATE #2");
        assertThat(getLevels(Side.BUY)).containsExactly("200@10.00 orders=1");
    }

    @Test
    void shouldNotLetASessionCancelTheOrderOfAnother() {
        enterSell(1, 100, "10.00");

        assertThat(cancelBuy(1, 0)).containsExactly("NOT_OPEN #0");
    }

    @Test
    void shouldFillAFillOrKillOrderCompletelyOrNotAtAll() {
        enterSell(1, 100, "10.00");
        enterSell(2, 100, "10.01");
        enterSell(3, 100, "10.02");

        assertThat(enterOrder(ACME, Side.BUY, 4, 201, "10.01", TimeInForce.FOK))
                .containsExactly(
                        "ACCEPTED #4 201@10.01 leaves=201", "CANCELED #4 201@10.01 leaves=0 UNFILLED_REMAINDER");
        assertThat(enterOrder(ACME, Side.BUY, 5, 200, "10.01", TimeInForce.FOK))
                .endsWith("FILLED #5 100@10.01 leaves=0");
    }

    @Test
    void shouldTradeAMarketOrderAtAnyPriceAndCancelItsRemainder() {
        enterSell(1, 100, "199999.99");

        assertThat(sendRequest(
                        BUYER,
                        Action.ENTER,
                        ACME,
                        request ->
                                request.orderId(2).side(Side.BUY).quantity(150).orderType(OrderType.MARKET)))
                .endsWith("FILLED #2 100@199999.99 leaves=50", "CANCELED #2 50@0.00 leaves=0 UNFILLED_REMAINDER");
    }

    @Test
    void shouldNeverExecuteARetriedOrderIdAgain() {
        enterSell(1, 200, "10.00");
        enterBuy(2, 100, "10.00");

        assertThat(enterBuy(2, 100, "10.00")).containsExactly("DUPLICATE #2");
        assertThat(engine.findBook(ACME).getVolume()).isEqualTo(100);
    }

    @Test
    void shouldIgnoreRequestsOfASupersededLogin() {
        inputs.logIn(BUYER, 2);
        inputs.logIn(BUYER, 1);

        assertThat(enterBuy(1, 100, "10.00")).isEmpty();
        assertThat(engine.getLoginNumber(BUYER)).isEqualTo(2);
        assertThat(engine.getHighestOrderId(BUYER)).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "0, 10.00, INVALID_QUANTITY",
        "1000000000, 10.00, INVALID_QUANTITY",
        "1, 0, INVALID_PRICE",
        "1, 1.0001, INVALID_PRICE",
        "1, 200000, INVALID_PRICE"
    })
    void shouldRejectInvalidTermsAndUseUpTheOrderId(int quantity, String price, Reason reason) {
        assertThat(enterBuy(1, quantity, price)).containsExactly("REJECTED #1 " + reason);
        assertThat(enterBuy(1, 100, "10.00")).containsExactly("DUPLICATE #1");
    }

    @Test
    void shouldSumALevelBeyondThirtyTwoBits() {
        IntStream.rangeClosed(1, 5).forEach(orderId -> enterBuy(orderId, MarketRules.MAX_QUANTITY, "0.0001"));

        assertThat(getLevels(Side.BUY)).containsExactly("4999999995@0.0001 orders=5");
    }

    @Test
    void shouldSweepThousandsOfLevelsOfASessionAtItsOpenOrderLimit() {
        IntStream.rangeClosed(1, MAX_OPEN_ORDERS).forEach(orderId -> enterBuy(orderId, 1, Integer.toString(orderId)));

        assertThat(enterBuy(99_999, 1, "1.00")).containsExactly("REJECTED #99999 OPEN_ORDER_LIMIT");
        assertThat(enterSell(1, MAX_OPEN_ORDERS, "1.00"))
                .hasSize(1 + 2 * MAX_OPEN_ORDERS)
                .endsWith("FILLED #1 1@1.00 leaves=0");
        assertThat(engine.getRestingOrderCount()).isZero();
    }

    @Test
    void shouldMassCancelByListingOrderAndThenFirstOrderId() {
        enterOrder(BOLT, Side.BUY, 1, 100, "20.00", TimeInForce.DAY);
        enterBuy(2, 100, "10.00");
        enterBuy(3, 100, "10.01");
        replaceBuy(2, 4, 100, "9.99");
        enterSell(5, 100, "11.00");

        assertThat(massCancelBuys(6, Symbols.ALL))
                .containsExactly(
                        "CANCELED #4 100@9.99 leaves=0 MASS_CANCEL",
                        "CANCELED #3 100@10.01 leaves=0 MASS_CANCEL",
                        "CANCELED #1 100@20.00 leaves=0 MASS_CANCEL",
                        "MASS_CANCELED #6 count=3");
        assertThat(enterBuy(7, 100, "11.00")).endsWith("FILLED #7 100@11.00 leaves=0");
    }

    @Test
    void shouldFinishAMassCancelOfExactlyOneStepAtOnce() {
        IntStream.rangeClosed(1, 256).forEach(orderId -> enterBuy(orderId, 100, "10.00"));

        assertThat(massCancelBuys(300, Symbols.ALL)).endsWith("MASS_CANCELED #300 count=256");
        assertThat(engine.hasUnfinishedMassCancel()).isFalse();
    }
}
