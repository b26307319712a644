package com.wakefield.wex.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.NodeKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedScenarioTest extends ScriptedScenario {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldStopBeingCurrentSoonAfterBeingCutOffWithOneReplica(boolean isWithPrimary) {
        ClusterNode publisher = cluster.getNodes(NodeKind.PUBLISHER).get(0);
        List<ClusterNode> minority = List.of(publisher, isWithPrimary ? primary : backups.get(0));
        List<ClusterNode> majority =
                replicas.stream().filter(replica -> !minority.contains(replica)).toList();
        assertOrdersAreAccepted(1);

        blockLinks(minority, majority);
        blockLinks(majority, minority);
        // Leaves 300 ms of the catch-up limit for the relays to move to another publisher.
        simulation.runFor(Duration.ofMillis(700));

        assertThat(publisher.isReady()).isFalse();
    }
}
