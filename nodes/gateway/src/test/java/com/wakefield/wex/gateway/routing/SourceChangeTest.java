package com.wakefield.wex.gateway.routing;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.FILLED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.gateway.TimedMember;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A gateway that changes its source of reports loses none, and does no work for idle sessions. */
class SourceChangeTest {
    private static final int SESSION_COUNT = 300;
    private static final int CACHE_OVERFLOW_REPORT_COUNT = 60_000;

    @AutoClose
    private final TestExchange exchange = new TestExchange(
            SESSION_COUNT,
            TestExchange.createSettings(25),
            GatewayNode.MAX_TOTAL_BUFFERED_BYTES,
            new LogSizes(16 << 20, 8 << 20));

    /** The first gateway prefers it. */
    private final NodeConfig source = exchange.getBackups(0).get(0);

    @Test
    void shouldLeaveAPausedSourceAtACostThatIdleSessionsDoNotRaise() {
        IntStream.rangeClosed(2, SESSION_COUNT).forEach(session -> new PlainMember(exchange, session));
        TimedMember member = new TimedMember(exchange, 1);
        member.sendOrdersForMs(200);
        member.takeAnswers();
        double changeCount = getSourceChangeCount();
        // Reading one status per session would take the gateway 13 ms.
        exchange.getProcess(exchange.getGateway(0)).setReadCostNsPerByte(500);

        exchange.getProcess(source).pause();
        member.sendOrdersForMs(15);
        exchange.getProcess(source).resume();
        member.sendOrdersForMs(300);

        assertThat(member.takeAnswers())
                .allMatch(answer -> answer.isAccepted() && answer.answerDelayNs() < MILLISECONDS.toNanos(5));
        assertThat(getSourceChangeCount()).as("a change and the return").isEqualTo(changeCount + 2);
    }

    @Test
    void shouldDeliverAFillThatTheOldSourceHasNotSent() {
        checkFillIsDelivered(0);
    }

    @Test
    void shouldDeliverAFillThatTheNewSourceNoLongerCaches() {
        checkFillIsDelivered(50_000);
    }

    /** The gateway is paused, so it cannot change its source before the fill has left every cache. */
    @Test
    void shouldDeliverAFillThatLeftTheCacheBeforeTheChange() {
        TestMember maker = exchange.logIn(1, 0);
        TestMember taker = exchange.logIn(2, 1);
        maker.enter(1, ACME, Side.SELL, 100);
        exchange.waitForAnswers(maker);
        for (int orderId = 1; orderId <= CACHE_OVERFLOW_REPORT_COUNT; orderId++) {
            taker.enter(orderId, ACME, Side.SELL, 1);
            if (orderId % 1_000 == 0) {
                exchange.waitForAnswers(taker);
            }
        }
        double changeCount = getSourceChangeCount();
        exchange.getLink(source, exchange.getGateway(0)).setBlocked(true);
        List<SimulatedProcess> pausedProcesses =
                List.of(maker.getProcess(), exchange.getProcess(exchange.getGateway(0)));
        pausedProcesses.forEach(SimulatedProcess::pause);

        taker.enter(CACHE_OVERFLOW_REPORT_COUNT + 1, ACME, Side.BUY, 100);
        taker.getSession().massCancel(ACME);
        exchange.waitForAnswers(taker);
        assertThat(taker.getReportTypes())
                .filteredOn(ReportType.CANCELED::equals)
                .hasSize(CACHE_OVERFLOW_REPORT_COUNT);
        pausedProcesses.forEach(SimulatedProcess::resume);
        exchange.runForMs(700);

        assertThat(getSourceChangeCount()).isGreaterThan(changeCount);
        assertThat(maker.getDisconnectCount()).isZero();
        assertThat(maker.getReportTypes()).isEqualTo(List.of(ACCEPTED, FILLED));
    }

    private void checkFillIsDelivered(int laterReportCount) {
        TestMember maker = exchange.logIn(1, 0);
        TestMember taker = exchange.logIn(2, 1);
        maker.enter(1, ACME, Side.SELL, 100);
        exchange.waitForAnswers(maker);
        exchange.getLink(source, exchange.getGateway(0)).setBlocked(true);

        taker.enter(1, ACME, Side.BUY, 100);
        for (int count = 1; count <= laterReportCount; count++) {
            taker.getSession().cancel(1, ACME);
            exchange.runForMs(count % 5_000 == 0 ? 1 : 0);
        }
        exchange.waitForAnswers(taker);
        exchange.runForMs(700);

        assertThat(maker.getReportTypes()).isEqualTo(List.of(ACCEPTED, FILLED));
    }

    private double getSourceChangeCount() {
        return RecordedMetrics.collectFrom(exchange.getNode(exchange.getGateway(0)))
                .get("report_source_changes partition 0");
    }
}
