package com.wakefield.wex.cli.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeRepliesTest {
    @Test
    void shouldStateEachCauseOnceAndAbbreviateManyNodes() {
        Map<NodeConfig, String> failures = new LinkedHashMap<>();
        for (NodeConfig node : NodePlanner.planNodes(new NodeCounts(100, 2, 0, List.of()), List.of("host"), 1_000)) {
            failures.put(node, node.kind() == NodeKind.REPLICA ? "Connection refused" : "no reply");
        }

        assertThat(new NodeReplies<>(Map.of(), failures).describeFailures())
                .startsWith("replica-0-0, replica-0-1, ")
                .endsWith("replica-3-2 and 288 more: Connection refused; gateway-0, gateway-1: no reply");
    }
}
