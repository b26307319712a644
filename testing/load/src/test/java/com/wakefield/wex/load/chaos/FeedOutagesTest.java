package com.wakefield.wex.load.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedOutagesTest {
    private final List<NodeConfig> nodes =
            NodePlanner.planNodes(new NodeCounts(2, 1, 2, List.of(2, 2)), List.of("host"), 1_000);
    private final FeedOutages outages = new FeedOutages(nodes);

    @Test
    void shouldHaveNoOutageWhileEachPartitionAndTierHasOneNode() {
        outages.onStopped(findNodes("replica-.*|gateway-.*|publisher-0-0|publisher-1-1|relay-1-0"));
        outages.onUnreachable(findNodes("relay-2-1"));

        assertThat(outages.hasOutage()).isFalse();
    }

    @Test
    void shouldHaveAnOutageUntilARestartedPublisherIsReady() {
        outages.onUnreachable(findNodes("publisher-0-0"));
        outages.onStopped(findNodes("publisher-0-1"));
        outages.onReachable(findNodes("publisher-0-1"));
        assertThat(outages.hasOutage()).isTrue();

        outages.onReady(findNodes("publisher-0-1"));

        assertThat(outages.hasOutage()).isFalse();
    }

    @Test
    void shouldHaveAPartitionOutageOnlyWithoutTwoReplicasOfOneSet() {
        outages.onStopped(findNodes("replica-.-0"));
        assertThat(outages.hasPartitionOutage()).isFalse();

        outages.onUnreachable(findNodes("replica-1-2"));

        assertThat(outages.hasPartitionOutage()).isTrue();
    }

    private List<NodeConfig> findNodes(String namePattern) {
        return nodes.stream().filter(node -> node.name().matches(namePattern)).toList();
    }
}
