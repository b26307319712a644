package com.wakefield.wex.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.ReplicaStoppedException;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HaltTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(TestReplicaSet.NO_SNAPSHOTS);

    private final List<TestReplica> replicas = replicaSet.getReplicas();
    private final TestReplica backup = replicaSet.getBackups().get(0);

    @Test
    void shouldStopAndRebuildTheOneReplicaThatDiverges() {
        replicaSet.saveInputs(40);
        backup.getStateMachine().corruptState(1);
        replicaSet.saveInputs(1);

        assertThat(replicaSet.waitForFailure(backup)).hasMessageContaining("restart this replica to rebuild it");
        replicaSet.saveInputs(5);
        backup.start();
        replicaSet.assertConvergence();
    }

    @Test
    void shouldKeepTheMajorityRunningWhileTheDivergentReplicaIsPaused() {
        backup.getStateMachine().corruptState(1);
        replicaSet.saveInputs(1);
        replicaSet.getSimulation().runFor(Duration.ofMillis(100));
        backup.getProcess().pause();

        replicaSet.finishBackgroundWork();

        assertThat(replicas).extracting(TestReplica::getFailure).containsOnlyNulls();
    }

    @Test
    void shouldHaltWhenTheDivergentReplicaHasDeliveredResults() {
        backup.startDeliveringResults();
        backup.getStateMachine().corruptState(1);
        replicaSet.saveInputs(1);

        assertAllReplicasHalt("has delivered results");
    }

    @Test
    void shouldHaltWhenNoTwoReplicasAgree() {
        replicas.forEach(replica -> replica.getStateMachine().corruptState(replicas.indexOf(replica)));
        replicaSet.saveInputs(1);

        assertAllReplicasHalt("no two replicas agree");
    }

    @Test
    void shouldHaltWhenThePrimaryLacksAnEntryThatAConsumerHasSeen() {
        replicaSet.saveInputs(5);
        SavedEntry observedEntry = replicaSet.waitForPrimary().getLastEntry();
        verifyObservedEntry(observedEntry);
        replicaSet.assertConvergence();
        replicas.forEach(TestReplica::crash);
        replicas.forEach(replica -> replica.getDisk().wipe());
        replicas.forEach(replica -> replica.getRecordDisk().wipe());
        replicas.forEach(TestReplica::start);

        verifyObservedEntry(observedEntry);

        assertAllReplicasHalt("lacks the saved entry");
    }

    @Test
    void shouldStepDownInsteadOfHaltingWhenAConsumerHasSeenALaterEpoch() {
        TestReplica oldPrimary = replicaSet.waitForPrimary();

        oldPrimary.getProcess().pause();
        replicaSet.waitUntil(
                () -> replicas.stream().filter(TestReplica::isPrimary).count() == 2);
        TestReplica successor = replicas.stream()
                .filter(replica -> replica != oldPrimary && replica.isPrimary())
                .findFirst()
                .orElseThrow();

        oldPrimary.getReplica().verifyObservedEntry(successor.getLastEntry());

        assertThat(oldPrimary.isPrimary()).isFalse();
        oldPrimary.getProcess().resume();
        replicaSet.assertConvergence();
    }

    private void verifyObservedEntry(SavedEntry observedEntry) {
        TestReplica primary = replicaSet.waitForPrimary();
        primary.getProcess().execute(() -> primary.getReplica().verifyObservedEntry(observedEntry));
    }

    private void assertAllReplicasHalt(String cause) {
        replicas.forEach(
                replica -> assertThat(replicaSet.waitForFailure(replica)).hasMessageContaining(cause));
        backup.start();
        assertThat(replicaSet.waitForFailure(backup))
                .isInstanceOf(ReplicaStoppedException.class)
                .hasMessageContaining(cause);
    }
}
