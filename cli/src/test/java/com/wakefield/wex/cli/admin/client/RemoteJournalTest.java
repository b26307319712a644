package com.wakefield.wex.cli.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.launcher.LoopbackPorts;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RemoteJournalTest {
    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void shouldReadFromAPeerWhatThePrimaryDoesNotDeliver(@TempDir Path directory) {
        int basePort = LoopbackPorts.findFreeRange(20);
        ClusterConfig config = new ClusterConfig(
                2027_01_08,
                SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reserved_orders", "0"),
                NodePlanner.planNodes(new NodeCounts(1, 1, 0, List.of()), List.of("127.0.0.1"), basePort + 1),
                Listings.assignPartitions(Listings.generate(1), 1),
                List.of(),
                "secret");
        EventLoop loop = new EventLoop(new SystemPlatform());
        List<ReplicaNode> replicas = config.getReplicas(0).stream()
                .map(node -> new ReplicaNode(
                        loop,
                        new FileSystemDisk(directory.resolve(node.name())),
                        config,
                        node,
                        LogSizes.DEFAULTS,
                        null))
                .toList();
        try (loop) {
            loop.runUntil(() -> replicas.stream().allMatch(ReplicaNode::isReady), 0);
            long endPosition = replicas.get(0).getReplica().getSavedPosition();
            NodeConfig failingPrimary = config.getReplicas(0).get(0).withPort(Service.LINK, basePort);
            List<Long> endPositions = new ArrayList<>();

            CompletableFuture<Void> reading = CompletableFuture.runAsync(
                    () -> RemoteJournal.readEntries(
                            config,
                            failingPrimary,
                            endPosition,
                            Duration.ofMinutes(1),
                            entry -> endPositions.add(entry.getEndPosition())),
                    task -> new Thread(task).start());
            loop.runUntil(reading::isDone, 0);

            reading.join();
            assertThat(endPositions).doesNotHaveDuplicates().endsWith(endPosition);
        } finally {
            replicas.forEach(ReplicaNode::close);
        }
    }
}
