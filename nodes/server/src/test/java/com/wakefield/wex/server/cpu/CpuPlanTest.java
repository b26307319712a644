package com.wakefield.wex.server.cpu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuPlanTest {
    private static final String LOOPBACK = "127.0.0.1";

    @Test
    void shouldDedicateACpuToEachReplicaGatewayAndLocalClientThread() {
        CpuPlan plan = createPlan(List.of(LOOPBACK), 8);

        assertThat(plan.dedicatedCpuCount()).isEqualTo(3 + 1 + 1);
        assertThat(plan.spinNs()).isPositive();
    }

    @Test
    void shouldGiveEachReplicaAMatcherThreadOnlyIfCpusRemain() {
        CpuPlan plan = createPlan(List.of(LOOPBACK), 12);

        assertThat(plan.hasMatcherThreads()).isTrue();
        assertThat(plan.dedicatedCpuCount()).isEqualTo(2 * 3 + 1 + 1);
        assertThat(createPlan(List.of(LOOPBACK), 11).hasMatcherThreads()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"3, 8, 25", "4, 6, 24"})
    void shouldStillPinWhenMorePartitionsAddPublishers(int partitionCount, int gatewayCount, int expectedCpuCount) {
        List<NodeConfig> nodes = NodePlanner.planNodes(
                new NodeCounts(partitionCount, gatewayCount, 2, List.of(2), 1), List.of(LOOPBACK), 7000);

        assertThat(CpuPlan.forHost(nodes, LOOPBACK, 32).dedicatedCpuCount()).isEqualTo(expectedCpuCount);
    }

    @ParameterizedTest
    @CsvSource({"1, 6, 0", "1, 7, 0", "1, 8, 1", "1, 32, 1", "2, 11, 0", "2, 12, 1", "2, 13, 2", "2, 32, 2"})
    void shouldReserveJournalCpusOnlyIfEnoughSharedOnesRemain(int partitionCount, int cpuCount, int expectedCount) {
        List<NodeConfig> nodes =
                NodePlanner.planNodes(new NodeCounts(partitionCount, 1, 1, List.of(1)), List.of(LOOPBACK), 7000);

        assertThat(CpuPlan.forHost(nodes, LOOPBACK, cpuCount).journalCpuCount()).isEqualTo(expectedCount);
    }

    @Test
    void shouldReserveAJournalCpuOnlyOnHostsWithAReplica() {
        List<NodeConfig> nodes =
                NodePlanner.planNodes(new NodeCounts(1, 1, 1, List.of(1)), List.of("a", "b", "c", "d", "e", "f"), 7000);

        assertThat(nodes)
                .filteredOn(node -> node.kind().isOnOrderPath())
                .extracting(node -> tuple(
                        node.kind(), CpuPlan.forHost(nodes, node.host(), 4).journalCpuCount()))
                .containsOnly(tuple(NodeKind.REPLICA, 1), tuple(NodeKind.GATEWAY, 0));
    }

    @Test
    void shouldNeitherSpinNorPinOnAHostWithoutFreeCpus() {
        assertThat(createPlan(List.of(LOOPBACK), 2)).isEqualTo(CpuPlan.SHARED);
    }

    @Test
    void shouldSpinWithoutPinningWhenTooFewCpusWouldRemain() {
        CpuPlan plan = createPlan(List.of("a", "b", "c", "d", "e"), 2);

        assertThat(plan.dedicatedCpuCount()).isZero();
        assertThat(plan.spinNs()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"1, 8, 5", "2, 13, 5", "2, 12, 0"})
    void shouldLeaveSharedCpusForFixGatewaysOnlyIfThereAreSeveralShards(
            int shardCount, int cpuCount, int expectedCpuCount) {
        List<NodeConfig> nodes =
                NodePlanner.planNodes(new NodeCounts(1, 1, 1, List.of(1), shardCount), List.of(LOOPBACK), 7000);

        assertThat(CpuPlan.forHost(nodes, LOOPBACK, cpuCount).dedicatedCpuCount())
                .isEqualTo(expectedCpuCount);
    }

    @ParameterizedTest
    @CsvSource({"2, true", "8, true", "15, true", "16, false", "32, false"})
    void shouldCallADefaultClusterOversubscribedBelowSixteenCpus(int cpuCount, boolean expected) {
        List<NodeConfig> nodes = NodePlanner.planNodes(NodeCounts.forCores(cpuCount), List.of(LOOPBACK), 7000);

        assertThat(CpuPlan.isOversubscribed(nodes, LOOPBACK, cpuCount)).isEqualTo(expected);
    }

    private static CpuPlan createPlan(List<String> hosts, int cpuCount) {
        return CpuPlan.forHost(
                NodePlanner.planNodes(new NodeCounts(1, 1, 1, List.of(1)), hosts, 7000), hosts.get(0), cpuCount);
    }
}
