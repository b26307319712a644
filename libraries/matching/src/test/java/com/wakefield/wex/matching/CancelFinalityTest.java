package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CancelFinalityTest extends EngineFixture {
    private static final int STEP_SIZE = MarketRules.MASS_CANCEL_STEP_SIZE;

    @Test
    void shouldRefuseAnOrderThatIsResentAfterItsCancelWasAnswered() {
        enterSell(1, 100, "10.00");

        assertThat(sendBuyerInput(
                        Action.CANCEL,
                        input -> input.highestSentOrderId(7).request().firstOrderId(5)))
                .containsExactly("NOT_OPEN #0");

        assertThat(enterBuy(5, 100, "10.00")).containsExactly("DUPLICATE #5");
        assertThat(enterBuy(7, 100, "10.00")).containsExactly("DUPLICATE #7");
        assertThat(enterBuy(8, 100, "10.00")).endsWith("FILLED #8 100@10.00 leaves=0");
    }

    @Test
    void shouldNotRaiseTheMarkToTheTargetOfACancel() {
        cancelBuy(1_000_000, 0);

        assertThat(enterBuy(1, 100, "10.00")).containsExactly("ACCEPTED #1 100@10.00 leaves=100");
    }

    @Test
    void shouldRaiseTheMarkEvenIfTheCancelIsRefused() {
        sendBuyerInput(
                Action.CANCEL, input -> input.highestSentOrderId(3).request().symbol(Symbols.encode("NONE")));
        assertThat(engine.getHighestOrderId(BUYER)).isEqualTo(3);

        assertThat(sendBuyerInput(
                        Action.MASS_CANCEL,
                        input -> input.highestSentOrderId(9).request().orderId(2)))
                .containsExactly("DUPLICATE #2");
        assertThat(engine.getHighestOrderId(BUYER)).isEqualTo(9);
    }

    @Test
    void shouldAnswerAnExpiredOrderWithBusyAndUseUpItsId() {
        assertThat(sendExpired(Action.ENTER, 4)).containsExactly("BUSY #4");
        assertThat(sendExpired(Action.REPLACE, 4)).containsExactly("DUPLICATE #4");
        assertThat(enterBuy(4, 100, "10.00")).containsExactly("DUPLICATE #4");
        assertThat(sendExpired(Action.MASS_CANCEL, 5)).containsExactly("MASS_CANCELED #5 count=0");
    }

    @Test
    void shouldUseUpTheIdsUpToThatOfAMassCancel() {
        assertThat(massCancel(5, 0)).containsExactly("MASS_CANCELED #5 count=0");

        assertThat(enterBuy(4, 100, "10.00")).containsExactly("DUPLICATE #4");
    }

    @Test
    void shouldMassCancelTheOrdersOfEarlierLoginsWhateverTheMark() {
        enterBuy(Long.MAX_VALUE, 100, "10.00");
        inputs.logIn(BUYER, 2);

        assertThat(massCancel(1, 0)).containsExactly("DUPLICATE #1");
        assertThat(massCancel(1, 2)).endsWith("MASS_CANCELED #1 count=1");
    }

    @Test
    void shouldNotReachLaterOrdersWithARetriedMassCancel() {
        enterBuy(50, 100, "10.00");
        inputs.logIn(BUYER, 2);
        enterForCurrentLogin(51);
        inputs.logIn(BUYER, 3);
        enterForCurrentLogin(52);

        assertThat(massCancel(1, 2))
                .containsExactly("CANCELED #50 100@10.00 leaves=0 MASS_CANCEL", "MASS_CANCELED #1 count=1");
        assertThat(massCancel(52, 2))
                .containsExactly("CANCELED #51 100@10.00 leaves=0 MASS_CANCEL", "MASS_CANCELED #52 count=1");
        assertThat(massCancel(52, 2)).containsExactly("MASS_CANCELED #52 count=0");
    }

    @Test
    void shouldNotReachLaterOrdersWithAMassCancelThatIsOlderThanTheLoginHistory() {
        int loginCount = 2 * MarketRules.LOGIN_HISTORY_SIZE;
        for (int loginNumber = 1; loginNumber <= loginCount; loginNumber++) {
            inputs.logIn(BUYER, loginNumber);
            enterForCurrentLogin(loginNumber);
        }

        assertThat(massCancel(3, 3)).endsWith("MASS_CANCELED #3 count=2");
        assertThat(massCancel(1, loginCount)).endsWith("MASS_CANCELED #1 count=" + (loginCount - 3));
    }

    @Test
    void shouldRemoveCoveredOrdersInsteadOfTradingWithThem() {
        restBuys(STEP_SIZE + 2);
        assertThat(massCancelBuys(300, ACME)).hasSize(STEP_SIZE);
        enterBuy(301, 100, "10.00");

        assertThat(enterSell(302, 100, "10.00"))
                .containsExactly(
                        "CANCELED #257 100@10.00 leaves=0 MASS_CANCEL",
                        "CANCELED #258 100@10.00 leaves=0 MASS_CANCEL",
                        "ACCEPTED #302 100@10.00 leaves=100",
                        "FILLED #301 100@10.00 leaves=0",
                        "FILLED #302 100@10.00 leaves=0");
        assertThat(continueMassCancel()).containsExactly("MASS_CANCELED #300 count=258");
        assertThat(continueMassCancel()).isEmpty();
    }

    @Test
    void shouldKeepLaterOrdersWhenAStepRemovesTheCoveredOnes() {
        restBuys(STEP_SIZE + 1);
        massCancelBuys(300, ACME);
        enterBuy(301, 100, "10.00");

        assertThat(continueMassCancel())
                .containsExactly("CANCELED #257 100@10.00 leaves=0 MASS_CANCEL", "MASS_CANCELED #300 count=257");
        assertThat(getLevels(Side.BUY)).containsExactly("100@10.00 orders=1");
    }

    @Test
    void shouldNotCountCoveredOrdersForFillOrKillOrPostOnly() {
        restBuys(STEP_SIZE + 1);
        enterBuy(290, 100, "9.00");
        sendInput(ControlInputs.encodeDisconnect(BUYER, 1));

        assertThat(enterOrder(ACME, Side.SELL, 1, 100, "10.00", TimeInForce.FOK))
                .startsWith("CANCELED #257 100@10.00 leaves=0 DISCONNECTED")
                .endsWith("CANCELED #1 100@10.00 leaves=0 UNFILLED_REMAINDER");
        assertThat(sendRequest(
                        SELLER,
                        Action.ENTER,
                        ACME,
                        request -> request.orderId(2)
                                .side(Side.SELL)
                                .quantity(100)
                                .price(Prices.parse("9"))
                                .flags((short) OrderFlags.POST_ONLY)))
                .containsExactly("CANCELED #290 100@9.00 leaves=0 DISCONNECTED", "ACCEPTED #2 100@9.00 leaves=100");
    }

    @Test
    void shouldNotLetAReplaceMakeACoveredOrderTrade() {
        restBuys(STEP_SIZE + 1);
        enterSell(1, 100, "11.00");
        massCancelBuys(300, Symbols.ALL);

        assertThat(replaceBuy(257, 301, 100, "11.00"))
                .containsExactly("CANCELED #257 100@10.00 leaves=0 MASS_CANCEL", "NOT_OPEN #301");
    }

    @Test
    void shouldNotTradeWithOrdersThatAKillSwitchHasYetToRemove() {
        sendInput(ControlInputs.encodeSessionRules(BUYER, new SessionRules(1, 0, 0, SelfTradePrevention.NONE)));
        restBuys(STEP_SIZE + 1);
        sendInput(ControlInputs.encodeKillSwitch(1, true));

        assertThat(enterSell(1, 100, "10.00"))
                .containsExactly("CANCELED #257 100@10.00 leaves=0 KILL_SWITCH", "ACCEPTED #1 100@10.00 leaves=100");
    }

    @Test
    void shouldAnswerBusyWithoutAnyEffectIfTooManyCoveredOrdersAreInTheWay() {
        setLimits(MAX_OPEN_ORDERS, 10);
        sendInput(ControlInputs.encodeSessionRules(BUYER, new SessionRules(1, 0, 0, SelfTradePrevention.NONE)));
        restBuys(STEP_SIZE + 11);
        sendInput(ControlInputs.encodeKillSwitch(1, true));

        assertThat(enterSell(1, 100, "10.00")).containsExactly("BUSY #1");
        assertThat(getLevels(Side.BUY)).containsExactly("1100@10.00 orders=11");
    }

    @Test
    void shouldShareTheStepsEquallyBetweenSessions() {
        restBuys(40 * STEP_SIZE);
        IntStream.rangeClosed(1, 1_000).forEach(orderId -> enterSell(orderId, 100, "11.00"));
        IntStream.rangeClosed(20_001, 20_005).forEach(orderId -> massCancelBuys(orderId, Symbols.ALL));
        sendRequest(SELLER, Action.MASS_CANCEL, ACME, request -> request.orderId(1_001));

        List<String> reports = Stream.generate(this::continueMassCancel)
                .limit(6)
                .flatMap(List::stream)
                .toList();

        assertThat(reports).endsWith("MASS_CANCELED #1001 count=1000");
        assertThat(engine.getOpenOrderCount(BUYER)).isPositive();
    }

    private void restBuys(int orderCount) {
        IntStream.rangeClosed(1, orderCount).forEach(orderId -> enterBuy(orderId, 100, "10.00"));
    }

    private void enterForCurrentLogin(long orderId) {
        sendBuyerInput(
                Action.ENTER,
                input -> input.request()
                        .orderId(orderId)
                        .side(Side.BUY)
                        .quantity(100)
                        .price(Prices.parse("10")));
    }

    private List<String> massCancel(long orderId, int firstLoginNumber) {
        return sendBuyerInput(
                Action.MASS_CANCEL,
                input -> input.firstLoginNumber(firstLoginNumber).request().orderId(orderId));
    }

    private List<String> sendExpired(Action action, long orderId) {
        return sendBuyerInput(
                action, input -> input.expired(BooleanType.TRUE).request().orderId(orderId));
    }
}
