package com.wakefield.wex.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SnapshotTransferTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(TestReplicaSet.SNAPSHOT_INTERVAL_BYTES);

    /** A simulated task has its effects at once, and its thread then stays busy for the latency of its reads. */
    @Test
    void shouldNotLoadADownloadedSnapshotWhileItTakesItsOwn() {
        TestReplica backup = replicaSet.getBackups().get(0);
        backup.getDisk().setReadLatencyNs(Duration.ofSeconds(2).toNanos());
        while (backup.listFiles("snapshot-.*").isEmpty()) {
            replicaSet.saveInputs(1);
            replicaSet.getSimulation().runFor(Duration.ofMillis(10));
        }
        backup.getDisk().setReadLatencyNs(0);
        SimulatedNetwork network = replicaSet.getSimulation().getNetwork();
        replicaSet.getReplicas().stream()
                .filter(peer -> peer != backup)
                .forEach(peer -> network.partition(getHostName(backup), getHostName(peer)));
        replicaSet.saveInputs(300);
        replicaSet.getSimulation().runFor(Duration.ofSeconds(1));
        backup.getProcess().resetConnections(1);
        network.heal();

        replicaSet.waitUntil(() -> !backup.listFiles("downloaded-.*").isEmpty());
        replicaSet.getSimulation().runFor(Duration.ofSeconds(1));

        assertThat(backup.getStateMachine().getRestoredInputCount()).isZero();
        replicaSet.waitUntil(() -> backup.getStateMachine().getRestoredInputCount() > 0);
        replicaSet.waitUntil(backup.getReplica()::hasVerifiedHistory);
        replicaSet.assertConvergence();
    }

    private static String getHostName(TestReplica replica) {
        return replica.getProcess().getHost().getName();
    }
}
