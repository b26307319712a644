package com.wakefield.wex.cli.admin.inquiry;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.admin.AdminServer;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.launcher.LoopbackPorts;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LiveRecordsTest {
    private static final int TRADING_DAY = 2027_01_08;

    @Test
    void shouldNotTakeTheNextDaysTradesForThoseOfItsOwnDay(@TempDir Path root) {
        List<NodeConfig> nodes = NodePlanner.planNodes(
                new NodeCounts(1, 1, 0, List.of()), List.of("127.0.0.1"), LoopbackPorts.findFreeRange(20));
        ClusterFile file = new ClusterFile(TRADING_DAY, ClusterFile.DEFAULT_DATA_ROOT, ClusterSettings.DEFAULTS, nodes);
        ClusterDirectory.create(root.resolve("D"), file, Listings.generate(1), 1, 0);
        ConfigVersion version = new ConfigStore(root.resolve("D")).loadVersion();
        PartitionStatus nextDayStatus = new PartitionStatus(
                TRADING_DAY + 1,
                0,
                0,
                MarketStatus.CLOSED,
                0,
                0,
                false,
                false,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of());
        try (EventLoop loop = new EventLoop(new SystemPlatform());
                AdminClient client =
                        new AdminClient(version, version.operators().get(0), Duration.ofMinutes(1))) {
            AdminServer server =
                    new AdminServer(loop, version.config().getReplicas(0).get(0).getEndpoint(Service.ADMIN));
            server.setLogins(version.operators());
            server.createRegistry(loop::execute)
                    .register(MarketOperations.READ_STATUS, (operator, request) -> nextDayStatus);
            client.useLocalFiles();

            CompletableFuture<Void> reading = CompletableFuture.runAsync(
                    () -> new LiveRecords(client).readTrades(0, report -> {}), task -> new Thread(task).start());
            loop.runUntil(reading::isDone, 0);

            assertThatThrownBy(reading::join)
                    .hasMessageContaining("is on trading day 20270109, but the command is for 20270108");
        }
    }
}
