package com.wakefield.wex.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All three machines return to an earlier state, and a consumer that has seen later entries connects to one backup. */
class RollbackTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(TestReplicaSet.NO_SNAPSHOTS);

    private final List<TestReplica> replicas = replicaSet.getReplicas();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void shouldHaltWhateverTheEpochOfTheLostEntry(int lostEpochCount) {
        List<SimulatedDisk.Image> images = replicaSet.createImages();
        IntStream.range(0, lostEpochCount).forEach(index -> replicaSet.restartAll());
        replicaSet.saveInputs(1);
        SavedEntry observedEntry = replicaSet.waitForPrimary().getLastEntry();
        replicas.forEach(TestReplica::crash);
        replicas.forEach(replica -> replica.restoreMachine(images.get(replicas.indexOf(replica))));
        replicaSet.restartAll();
        replicaSet.saveInputs(5);

        tellBackup(observedEntry);

        replicas.forEach(replica ->
                assertThat(replicaSet.waitForFailure(replica)).hasMessageContaining("lacks the saved entry"));
    }

    @Test
    void shouldHaltWhenTheJournalsHaveLostARecovery() {
        tellBackup(new SavedEntry(Recoveries.moveCounter(2, 1), 1_000, List.of()));

        replicas.forEach(
                replica -> assertThat(replicaSet.waitForFailure(replica)).hasMessageContaining("lacks recovery 1"));
    }

    @Test
    void shouldElectNoPrimaryWhileARecoveryHasEmptiedTwoReplicasAndNotReachedItsSource() {
        replicaSet.saveInputs(5);
        replicas.forEach(TestReplica::crash);
        for (TestReplica replica : replicas.subList(0, 2)) {
            replica.getDisk().wipe();
            DataDirectory.requireRecovery(replica.getDisk(), 1);
        }

        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicas)
                .noneMatch(TestReplica::isServing)
                .extracting(TestReplica::getFailure)
                .containsOnlyNulls();
    }

    @Test
    void shouldNotHaltWhenOnlyTheBackupLacksTheEntry() {
        TestReplica backup = replicaSet.getBackups().get(0);
        backup.getProcess().pause();
        replicaSet.saveInputs(5);

        backup.getReplica().verifyObservedEntry(replicaSet.waitForPrimary().getLastEntry());
        backup.getProcess().resume();

        replicaSet.assertConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldHaltForAStoredEntryOfAnotherHistoryOnlyIfTheSetHasStartedColdSince(boolean startsCold) {
        SavedEntry own = replicaSet.waitForPrimary().getLastEntry();
        SavedEntry copied = new SavedEntry(2, 1_000, List.of(own.getHistoryId(), History.MIN_ID));
        if (startsCold) {
            replicaSet.restartAll();
        }

        replicas.forEach(replica ->
                replica.getProcess().execute(() -> replica.getReplica().verifyStoredEntry(copied)));

        if (startsCold) {
            assertThat(replicaSet.waitForFailure(replicas.get(0))).hasMessageContaining("lacks the saved entry");
        } else {
            replicaSet.saveInputs(1);
            replicaSet.assertConvergence();
        }
    }

    private void tellBackup(SavedEntry observedEntry) {
        TestReplica backup = replicaSet.getBackups().get(0);
        backup.getProcess().execute(() -> backup.getReplica().verifyObservedEntry(observedEntry));
    }
}
