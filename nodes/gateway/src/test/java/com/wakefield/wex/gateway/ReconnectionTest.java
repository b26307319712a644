package com.wakefield.wex.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterSettings;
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
            1 + RECONNECTING_SESSION_COUNT, ClusterSettings.DEFAULTS, GatewayNode.MAX_TOTAL_BUFFERED_BYTES);

    private final List<Integer> acceptedSessions = new ArrayList<>();

    @Test
    void shouldAcceptEveryOrderOfAMemberWhileAllOtherSessionsMoveToItsGateway() {
        TestMember trader = exchange.logIn(1);
        List<TradingSession> sessions = logInAtSecondGateway();

        exchange.getProcess(exchange.getGateway(1)).crash();
        sessions.forEach(
                session -> session.enter(1, TestExchange.ACME, Side.BUY, 1, TestExchange.TEN_DOLLARS, TimeInForce.DAY));
        int orderCount = 0;
        while (acceptedSessions.size() < RECONNECTING_SESSION_COUNT && orderCount < 10_000) {
            trader.enter(++orderCount, TestExchange.ACME, Side.BUY, 1);
            exchange.getSimulation()
                    .runUntil(() -> trader.getSession().getUnansweredCount() == 0, Duration.ofMillis(5));
        }

        assertThat(trader.getReportTypes()).hasSize(orderCount).containsOnly(ReportType.ACCEPTED);
        assertThat(acceptedSessions).hasSize(RECONNECTING_SESSION_COUNT).doesNotHaveDuplicates();
    }

    private List<TradingSession> logInAtSecondGateway() {
        List<Endpoint> gateways = List.of(
                exchange.getGatewayEndpoints().get(1),
                exchange.getGatewayEndpoints().get(0));
        EventLoop loop = exchange.getSimulation().startProcess("members").getLoop();
        List<TradingSession> sessions = IntStream.range(2, 2 + RECONNECTING_SESSION_COUNT)
                .mapToObj(session ->
                        new SessionOptions(gateways, exchange.getCredentials(session), TestExchange.TRADING_DAY))
                .map(options -> new TradingSession(loop, options, this::onReport))
                .toList();
        sessions.forEach(session -> exchange.waitUntil(session::isLoggedIn));
        return sessions;
    }

    private void onReport(ReportDecoder report) {
        assertThat(report.reportType()).isEqualTo(ReportType.ACCEPTED);
        acceptedSessions.add(report.session());
    }
}
