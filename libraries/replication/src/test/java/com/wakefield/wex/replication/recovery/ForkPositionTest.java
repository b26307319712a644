package com.wakefield.wex.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.storage.HaltMarker;
import com.wakefield.wex.replication.storage.LastRecovery;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All three machines are restored, and the set runs until a consumer that has seen a lost entry halts it. */
class ForkPositionTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.NO_SNAPSHOTS);

    private final List<TestReplica> replicas = replicaSet.getReplicas();
    private long backupPosition;
    private SavedEntry observedEntry;
    private SimulatedDisk.Image newerImage;

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "0, 3", "1, 0", "1, 1", "3, 1", "1, 3"})
    void shouldProposeTheEndOfTheBackupWhateverTheNumberOfHandovers(int lostHandoverCount, int laterHandoverCount) {
        RecoveryEvidence evidence = runUntilHalt(lostHandoverCount, () -> handOver(laterHandoverCount));

        assertThat(evidence.journals()).allSatisfy(journal -> {
            assertThat(evidence.findSavedPosition(journal)).isEqualTo(backupPosition);
            assertThat(evidence.findTailEndPosition(journal)).isGreaterThan(backupPosition);
        });
    }

    @Test
    void shouldProposeTheEndOfTheBackupIfASecondColdStartFollowsTheNumberOfTheLostEpoch() {
        RecoveryEvidence evidence = runUntilHalt(0, replicaSet::restartAll);

        assertThat(evidence.findSavedPosition(evidence.journals().get(0))).isEqualTo(backupPosition);
    }

    @Test
    void shouldProposeTheEndOfTheBackupFromAConsumersEntryOnAHostThatHasMissedTheHalt() {
        runUntilHalt(1, () -> handOver(1));
        replicas.get(0).getDisk().delete(HaltMarker.FILE_NAME);
        JournalSummary journal = JournalSummary.read(replicas.get(0).getDisk(), TestReplicaSet.LOG_SIZES);

        RecoveryEvidence evidence = new RecoveryEvidence(List.of(journal), List.of(observedEntry), LastRecovery.NONE);

        assertThat(evidence.findSavedPosition(journal)).isEqualTo(backupPosition);
    }

    @Test
    void shouldProposeTheEndOfTheBackupForAReplicaThatWasRebuiltOrHasMissedTheHalt() {
        runUntilHalt(3, () -> {
            replicas.get(1).crash();
            replicas.get(1).getDisk().wipe();
            replicas.get(1).start();
            replicaSet.finishBackgroundWork();
        });
        replicas.get(2).getDisk().delete(HaltMarker.FILE_NAME);

        RecoveryEvidence evidence = readEvidence();

        assertThat(evidence.journals()).extracting(evidence::findSavedPosition).containsOnly(backupPosition);
    }

    @Test
    void shouldKeepANewerBackupThatTookNoPartInTheHaltedSet() {
        runUntilHalt(1, () -> {});
        replicas.get(1).getDisk().restoreImage(newerImage);

        RecoveryEvidence evidence = readEvidence();

        JournalSummary newerBackup = evidence.journals().get(1);
        assertThat(evidence.findSavedPosition(newerBackup))
                .isGreaterThan(backupPosition)
                .isEqualTo(newerBackup.getIntactPosition());
    }

    @Test
    void shouldProposeTheEndOfTheBackupIfTwoColdStartsPrecedeTheNumberOfTheLostEpoch() {
        RecoveryEvidence evidence = runUntilHalt(2, replicaSet::restartAll);

        assertThat(evidence.findSavedPosition(evidence.journals().get(0)))
                .as("the proposal after two cold starts")
                .isEqualTo(backupPosition);
    }

    @Test
    void shouldProposeTheEndOfTheBackupAfterAllReplicasWereRebuilt() {
        RecoveryEvidence evidence = runUntilHalt(2, () -> {
            for (TestReplica replica : replicas) {
                replica.crash();
                replica.getDisk().wipe();
                replica.start();
                replicaSet.finishBackgroundWork();
            }
        });

        assertThat(evidence.journals()).extracting(evidence::findSavedPosition).containsOnly(backupPosition);
    }

    private RecoveryEvidence runUntilHalt(int lostHandoverCount, Runnable actionAfterRestore) {
        saveAndRecordInputs();
        replicaSet.restartAll();
        saveAndRecordInputs();
        backupPosition = replicaSet.waitForPrimary().getReplica().getEndPosition();
        List<SimulatedDisk.Image> images = replicaSet.createImages();
        replicaSet.restartAll();
        saveAndRecordInputs();
        newerImage = replicas.get(1).getDisk().createImage();
        handOver(lostHandoverCount);
        replicaSet.saveInputs(20);
        observedEntry = replicaSet.waitForPrimary().getLastEntry();
        replicas.forEach(TestReplica::crash);
        replicas.forEach(replica -> replica.restoreMachine(images.get(replicas.indexOf(replica))));
        replicaSet.restartAll();
        saveAndRecordInputs();
        actionAfterRestore.run();
        saveAndRecordInputs();

        TestReplica primary = replicaSet.waitForPrimary();
        primary.getProcess().execute(() -> primary.getReplica().verifyObservedEntry(observedEntry));
        replicas.forEach(replicaSet::waitForFailure);
        return readEvidence();
    }

    private RecoveryEvidence readEvidence() {
        return new RecoveryEvidence(
                replicas.stream()
                        .map(replica -> JournalSummary.read(replica.getDisk(), TestReplicaSet.LOG_SIZES))
                        .toList(),
                List.of(),
                LastRecovery.NONE);
    }

    private void handOver(int handoverCount) {
        for (int count = 0; count < handoverCount; count++) {
            TestReplica primary = replicaSet.waitForPrimary();
            primary.getProcess().execute(() -> primary.getReplica().startHandover());
            replicaSet.waitUntil(() -> !primary.isPrimary());
            saveAndRecordInputs();
        }
    }

    private void saveAndRecordInputs() {
        replicaSet.saveInputs(3);
        replicaSet.finishBackgroundWork();
    }
}
