package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LimitsTest extends EngineFixture {
    private static final int SWEEP_LIMIT = 2_000;

    @Test
    void shouldCancelTheRemainderOfASweepAtTheLimit() {
        setLimits(MAX_OPEN_ORDERS, 2);
        restBuysAtDistinctPrices(3);

        assertThat(enterSell(1, 10, "1.00")).hasSize(6).endsWith("CANCELED #1 8@1.00 leaves=0 SWEEP_LIMIT");
        assertThat(getLevels(Side.BUY)).containsExactly("1@1.00 orders=1");
        assertThat(getLevels(Side.SELL)).isEmpty();
    }

    @Test
    void shouldRestTheRemainderOfASweepOfExactlyTheLimit() {
        setLimits(MAX_OPEN_ORDERS, 2);
        restBuysAtDistinctPrices(2);

        assertThat(enterSell(1, 10, "1.00")).endsWith("FILLED #1 1@1.00 leaves=8");
    }

    @Test
    void shouldKillAFillOrKillOrderThatNeedsMoreOrdersThanTheLimit() {
        setLimits(MAX_OPEN_ORDERS, 2);
        IntStream.rangeClosed(1, 3).forEach(orderId -> enterBuy(orderId, 1, "1.00"));

        assertThat(sellFillOrKill(1, 3))
                .containsExactly("ACCEPTED #1 3@1.00 leaves=3", "CANCELED #1 3@1.00 leaves=0 SWEEP_LIMIT");
        assertThat(sellFillOrKill(2, 2)).endsWith("FILLED #2 1@1.00 leaves=0");
    }

    @Test
    void shouldAnswerBusyOnlyToTheMarketableOrdersOfASessionThatFloodsWithSweeps() {
        floodWithSweeps();

        assertThat(enterSell(101, 1, "1.00")).containsExactly("BUSY #101");
        assertThat(enterSell(102, 1, "9000")).containsExactly("ACCEPTED #102 1@9000.00 leaves=1");
        assertThat(enterBuy(10_000, 1, "9000")).endsWith("FILLED #10000 1@9000.00 leaves=0");

        inputs.advanceClock(MarketRules.SWEEP_DEBT_PERIOD_NS);
        assertThat(enterSell(103, 1, "1.00")).hasSize(3);
    }

    @Test
    void shouldAnswerBusyToDeepOrdersOfAnySessionOfTheMemberWhileThePartitionsDebtIsAboveTheLimit() {
        floodWithSweeps();
        int otherSession = 3;
        inputs.addSessionOfMember(otherSession, SELLER);

        assertThat(sellImmediately(otherSession, 1, 3)).containsExactly("BUSY #1");
        assertThat(sellImmediately(otherSession, 2, 2)).hasSize(5);

        inputs.advanceClock(MarketRules.SWEEP_DEBT_PERIOD_NS / 2);
        assertThat(sellImmediately(otherSession, 3, 3)).hasSize(7);
        assertThat(sellImmediately(SELLER, 101, 1)).containsExactly("BUSY #101");
    }

    @Test
    void shouldAnswerBusyToDeepOrdersOfAnyMemberWhileThePartitionsDebtIsAboveTwiceTheLimit() {
        floodWithSweeps();
        List.of(3, 4).forEach(inputs::addSession);
        assertThat(sweepWholeBook(3, 1)).hasSize(2);

        assertThat(sellImmediately(4, 1, 3)).containsExactly("BUSY #1");
        assertThat(sellImmediately(4, 2, 2)).hasSize(5);

        inputs.advanceClock(MarketRules.SWEEP_DEBT_PERIOD_NS / 2);
        assertThat(sellImmediately(4, 3, 3)).hasSize(7);
    }

    @Test
    void shouldAcceptTheDeepOrdersOfOtherMembersWhileManySessionsKeepSweeping() {
        floodWithSweeps();
        List<Integer> floodingSessions = IntStream.range(10, 30).boxed().toList();
        floodingSessions.forEach(session -> inputs.addSessionOfMember(session, SELLER));
        int otherSession = 3;
        inputs.addSession(otherSession);

        for (int orderId = 1; orderId <= 300; orderId++) {
            inputs.advanceClock(MarketRules.SWEEP_DEBT_PERIOD_NS / 10);
            for (int session : floodingSessions) {
                sweepWholeBook(session, orderId);
            }
            assertThat(sellImmediately(otherSession, orderId, 3)).hasSize(7);
        }
    }

    @Test
    void shouldNotBlockASessionAfterTheClockStepsBack() {
        floodWithSweeps();

        inputs.advanceClock(-TimeUnit.HOURS.toNanos(8));

        assertThat(enterSell(101, 1, "1.00")).hasSize(3);
    }

    @Test
    void shouldNeverChargeShortSweeps() {
        setLimits(MAX_OPEN_ORDERS, SWEEP_LIMIT);
        restBuysAtDistinctPrices(4 * SWEEP_LIMIT);

        IntStream.rangeClosed(1, 2 * SWEEP_LIMIT).forEach(orderId -> enterSell(orderId, 2, "1.00"));

        assertThat(engine.getRestingOrderCount()).isZero();
    }

    @Test
    void shouldRefuseTheLargestSessionFirstNearTheTotalLimit() {
        setLimits(900, SWEEP_LIMIT);
        restBuysAtDistinctPrices(1_000);

        assertThat(engine.getOpenOrderCount(BUYER)).isEqualTo(800);
        assertThat(enterBuy(1_001, 1, "1.00")).containsExactly("REJECTED #1001 OPEN_ORDER_LIMIT");
        assertThat(enterSell(1, 1, "9000")).containsExactly("ACCEPTED #1 1@9000.00 leaves=1");
        assertThat(replaceBuy(1, 1_002, 2, "1.00")).containsExactly("REPLACED #1002 2@1.00 leaves=2");
        assertThat(cancelBuy(2, 0)).containsExactly("CANCELED #2 1@2.00 leaves=0");
    }

    @Test
    void shouldNeverExceedTheTotalLimit() {
        setLimits(100, SWEEP_LIMIT);
        for (int session = 1; session <= 200; session++) {
            inputs.addSession(session);
            for (int count = 1; count <= 20; count++) {
                long orderId = count;
                sendRequest(
                        session,
                        Action.ENTER,
                        ACME,
                        request -> request.orderId(orderId)
                                .side(Side.BUY)
                                .quantity(1)
                                .price(1));
            }
        }

        assertThat(engine.getRestingOrderCount()).isEqualTo(100);
    }

    @Test
    void shouldStayWithinTheStatedMemoryPerOrderInTheSparsestBook() {
        enterBuy(1, 1, "1.00");
        long initialBytes = engine.getNativeMemoryBytes();
        int orderCount = 4 * 4_096;

        // Prices whose ticks differ in one bit of each hexadecimal digit give every trie node only two children.
        for (int index = 0; index < orderCount; index++) {
            int tick = 0x10_0000 + (index >> 3 << 12) + (index & 4) * 0x40 + (index & 2) * 8 + (index & 1);
            enterSell(index + 1, 1, Prices.format(Prices.UNITS_PER_DOLLAR + (tick - Prices.UNITS_PER_DOLLAR) * 100));
        }

        assertThat((engine.getNativeMemoryBytes() - initialBytes) / orderCount)
                .isBetween(150L, (long) MatchingEngine.MAX_BYTES_PER_ORDER);
    }

    @Test
    void shouldValueASellAtTheBidsThatItWouldHit() {
        setNotionalLimit(SELLER, "50000");
        enterBuy(1, 1_000, "400");

        assertThat(enterSell(1, 1_000, "4.00")).containsExactly("REJECTED #1 NOTIONAL_LIMIT");
        assertThat(enterSell(2, 125, "4.00")).endsWith("FILLED #2 125@400.00 leaves=0");

        enterSell(3, 100, "450");
        assertThat(sendRequest(
                        SELLER,
                        Action.REPLACE,
                        ACME,
                        request ->
                                request.firstOrderId(3).orderId(4).quantity(500).price(Prices.parse("4"))))
                .containsExactly("REJECTED #4 NOTIONAL_LIMIT");
    }

    @Test
    void shouldAddTheRemainderAtItsLimitToTheValueOfTheFills() {
        setNotionalLimit(SELLER, "43599");
        enterBuy(1, 100, "400");

        assertThat(enterSell(1, 1_000, "4.00")).containsExactly("REJECTED #1 NOTIONAL_LIMIT");
        assertThat(enterSell(2, 999, "4.00")).endsWith("FILLED #2 100@400.00 leaves=899");
    }

    @Test
    void shouldValueAMarketBuyAtTheOffersBehindTheMembersOwn() {
        setNotionalLimit(BUYER, "50000");
        sendRequest(
                BUYER,
                Action.ENTER,
                ACME,
                request -> request.orderId(1).side(Side.SELL).quantity(1_000).price(Prices.parse("4")));
        enterSell(1, 1_000, "400");

        assertThat(sendRequest(
                        BUYER,
                        Action.ENTER,
                        ACME,
                        request -> request.orderId(2)
                                .side(Side.BUY)
                                .quantity(1_000)
                                .orderType(OrderType.MARKET)
                                .flags((short) OrderFlags.CANCEL_OLDEST)))
                .containsExactly("REJECTED #2 NOTIONAL_LIMIT");
    }

    private void floodWithSweeps() {
        setLimits(MAX_OPEN_ORDERS, SWEEP_LIMIT);
        restBuysAtDistinctPrices(2 * SWEEP_LIMIT);
        assertThat(IntStream.rangeClosed(1, 100).mapToObj(orderId -> sellFillOrKill(orderId, MarketRules.MAX_QUANTITY)))
                .filteredOn(reports -> reports.get(0).startsWith("ACCEPTED"))
                .hasSize(2);
    }

    private void setNotionalLimit(int session, String dollars) {
        sendInput(ControlInputs.encodeSessionRules(
                session, new SessionRules(session, 0, Prices.parse(dollars), SelfTradePrevention.NONE)));
    }

    private void restBuysAtDistinctPrices(int orderCount) {
        IntStream.rangeClosed(1, orderCount).forEach(orderId -> enterBuy(orderId, 1, Integer.toString(orderId)));
    }

    private List<String> sellImmediately(int session, long orderId, int quantity) {
        return sendRequest(
                session,
                Action.ENTER,
                ACME,
                request -> request.orderId(orderId)
                        .side(Side.SELL)
                        .quantity(quantity)
                        .orderType(OrderType.MARKET));
    }

    private List<String> sellFillOrKill(long orderId, int quantity) {
        return enterOrder(ACME, Side.SELL, orderId, quantity, "1.00", TimeInForce.FOK);
    }

    private List<String> sweepWholeBook(int session, long orderId) {
        return sendRequest(
                session,
                Action.ENTER,
                ACME,
                request -> request.orderId(orderId)
                        .side(Side.SELL)
                        .quantity(MarketRules.MAX_QUANTITY)
                        .orderType(OrderType.MARKET)
                        .timeInForce(TimeInForce.FOK));
    }
}
