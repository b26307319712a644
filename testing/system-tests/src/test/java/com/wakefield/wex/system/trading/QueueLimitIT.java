package com.wakefield.wex.system.trading;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a real kernel shows what the sockets of a stopped process hold. */
class QueueLimitIT extends SystemTestBase {
    private static final int ORDER_COUNT = 100;

    /** The steps add up to more than an order's deadline, and than the 1 s for which a disconnected client holds it. */
    private static final int STOP_STEP_COUNT = 20;

    private static final Duration STOP_STEP_DURATION = Duration.ofMillis(100);

    @Test
    void shouldSequenceNoOrderLateAfterTheGatewayAndThenAllReplicasWereStopped() throws Exception {
        createCluster("--sessions 4 --set reserved_orders=1000");
        List<JsonNode> gateways = findNodes(hasField("kind", "gateway"));
        List<JsonNode> replicas = findNodes(hasField("kind", "replica"));
        WexProcess load = startLoad("O", "--dir D --profile steady --rate 4000 --seconds 5");

        for (List<JsonNode> nodes : List.of(gateways, replicas)) {
            Thread.sleep(1_000);
            sendSignal("STOP", nodes);
            Thread.sleep(1_000);
            sendSignal("CONT", nodes);
        }

        load.expectSuccess();
        JsonNode summary = parseJson(Files.readString(workingDirectory.resolve("O/summary.json")));
        assertThat(summary.get("cancels_refused").asLong()).isZero();
        assertThat(runWex("check O --dir D")).contains("Result: clean");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gateway", "replica"})
    void shouldRefuseEveryOrderThatWasSentToStoppedNodes(String kind) throws Exception {
        createCluster("--sessions 1 --set reserved_orders=1000");
        ClusterConfig config = loadClusterConfig();
        List<JsonNode> nodes = findNodes(hasField("kind", kind));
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
            sendSignal("STOP", nodes);
            nodes.forEach(QueueLimitIT::waitUntilStopped);
            for (long orderId = 1; orderId <= ORDER_COUNT; orderId++) {
                session.enter(orderId, Symbols.encode("ACME"), Side.BUY, 1, 10_0000, TimeInForce.DAY);
            }
            // A stall of this thread ends only one step, so the others still follow the orders' write.
            Timer stepTimer = loop.createTimer(() -> {});
            for (int step = 0; step < STOP_STEP_COUNT; step++) {
                stepTimer.schedule(STOP_STEP_DURATION.toNanos());
                loop.runUntil(() -> !stepTimer.isScheduled(), 0);
            }
            sendSignal("CONT", nodes);
            loop.runUntil(() -> session.getUnansweredCount() == 0, 0);
        }

        assertThat(reportTypes)
                .hasSizeGreaterThanOrEqualTo(ORDER_COUNT)
                .isSubsetOf(ReportType.BUSY, ReportType.UNAVAILABLE);
        assertThat(runWex("admin orders --dir D")).doesNotContain("ACME");
    }

    /** A signal takes effect when its target next runs. */
    private static void waitUntilStopped(JsonNode node) {
        Path status = Path.of("/proc/" + node.get("pid").asLong() + "/status");
        WexProcess.waitUntil(
                "the stop of " + node.get("name"), () -> TextFiles.read(status).contains("(stopped)"));
    }
}
