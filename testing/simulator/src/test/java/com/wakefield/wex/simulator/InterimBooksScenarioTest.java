package com.wakefield.wex.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunParameters;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An emptied publisher, whose replicas read old entries slowly. The final checks cover its books and ITCH messages. */
class InterimBooksScenarioTest extends ScriptedScenario {
    private final ClusterNode publisher = cluster.getNodes(NodeKind.PUBLISHER).get(0);

    @BeforeEach
    void emptyPublisherAfterALongDay() {
        publisher.crash();
        publisher.getDisk().wipe();
        while (cluster.getMonitor(0).getSavedPosition() < 12L * RunParameters.MIN_CACHE_LENGTH) {
            assertOrdersAreAccepted(10);
        }
        simulation.runFor(Duration.ofSeconds(1));
        replicas.forEach(replica ->
                replica.getDisk().setReadLatencyNs(Duration.ofMillis(5).toNanos()));
    }

    @Test
    void shouldHaveCurrentBooksFromASnapshotUntilItsItchLogIsCurrent() {
        publisher.start();
        simulation.runUntil(() -> publisher.hasRole(Node.Role.UP), Duration.ofSeconds(5));
        assertThat(publisher.isReady()).isFalse();

        for (int count = 0; count < 2_000 && !publisher.isReady(); count++) {
            assertOrdersAreAccepted(1);
            assertThat(publisher.hasRole(Node.Role.UP)).isTrue();
        }

        assertThat(publisher.isReady()).isTrue();
        assertOrdersAreAccepted(20);
        assertThat(publisher.hasRole(Node.Role.UP)).isTrue();
        assertThat(publisher.getDisk().listFiles()).noneMatch(name -> name.contains("snapshot"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void shouldContinueBothReplaysWhenAReplicaFails(int replicaIndex) {
        publisher.start();
        simulation.runUntil(() -> publisher.hasRole(Node.Role.UP), Duration.ofSeconds(5));
        assertThat(publisher.isReady()).isFalse();

        replicas.get(replicaIndex).crash();

        for (int count = 0; count < 2_000 && !publisher.isReady(); count++) {
            enterOrder(trader, count % 2 == 0 ? Side.BUY : Side.SELL);
            assertThat(publisher.hasRole(Node.Role.UP)).isTrue();
        }
        assertThat(publisher.isReady()).isTrue();
        replicas.get(replicaIndex).start();
    }

    @ParameterizedTest
    @ValueSource(strings = {"downloaded-snapshot.tmp", "checkpoint"})
    void shouldStartAgainAfterACrashDuringTheDownloadOrTheReplay(String fileName) {
        publisher.getDisk().setLatencyNs(Duration.ofMillis(1).toNanos());
        publisher.start();
        simulation.runUntil(() -> publisher.getDisk().exists(fileName), Duration.ofSeconds(5));
        assertThat(publisher.isReady()).isFalse();

        publisher.crash();
        publisher.start();

        simulation.runUntil(publisher::isReady, Duration.ofSeconds(10));
        simulation.runFor(Duration.ofMillis(100));
        assertThat(publisher.getDisk().listFiles()).noneMatch(name -> name.contains("snapshot"));
    }
}
