package com.wakefield.wex.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import java.util.List;
import org.junit.jupiter.api.Test;

class SenderSettingsTest {
    @Test
    void shouldNotGuessWhenAFixOrderReachesARemoteCluster() {
        List<NodeConfig> nodes = NodePlanner.planNodes(
                new NodeCounts(1, 1, 0, List.of()), List.of("192.0.2.1", "192.0.2.2", "192.0.2.3"), 7_000);
        ClusterConfig config = new ClusterConfig(2027_01_08, ClusterSettings.DEFAULTS, nodes, List.of(), List.of(), "");

        SenderSettings settings = SenderSettings.choose(config, new LoadOptions(), List.of());

        assertThat(settings.maxTransitMs()).as("the transit allowance in ms").isEqualTo(5 + 25);
        assertThat(settings.timesFixOrders()).isFalse();
    }
}
