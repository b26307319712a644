package com.wakefield.wex.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeCounts;
import com.wakefield.wex.config.NodePlanner;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpinPolicyTest {
    @Test
    void shouldSpinOnlyOnTheOrderPath() {
        assertThat(findSpinningNodes(List.of("a"), 32))
                .containsExactly("replica-0-0", "replica-0-1", "replica-0-2", "gateway-0");
    }

    @Test
    void shouldNotSpinOnAHostWithoutFreeCores() {
        assertThat(findSpinningNodes(List.of("a"), 2)).isEmpty();
        assertThat(findSpinningNodes(List.of("a", "b", "c"), 2)).containsExactly("replica-0-1", "replica-0-2");
    }

    private static List<String> findSpinningNodes(List<String> hosts, int coreCount) {
        List<NodeConfig> nodes = NodePlanner.planNodes(new NodeCounts(1, 1, 1, List.of(1)), hosts, 7000);
        return nodes.stream()
                .filter(node -> SpinPolicy.chooseSpinNs(nodes, node, coreCount) > 0)
                .map(NodeConfig::name)
                .toList();
    }
}
