package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * One session sends more than its shard can handle. The primary is paused for the time that its messages would take.
 */
class FloodTest {
    private static final long MESSAGE_COST_NS = 30_000;
    private static final long SLOW_MESSAGE_COST_NS = 10 * MESSAGE_COST_NS;
    private static final int LIGHT_ORDER_COUNT = 40;
    private static final int MAX_REPORT_DELAY_MS = 20;

    private final TestExchange exchange =
            new TestExchange(new LogSizes(8 << 20, 4 << 20), Map.of("snapshot_interval_bytes", "1000000000"));

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldAcceptTheOrdersOfAnotherSession() {
        checkAcceptedOrders(MESSAGE_COST_NS, 60);
    }

    @Test
    void shouldAcceptOrdersOnASlowCpuWithoutAFlood() {
        checkAcceptedOrders(SLOW_MESSAGE_COST_NS, 0);
    }

    @Test
    void shouldAcceptTheOrdersOfAnotherSessionOnASlowCpu() {
        checkAcceptedOrders(SLOW_MESSAGE_COST_NS, 60);
    }

    /** As with TLS, reading takes most of the time, and one read of the flood exceeds the slice of all connections. */
    @Test
    void shouldAcceptTheOrdersOfAnotherSessionIfReadingIsExpensive() {
        exchange.getProcess(exchange.getFixPrimary()).setReadCostNsPerByte(200);

        checkAcceptedOrders(0, 60);
    }

    @Test
    void shouldReadABacklogOnlyAsFastAsItIsSaved() {
        int orderCount = 3_000;
        TestInitiator flooder = exchange.logOn("fix-1");
        flooder.enterOrder("11=resting");
        Node primaryNode = exchange.getNode(exchange.getFixPrimary());
        SimulatedProcess primary = exchange.getProcess(exchange.getFixPrimary());
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::pause);
        primary.pause();
        IntStream.range(0, orderCount).forEach(index -> flooder.sendOrder("11=" + index));
        flooder.send("35=F|11=cancel|41=resting");
        exchange.runForMs(50);

        primary.resume();
        exchange.runForMs(50);

        assertThat(getReceivedCount(primaryNode)).isBetween(512L, 700L);
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::resume);
        IntStream.range(0, orderCount).forEach(index -> flooder.expectMessage("150=8|5002=100|11=" + index));
        flooder.expectMessage("150=4|11=cancel");
    }

    /** Socket calls take most of each iteration, and must not count against the large session until it starves. */
    @Test
    void shouldLetTheLargestSessionCatchUpAfterAPause() {
        TestInitiator large = exchange.logOn("fix-1");
        TestInitiator small = exchange.logOn("fix-2");
        large.getConnection().setReadEnabled(false);
        small.getConnection().setReadEnabled(false);
        Node primaryNode = exchange.getNode(exchange.getFixPrimary());
        SimulatedProcess primary = exchange.getProcess(exchange.getFixPrimary());
        primary.setSocketCallCostNs(45_000);
        long initialCount = getReceivedCount(primaryNode);

        primary.pause();
        for (int step = 0; step < 1_000; step++) {
            IntStream.range(0, 6).forEach(index -> large.sendOrder("11=" + large.nextSeqNum));
            IntStream.range(0, 2).forEach(index -> small.sendOrder("11=" + small.nextSeqNum));
            exchange.getSimulation().runFor(Duration.ofNanos(200_000));
            if (step == 250) {
                primary.resume();
            }
        }

        assertThat(initialCount + 8_000 - getReceivedCount(primaryNode))
                .as("unread messages")
                .isLessThan(50);
    }

    private static long getReceivedCount(Node node) {
        return RecordedMetrics.collectFrom(node).get("fix_received_messages").longValue();
    }

    private void checkAcceptedOrders(long messageCostNs, int floodOrdersPerMs) {
        TestInitiator flooder = exchange.logOn("fix-1");
        TestInitiator member = exchange.logOn("fix-2");
        flooder.getConnection().setReadEnabled(false);
        chargeForMessages(member.process.getLoop(), messageCostNs);

        for (int timeMs = -50; timeMs < 10 * LIGHT_ORDER_COUNT; timeMs++) {
            for (int count = 0; count < floodOrdersPerMs; count++) {
                flooder.sendOrder("11=" + flooder.nextSeqNum);
            }
            if (timeMs >= 0 && timeMs % 10 == 0) {
                member.sendOrder("11=" + timeMs);
            }
            exchange.runForMs(1);
        }

        // Only a new run starts the timer that resumes the primary, which may have a backlog left.
        List<Map<Integer, String>> reports = new ArrayList<>();
        for (int timeMs = 0; timeMs < MAX_REPORT_DELAY_MS; timeMs++) {
            reports.addAll(member.readMessagesFor(1));
        }
        assertThat(reports.stream()
                        .map(report -> report.get(FIX44Tags.ExecType))
                        .filter("0"::equals)
                        .count())
                .as("accepted orders")
                .isEqualTo(LIGHT_ORDER_COUNT);
    }

    private void chargeForMessages(EventLoop otherLoop, long messageCostNs) {
        Node node = exchange.getNode(exchange.getFixPrimary());
        SimulatedProcess primary = exchange.getProcess(exchange.getFixPrimary());
        Timer resumeTimer = otherLoop.createTimer(primary::resume);
        AtomicLong chargedCount = new AtomicLong();
        primary.setIterationListener(() -> {
            long receivedCount = getReceivedCount(node);
            long newCount = receivedCount - chargedCount.getAndSet(receivedCount);
            if (newCount * messageCostNs > 0) {
                primary.pause();
                otherLoop.execute(() -> resumeTimer.schedule(newCount * messageCostNs));
            }
        });
    }
}
