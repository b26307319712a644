package com.wakefield.wex.system.trading;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The first order after a start, without a retry. A crowded host can make it wait for a CPU, and BUSY is then right. So
 * a start counts unless the kernel has measured such a wait, and the majority of those that count decides, because a
 * hypervisor's pauses are not measured.
 */
class FirstOrderIT extends SystemTestBase {
    private static final int DECISIVE_COUNT = 3;
    private static final int MAX_START_COUNT = 30;

    /** The exchange's own work may use the other half of the limit. */
    private static final long MIN_CPU_WAIT_NS = MICROSECONDS.toNanos(MarketRules.MAX_QUEUED_US) / 2;

    private enum Outcome {
        ACCEPTED,
        BUSY_AFTER_CPU_WAIT,
        UNEXPLAINED_BUSY
    }

    @Test
    void shouldAcceptTheFirstOrderAfterAStart() throws IOException {
        createCluster("--sessions 1 --set reserved_orders=1000");
        List<Outcome> outcomes = new ArrayList<>(List.of(sendFirstOrder()));
        while (Collections.frequency(outcomes, Outcome.ACCEPTED) < DECISIVE_COUNT) {
            assertThat(outcomes)
                    .hasSizeLessThan(MAX_START_COUNT)
                    .filteredOn(Outcome.UNEXPLAINED_BUSY::equals)
                    .hasSizeLessThan(DECISIVE_COUNT);
            runWex("cluster stop --dir D");
            runWex("cluster start --dir D");
            outcomes.add(sendFirstOrder());
        }
    }

    private Outcome sendFirstOrder() throws IOException {
        ClusterConfig config = loadClusterConfig();
        List<Long> pids = findPids();
        long symbol = Symbols.encode("ACME");
        List<ReportType> reportTypes = new ArrayList<>();
        SessionOptions options = new SessionOptions(
                List.of(config.getNodes(NodeKind.GATEWAY).get(0).getEndpoint(Service.ORDER)),
                config.getAccounts(AccessProtocol.NATIVE).get(0).credentials(),
                config.tradingDay(),
                ReplayStart.LOGIN,
                List.of());
        try (EventLoop loop = new EventLoop(new SystemPlatform());
                TradingSession session =
                        new TradingSession(loop, options, report -> reportTypes.add(report.reportType()))) {
            loop.runUntil(session::isCaughtUp, 0);
            Map<Path, Long> oldWaitsNs = readCpuWaitsNs(pids);
            session.enter(session.getHighestOrderId() + 1, symbol, Side.BUY, 1, 10_0000, TimeInForce.DAY);
            loop.runUntil(() -> !reportTypes.isEmpty(), 0);
            long waitNs = readCpuWaitsNs(pids).entrySet().stream()
                    .mapToLong(thread -> thread.getValue() - oldWaitsNs.getOrDefault(thread.getKey(), 0L))
                    .sum();

            assertThat(reportTypes.get(0)).isIn(ReportType.ACCEPTED, ReportType.BUSY);
            if (reportTypes.get(0) == ReportType.ACCEPTED) {
                return Outcome.ACCEPTED;
            }
            return waitNs >= MIN_CPU_WAIT_NS ? Outcome.BUSY_AFTER_CPU_WAIT : Outcome.UNEXPLAINED_BUSY;
        }
    }

    /** Returns how long each event loop and matcher thread of {@code pids} has been in a run queue. */
    private static Map<Path, Long> readCpuWaitsNs(List<Long> pids) throws IOException {
        Map<Path, Long> waitsNs = new HashMap<>();
        for (long pid : pids) {
            try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
                for (Path thread : threads.toList()) {
                    try {
                        // The main thread has the name of the program.
                        if (Files.readString(thread.resolve("comm")).matches("(java|matcher)\n")) {
                            waitsNs.put(
                                    thread,
                                    Long.parseLong(Files.readString(thread.resolve("schedstat"))
                                            .split(" ", 3)[1]));
                        }
                    } catch (IOException e) {
                        // The thread has ended, or the kernel keeps no such statistics.
                        continue;
                    }
                }
            }
        }
        return waitsNs;
    }
}
