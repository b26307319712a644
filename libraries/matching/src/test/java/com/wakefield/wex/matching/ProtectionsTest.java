package com.wakefield.wex.matching;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.SessionRules;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProtectionsTest extends EngineFixture {
    private static final long MEMBER_ID = 42;

    /** A second session of the buyer's member. */
    private static final int AFFILIATE = 3;

    @BeforeEach
    void assignSessions() {
        SessionRules rules = new SessionRules(MEMBER_ID, 0, 0, SelfTradePrevention.NONE);
        sendInput(ControlInputs.encodeSessionRules(BUYER, rules));
        sendInput(ControlInputs.encodeSessionRules(AFFILIATE, rules));
        inputs.logIn(AFFILIATE, 1);
    }

    @Test
    void shouldRejectAPostOnlyOrderOrItsReplaceThatWouldTrade() {
        enterSell(1, 100, "10.00");

        assertThat(enterBuy(2, 100, "10.00", TimeInForce.DAY, OrderFlags.POST_ONLY))
                .containsExactly("REJECTED #2 POST_ONLY");
        enterBuy(3, 100, "9.99", TimeInForce.DAY, OrderFlags.POST_ONLY);
        assertThat(replaceBuy(3, 4, 100, "10.00")).containsExactly("REJECTED #4 POST_ONLY");
        assertThat(enterBuy(5, 100, "9.99", TimeInForce.IOC, OrderFlags.POST_ONLY))
                .containsExactly("REJECTED #5 INVALID_TIME_IN_FORCE");
        assertThat(getLevels(Side.BUY)).containsExactly("100@9.99 orders=1");
    }

    @Test
    void shouldFillAgainstAnotherFirmAndThenCancelTheNewestRemainder() {
        enterOffersAroundAnOwnOffer();

        assertThat(enterBuy(4, 100, "10.00", TimeInForce.DAY, OrderFlags.CANCEL_NEWEST))
                .endsWith("FILLED #4 30@10.00 leaves=70", "CANCELED #4 70@10.00 leaves=0 SELF_TRADE");
        assertThat(getLevels(Side.BUY)).isEmpty();
        assertThat(getLevels(Side.SELL)).containsExactly("120@10.00 orders=2");
    }

    @Test
    void shouldCancelTheOldestOrderAndContinueTrading() {
        enterOffersAroundAnOwnOffer();

        assertThat(enterBuy(4, 100, "10.00", TimeInForce.DAY, OrderFlags.CANCEL_OLDEST))
                .containsSubsequence("CANCELED #2 100@10.00 leaves=0 SELF_TRADE", "FILLED #4 20@10.00 leaves=50");
        assertThat(bookChanges).contains("deleted 2007");
    }

    @Test
    void shouldCancelBothOrdersByTheMembersDefault() {
        setBuyerRules(0, 0, SelfTradePrevention.CANCEL_BOTH);
        enterOffersAroundAnOwnOffer();

        assertThat(enterBuy(4, 100, "10.00"))
                .endsWith("CANCELED #2 100@10.00 leaves=0 SELF_TRADE", "CANCELED #4 70@10.00 leaves=0 SELF_TRADE");
    }

    @Test
    void shouldNotCountOwnOrdersTowardsAFillOrKill() {
        enterOffersAroundAnOwnOffer();

        assertThat(enterBuy(4, 51, "10.00", TimeInForce.FOK, OrderFlags.CANCEL_OLDEST))
                .containsExactly("ACCEPTED #4 51@10.00 leaves=51", "CANCELED #4 51@10.00 leaves=0 SELF_TRADE");
        assertThat(enterBuy(5, 31, "10.00", TimeInForce.FOK, OrderFlags.CANCEL_NEWEST))
                .endsWith("CANCELED #5 31@10.00 leaves=0 SELF_TRADE");
        assertThat(enterBuy(6, 50, "10.00", TimeInForce.FOK, OrderFlags.CANCEL_OLDEST))
                .endsWith("FILLED #6 20@10.00 leaves=0");
    }

    @Test
    void shouldCenterTheCollarOnTheReferencePriceUntilTheFirstTrade() {
        sendInput(ControlInputs.encodeSymbolRules(ACME, 0, 500));

        assertThat(enterBuy(1, 100, "10.51")).containsExactly("REJECTED #1 PRICE_COLLAR");
        assertThat(enterSell(2, 100, "9.49")).containsExactly("REJECTED #2 PRICE_COLLAR");
        enterSell(3, 100, "11.02");
        enterSell(4, 100, "10.50");
        enterBuy(5, 100, "10.50");
        assertThat(enterBuy(6, 100, "11.03")).containsExactly("REJECTED #6 PRICE_COLLAR");
        assertThat(enterBuy(7, 100, "11.02")).endsWith("FILLED #7 100@11.02 leaves=0");
    }

    @Test
    void shouldStopAMarketOrderAtTheCollar() {
        sendInput(ControlInputs.encodeSymbolRules(ACME, 0, 500));
        enterSell(1, 100, "10.50");
        enterSell(2, 100, "10.51");

        assertThat(enterMarketBuy(3, 150))
                .endsWith("FILLED #3 100@10.50 leaves=50", "CANCELED #3 50@0.00 leaves=0 PRICE_COLLAR");
    }

    @Test
    void shouldRejectOrdersAboveTheQuantityOrNotionalLimit() {
        setBuyerRules(500, Prices.parse("1000"), SelfTradePrevention.NONE);

        assertThat(enterBuy(1, 500, "2.00")).containsExactly("ACCEPTED #1 500@2.00 leaves=500");
        assertThat(enterBuy(2, 501, "1.00")).containsExactly("REJECTED #2 QUANTITY_LIMIT");
        assertThat(replaceBuy(1, 3, 500, "2.01")).containsExactly("REJECTED #3 NOTIONAL_LIMIT");
        assertThat(enterMarketBuy(4, 101)).containsExactly("REJECTED #4 NOTIONAL_LIMIT");
    }

    @Test
    void shouldCancelAndBlockAllSessionsOfAMemberUntilTheKillSwitchIsReleased() {
        enterOffersAroundAnOwnOffer();
        enterBuy(4, 100, "9.00");

        assertThat(sendInput(ControlInputs.encodeKillSwitch(MEMBER_ID, true)))
                .containsExactly("CANCELED #4 100@9.00 leaves=0 KILL_SWITCH", "MASS_CANCELED #0 count=1 KILL_SWITCH");
        assertThat(continueMassCancel()).startsWith("CANCELED #2 100@10.00 leaves=0 KILL_SWITCH");
        assertThat(getLevels(Side.SELL)).containsExactly("50@10.00 orders=2");
        setBuyerRules(0, 0, SelfTradePrevention.NONE);
        assertThat(enterBuy(5, 100, "9.00")).containsExactly("REJECTED #5 KILL_SWITCH");

        sendInput(ControlInputs.encodeKillSwitch(MEMBER_ID, false));
        assertThat(enterBuy(6, 100, "9.00")).containsExactly("ACCEPTED #6 100@9.00 leaves=100");
    }

    @Test
    void shouldCancelTheOtherSessionsOnlyAtTheFirstCopyOfAMemberWideMassCancel() {
        assertThat(cancelAllSessions(5, 1)).containsExactly("MASS_CANCELED #5 count=0");
        enterOffersAroundAnOwnOffer();
        inputs.logIn(BUYER, 2);

        assertThat(cancelAllSessions(5, 1)).containsExactly("MASS_CANCELED #5 count=0");

        // A restarted process does not know the mark yet.
        assertThat(cancelAllSessions(1, 2)).contains("CANCELED #2 100@10.00 leaves=0 MEMBER_CANCEL");
    }

    @Test
    void shouldIgnoreTheDisconnectionOfASupersededLogin() {
        enterBuy(1, 100, "9.00");
        inputs.logIn(BUYER, 2);

        assertThat(sendInput(ControlInputs.encodeDisconnect(BUYER, 1))).isEmpty();
        assertThat(sendInput(ControlInputs.encodeDisconnect(BUYER, 2)))
                .startsWith("CANCELED #1 100@9.00 leaves=0 DISCONNECTED");
    }

    /** A search of all sessions for each request would take 3 billion steps. */
    @Test
    void shouldCancelForAllSessionsOfAMemberWithoutVisitingOtherMembers() {
        for (int session = AFFILIATE + 1; session <= 60_000; session++) {
            sendInput(ControlInputs.encodeSessionRules(
                    session, new SessionRules(MEMBER_ID + session, 0, 0, SelfTradePrevention.NONE)));
        }
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();

        for (int orderId = 1; orderId <= 50_000; orderId++) {
            cancelAllSessions(orderId, 0);
        }

        assertThat(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs)
                .as("CPU time in ns")
                .isLessThan(SECONDS.toNanos(8));
    }

    private List<String> cancelAllSessions(long orderId, int firstLoginNumber) {
        return sendBuyerInput(
                Action.MASS_CANCEL,
                input -> input.firstLoginNumber(firstLoginNumber)
                        .request()
                        .orderId(orderId)
                        .flags((short) OrderFlags.ALL_SESSIONS));
    }

    private void enterOffersAroundAnOwnOffer() {
        enterSell(1, 30, "10.00");
        sendRequest(
                AFFILIATE,
                Action.ENTER,
                ACME,
                request -> request.orderId(2).side(Side.SELL).quantity(100).price(Prices.parse("10.00")));
        enterSell(3, 20, "10.00");
    }

    private List<String> enterBuy(long orderId, int quantity, String price, TimeInForce timeInForce, int flags) {
        return sendRequest(
                BUYER,
                Action.ENTER,
                ACME,
                request -> request.orderId(orderId)
                        .side(Side.BUY)
                        .quantity(quantity)
                        .price(Prices.parse(price))
                        .timeInForce(timeInForce)
                        .flags((short) flags));
    }

    private List<String> enterMarketBuy(long orderId, int quantity) {
        return sendRequest(
                BUYER,
                Action.ENTER,
                ACME,
                request -> request.orderId(orderId)
                        .side(Side.BUY)
                        .quantity(quantity)
                        .orderType(OrderType.MARKET));
    }

    private void setBuyerRules(int maxQuantity, long maxNotional, SelfTradePrevention prevention) {
        sendInput(ControlInputs.encodeSessionRules(
                BUYER, new SessionRules(MEMBER_ID, maxQuantity, maxNotional, prevention)));
    }
}
