package com.wakefield.wex.server.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConsoleTest {
    @Test
    void shouldCollectEventsOnThreeFeedNodesOfDifferentHostsWherePossible() {
        List<NodeConfig> nodes = List.of(
                new NodeConfig("gateway-0", NodeKind.GATEWAY, "a", Map.of(), NodeConfig.NO_PARTITION, 0, 1),
                createRelay("relay-1-0", "b"),
                createRelay("relay-1-1", "b"),
                createRelay("relay-1-2", "b"),
                createRelay("relay-1-3", "c"));

        assertThat(Console.selectCollectors(nodes))
                .extracting(NodeConfig::name)
                .containsExactly("relay-1-0", "relay-1-3", "relay-1-1");
    }

    private static NodeConfig createRelay(String name, String host) {
        return new NodeConfig(name, NodeKind.RELAY, host, Map.of(Service.FEED, 1), NodeConfig.NO_PARTITION, 1, 1);
    }
}
