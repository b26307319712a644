package com.wakefield.wex.gateway.reports;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.TEN_DOLLARS;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.client.listing.RestingOrder;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.LoginEncoder;
import com.wakefield.wex.protocol.codec.OpenOrdersQueryEncoder;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A member lists its open orders without a replay. */
class OpenOrderListTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final Map<Long, RestingOrder> expectedOrders = new TreeMap<>();
    private final Random random = new Random(1);

    @Test
    void shouldListTheOrdersAsOfTheLastReportWhileTheyChangeAndNodesFail() {
        TradingSession first = logIn(ReplayStart.START_OF_DAY);
        for (int count = 0; count < 250; count++) {
            sendRandomRequests(first, 20, false);
        }
        exchange.waitUntil(() -> first.getUnansweredCount() == 0);
        first.close();
        TradingSession restarted = logIn(ReplayStart.LOGIN);
        List<Runnable> faults = List.of(
                () -> {},
                () -> exchange.getProcess(exchange.getPrimary(1)).crash(),
                () -> exchange.getProcess(exchange.getGateway(0)).crash());

        for (Runnable fault : faults) {
            AtomicBoolean isListed = new AtomicBoolean();
            restarted.requestOpenOrders(orders -> {
                assertThat(orders).hasSizeGreaterThan(2_000).isEqualTo(List.copyOf(expectedOrders.values()));
                isListed.set(true);
            });
            for (int step = 0; !isListed.get(); step++) {
                assertThat(step).isLessThan(2_000);
                if (step == 8) {
                    fault.run();
                }
                sendRandomRequests(restarted, step < 100 ? 10 : 0, true);
            }
        }
    }

    @Test
    void shouldRefuseTheRequestOfADropCopy() {
        TestMember dropCopy = exchange.logIn(TestExchange.DROP_COPY_SESSION);
        exchange.waitUntil(dropCopy.getSession()::isCaughtUp);

        assertThatIllegalStateException()
                .isThrownBy(() -> dropCopy.getSession().requestOpenOrders(orders -> {}))
                .withMessageContaining("drop copy");
        exchange.runForMs(1_000);
        assertThat(dropCopy.isTerminated()).isFalse();
    }

    @Test
    void shouldEndADropCopyWhoseRequestPrecededItsLogin() {
        TestMember dropCopy = exchange.connect(exchange.createOptions(TestExchange.DROP_COPY_SESSION));

        dropCopy.getSession().requestOpenOrders(orders -> {});
        exchange.runForMs(1_000);

        assertThat(dropCopy.getTerminationCause()).contains("drop copy");
    }

    @Test
    void shouldRefuseAQueryForAnotherSession() {
        RawConnection peer = exchange.authenticate(1);
        peer.send(Frames.encode(
                new LoginEncoder(),
                login -> login.tradingDay(TestExchange.TRADING_DAY)
                        .loginNumber(1)
                        .replayStart(ReplayStart.LOGIN)));
        peer.send(Frames.encode(new OpenOrdersQueryEncoder(), query -> query.session(2)));

        exchange.waitUntil(peer::isClosed);

        assertThat(peer.getCloseText()).contains("has session 2");
    }

    @Test
    void shouldRefuseACallWhileAnotherThreadRunsTheLoop() {
        TestMember member = exchange.logIn(1);
        List<Throwable> failures = new ArrayList<>();
        member.setReportListener(() -> CompletableFuture.runAsync(() -> member.enter(2, ACME, Side.BUY, 100))
                .exceptionally(failure -> {
                    failures.add(failure.getCause());
                    return null;
                })
                .join());

        member.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(member);

        assertThat(failures).singleElement().asString().contains("pass the call to EventLoop.execute");
        assertThat(member.getReports()).hasSize(1);
    }

    private TradingSession logIn(ReplayStart replayStart) {
        TradingSession session = new TradingSession(
                exchange.getSimulation().startProcess("member").getLoop(),
                exchange.createOptions(1, replayStart, List.of()),
                this::trackOrder);
        exchange.waitUntil(session::isCaughtUp);
        return session;
    }

    private void sendRandomRequests(TradingSession session, int count, boolean changesOrders) {
        List<RestingOrder> orders = changesOrders ? List.copyOf(expectedOrders.values()) : List.of();
        for (int index = 0; index < count; index++) {
            long symbol = random.nextBoolean() ? ACME : ZETA;
            int price = TEN_DOLLARS - 100 * random.nextInt(5);
            int choice = changesOrders ? random.nextInt(5) : 0;
            RestingOrder target = changesOrders ? orders.get(random.nextInt(orders.size())) : null;
            switch (choice) {
                case 0 -> session.enter(session.getNextOrderId(), symbol, Side.BUY, 100, price, TimeInForce.DAY);
                case 1 -> session.enter(session.getNextOrderId(), symbol, Side.SELL, 70, price, TimeInForce.IOC);
                case 2 -> session.replace(session.getNextOrderId(), target.firstOrderId(), target.symbol(), 150, price);
                case 3 -> session.reduce(target.firstOrderId(), target.symbol(), 50);
                default -> session.cancel(target.firstOrderId(), target.symbol());
            }
        }
        exchange.runForMs(2);
    }

    private void trackOrder(ReportDecoder report) {
        if (report.symbolSequence() == 0) {
            return;
        }
        boolean setsPrice = report.reportType() == ReportType.ACCEPTED || report.reportType() == ReportType.REPLACED;
        int price = setsPrice
                ? report.price()
                : expectedOrders.get(report.firstOrderId()).price();
        expectedOrders.put(
                report.firstOrderId(),
                new RestingOrder(
                        report.firstOrderId(),
                        report.orderId(),
                        report.exchangeOrderId(),
                        report.symbol(),
                        report.side(),
                        price,
                        report.leavesQuantity()));
        if (report.leavesQuantity() == 0) {
            expectedOrders.remove(report.firstOrderId());
        }
    }
}
