package com.wakefield.wex.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReconnectionTest {
    private static final int RECONNECTING_SESSION_COUNT = 2_400;

    @AutoClose
    private final TestExchange exchange = new TestExchange(
            1 + RECONNECTING_SESSION_COUNT, TestExchange.createSettings(0), GatewayNode.MAX_TOTAL_BUFFERED_BYTES);

    private final List<Integer> acceptedSessions = new ArrayList<>();
    private final List<TradingSession> sessions = new ArrayList<>();

    @Test
    void shouldAcceptEveryOrderOfAMemberWhileAllOtherSessionsMoveToItsGateway() {
        TestMember trader = exchange.logIn(1);
        logInAtSecondGateway();

        exchange.getProcess(exchange.getGateway(1)).crash();
        sessions.forEach(session -> enterOrder(session, 1));
        int orderCount = 0;
        while (acceptedSessions.size() < RECONNECTING_SESSION_COUNT && orderCount < 10_000) {
            trader.enter(++orderCount, TestExchange.ACME, Side.BUY, 1);
            exchange.getSimulation()
                    .runUntil(() -> trader.getSession().getUnansweredCount() == 0, Duration.ofMillis(5));
        }

        assertThat(trader.getReportTypes()).hasSize(orderCount).containsOnly(ReportType.ACCEPTED);
        assertThat(acceptedSessions).hasSize(RECONNECTING_SESSION_COUNT).doesNotHaveDuplicates();
    }

    private void logInAtSecondGateway() {
        List<Endpoint> gateways = List.of(
                exchange.getGatewayEndpoints().get(1),
                exchange.getGatewayEndpoints().get(0));
        EventLoop loop = exchange.getSimulation().startProcess("members").getLoop();
        IntStream.range(2, 2 + RECONNECTING_SESSION_COUNT)
                .mapToObj(session ->
                        new SessionOptions(gateways, exchange.getCredentials(session), TestExchange.TRADING_DAY))
                .map(options -> new TradingSession(loop, options, this::onReport))
                .forEach(sessions::add);
        sessions.forEach(session -> exchange.waitUntil(session::isLoggedIn));
    }

    /** Order 1 went to the dead gateway, so its resend gets BUSY. */
    private void onReport(ReportDecoder report) {
        assertThat(report.reportType()).isEqualTo(report.orderId() == 1 ? ReportType.BUSY : ReportType.ACCEPTED);
        if (report.orderId() == 1) {
            enterOrder(sessions.get(report.session() - 2), 2);
        } else {
            acceptedSessions.add(report.session());
        }
    }

    private static void enterOrder(TradingSession session, long orderId) {
        session.enter(orderId, TestExchange.ACME, Side.BUY, 1, TestExchange.TEN_DOLLARS, TimeInForce.DAY);
    }
}
