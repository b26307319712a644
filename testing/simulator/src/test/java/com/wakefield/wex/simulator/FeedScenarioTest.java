package com.wakefield.wex.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunParameters;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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

    @Test
    void shouldStopBeingCurrentBesideABackupWhoseInputIsDelayed() {
        ClusterNode publisher = cluster.getNodes(NodeKind.PUBLISHER).get(0);
        assertOrdersAreAccepted(1);

        // The steps are too small to cause a silence.
        for (int delayMs = 0; delayMs < 2_000; delayMs += 10) {
            for (ClusterNode source : List.of(primary, backups.get(1))) {
                cluster.getLink(source, publisher).setFixedDelayNs(MILLISECONDS.toNanos(delayMs));
                cluster.getLink(source, backups.get(0)).setFixedDelayNs(MILLISECONDS.toNanos(delayMs));
            }
            simulation.runFor(Duration.ofMillis(40));
        }

        assertThat(publisher.isReady()).isFalse();
    }

    @Test
    void shouldKeepTheCheckpointIfTheReplicaCannotReadItsLastEntry() {
        ClusterNode publisher = cluster.getNodes(NodeKind.PUBLISHER).get(0);
        while (!publisher.getDisk().exists("checkpoint")) {
            assertOrdersAreAccepted(10);
        }
        publisher.crash();
        long checkpointPosition = cluster.getMonitor(0).getSavedPosition();
        while (cluster.getMonitor(0).getSavedPosition() < checkpointPosition + 2L * RunParameters.MIN_CACHE_LENGTH) {
            assertOrdersAreAccepted(10);
        }
        // A backup that installs a snapshot lacks the earlier entries until it has copied them.
        ClusterNode backup = backups.get(0);
        backup.crash();
        backup.markDamaged();
        backup.getDisk().wipe();
        blockLinks(List.of(primary, backups.get(1)), List.of(publisher));
        Stream.of(primary, backups.get(1))
                .forEach(peer -> cluster.getLink(peer, backup).setLatencyNs(MILLISECONDS.toNanos(20)));
        backup.start();
        publisher.start();
        SimulatedProcess process = publisher.getProcess();

        simulation.runUntil(() -> publisher.isReady() || !process.isAlive(), Duration.ofSeconds(3));

        assertThat(process.isAlive()).isTrue();
    }
}
