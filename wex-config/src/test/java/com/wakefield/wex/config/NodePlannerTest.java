package com.wakefield.wex.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodePlannerTest {
    private static final NodeCounts COUNTS = new NodeCounts(3, 4, 2, List.of(2, 5));

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 7, 9, 13, 40})
    void shouldSeparateReplicasAndInitialPrimaries(int hostCount) {
        List<NodeConfig> nodes = planNodes(hostCount);

        assertThat(NodeCounts.of(nodes)).isEqualTo(COUNTS);
        assertThat(nodes)
                .filteredOn(node -> node.kind() == NodeKind.REPLICA)
                .extracting(NodeConfig::partition, NodeConfig::host)
                .doesNotHaveDuplicates();
        assertThat(nodes)
                .filteredOn(node -> node.name().matches("replica-\\d-0"))
                .extracting(NodeConfig::host)
                .hasSize(3)
                .doesNotHaveDuplicates();
    }

    @Test
    void shouldGiveOrderPathNodesTheirOwnHostsWhenThereAreEnough() {
        List<NodeConfig> nodes = planNodes(15);

        assertThat(nodes)
                .filteredOn(node -> node.kind().isOnOrderPath())
                .hasSize(13)
                .allSatisfy(
                        node -> assertThat(nodes).extracting(NodeConfig::host).containsOnlyOnce(node.host()));
    }

    @Test
    void shouldRefuseABasePortThatLeavesTooFewPorts() {
        assertThatThrownBy(() -> NodePlanner.planNodes(COUNTS, List.of("host"), 65_530))
                .hasMessageContaining("port 65536");
    }

    private static List<NodeConfig> planNodes(int hostCount) {
        List<String> hosts =
                IntStream.range(0, hostCount).mapToObj(index -> "host" + index).toList();
        return NodePlanner.planNodes(COUNTS, hosts, 7000);
    }
}
