package com.wakefield.wex.cli.admin.client;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeChecksTest {
    private static final List<String> HOSTS = List.of("a", "b", "down");

    private final List<NodeConfig> nodes = NodePlanner.planNodes(new NodeCounts(1, 1, 0, List.of()), HOSTS, 7000);
    private final List<NodeConfig> runningNodes =
            nodes.stream().filter(node -> !node.host().equals("down")).toList();

    @Test
    void shouldRefuseOnlyANewReplicaOnAHostThatIsDown() {
        assertThatThrownBy(() -> checkResize(2, HOSTS)).hasMessageContaining("would be added on down");
        assertThatCode(() -> checkResize(1, HOSTS)).doesNotThrowAnyException();
        assertThatCode(() -> checkResize(2, List.of("a", "b", "new"))).doesNotThrowAnyException();
    }

    private void checkResize(int partitionCount, List<String> hosts) {
        NodeChecks.requireRunningHosts(
                nodes, runningNodes, NodePlanner.resizeCluster(nodes, partitionCount, 0, hosts, 8000));
    }
}
