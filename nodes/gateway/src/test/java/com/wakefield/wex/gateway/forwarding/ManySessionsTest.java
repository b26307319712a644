package com.wakefield.wex.gateway.forwarding;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.TEN_DOLLARS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each session sends so rarely that every order costs its gateway one read and one write. */
class ManySessionsTest {
    private static final int SESSION_COUNT = 2_000;
    private static final long SOCKET_CALL_COST_NS = 7_500;
    private static final int STEP_COUNT = 1_000;
    private static final Duration STEP = Duration.ofNanos(200_000);

    @AutoClose
    private final TestExchange exchange =
            new TestExchange(SESSION_COUNT, TestExchange.createSettings(25), GatewayNode.MAX_TOTAL_BUFFERED_BYTES);

    /** The rate of one of the five gateways that a plan gives to 10,000 sessions, at 150,000 orders per second. */
    @Test
    void shouldAcceptEveryOrderAt30000PerSecond() {
        assertAllOrdersAreAccepted(6);
    }

    @Test
    @ExpectedFailure(bug = 1175, message = "the refused orders")
    void shouldAcceptEveryOrderAt75000PerSecond() {
        assertAllOrdersAreAccepted(15);
    }

    private void assertAllOrdersAreAccepted(int ordersPerStep) {
        List<ReportType> answers = new ArrayList<>();
        EventLoop loop = exchange.getSimulation().startProcess("members").getLoop();
        List<TradingSession> sessions = exchange.getConfig().getAccounts(AccessProtocol.NATIVE).stream()
                .map(account -> new SessionOptions(
                        exchange.getGatewayEndpoints().subList(0, 1), account.credentials(), TestExchange.TRADING_DAY))
                .map(options -> new TradingSession(loop, options, report -> answers.add(report.reportType())))
                .toList();
        sessions.forEach(session -> exchange.waitUntil(session::isCaughtUp));
        SimulatedProcess gateway = exchange.getProcess(exchange.getGateway(0));
        gateway.enableWriteDelay();
        gateway.setSocketCallCostNs(SOCKET_CALL_COST_NS);

        int orderCount = STEP_COUNT * ordersPerStep;
        for (int orderId = 1; orderId <= orderCount; orderId++) {
            sessions.get(orderId % SESSION_COUNT).enter(orderId, ACME, Side.BUY, 1, TEN_DOLLARS, TimeInForce.DAY);
            if (orderId % ordersPerStep == 0) {
                exchange.getSimulation().runFor(STEP);
            }
        }
        exchange.waitUntil(() -> answers.size() == orderCount);

        assertThat(answers.stream().filter(type -> type != ReportType.ACCEPTED).count())
                .as("the refused orders")
                .isZero();
    }
}
