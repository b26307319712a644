package com.wakefield.wex.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.consensus.ReplicaState;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.segment.SegmentHeader;
import com.wakefield.wex.replication.storage.ExternalSavedEnd;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(TestReplicaSet.NO_SNAPSHOTS);

    private final List<TestReplica> replicas = replicaSet.getReplicas();
    private final TestReplica backup = replicaSet.getBackups().get(0);

    @Test
    void shouldNotCompressUnsavedEntriesAndTruncateThemByEpoch() {
        replicaSet.saveInputs(20);
        TestReplica oldPrimary = replicaSet.waitForPrimary();
        for (TestReplica peer : replicaSet.getBackups()) {
            replicaSet
                    .getSimulation()
                    .getNetwork()
                    .partition(
                            oldPrimary.getProcess().getHost().getName(),
                            peer.getProcess().getHost().getName());
        }
        IntStream.range(0, 40).forEach(count -> replicaSet.appendInput(oldPrimary.getReplica()));
        replicaSet.finishBackgroundWork();
        assertThat(oldPrimary.readInputIds(LogKind.JOURNAL)).hasSize(60);
        assertThat(oldPrimary.getStateMachine().getInputCount()).isEqualTo(20);
        assertThat(oldPrimary.listFiles("journal-.*zst")).hasSize(1);

        replicaSet.saveInputs(5);
        replicaSet.getSimulation().getNetwork().heal();

        replicaSet.assertConvergence();
        assertThat(oldPrimary.findDamagedSubjects()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"journal-.*log", "journal-.*zst"})
    void shouldRestoreADamagedJournalFromTheOnlyOtherCopyInAColdElection(String fileRegex) {
        List<TestReplica> holders = saveInputsOnTwoReplicasAndCrash();
        flipBit(holders.get(0), fileRegex);

        replicas.forEach(TestReplica::start);

        assertThat(replicaSet.waitForPrimary()).isSameAs(holders.get(1));
        replicaSet.assertConvergence();
    }

    @ParameterizedTest
    @CsvSource({"10, 1", "150, 2"})
    void shouldRecordWhenANewEpochIsSavedOnlyIfThatIsDelayed(int delayMs, int expectedEntryCount) {
        replicaSet.saveInputs(1);
        replicaSet.finishBackgroundWork();
        TestReplica voter = replicaSet.getBackups().get(1);
        long oldEndPosition = backup.getReplica().getEndPosition();

        replicaSet.waitForPrimary().crash();
        replicaSet.waitUntil(() -> backup.getReplica().getRole() == ReplicaRole.PRIMARY);
        voter.getProcess().pause();
        replicaSet.getSimulation().runFor(Duration.ofMillis(delayMs));
        voter.getProcess().resume();
        replicaSet.finishBackgroundWork();

        assertThat(backup.getReplica().getSavedPosition() - oldEndPosition)
                .isEqualTo((long) expectedEntryCount * LogRecord.HEADER_LENGTH);
    }

    @Test
    void shouldElectNoPrimaryWhenBothCopiesOfASavedEntryAreDamaged() {
        List<TestReplica> holders = saveInputsOnTwoReplicasAndCrash();
        holders.forEach(holder -> flipBit(holder, "journal-.*log"));

        assertNoPrimaryAtTwoColdStarts();

        flipBit(holders.get(0), "journal-.*log");
        replicas.forEach(TestReplica::start);
        replicaSet.assertConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldElectNoPrimaryUntilOneOfTwoEmptiedReplicasHasItsDataAgain(boolean losesStartRecords) {
        replicaSet.finishBackgroundWork();
        List<TestReplica> holders = saveInputsOnTwoReplicasAndCrash();
        SimulatedDisk.Image volume = holders.get(0).getDisk().createImage();
        holders.forEach(holder -> holder.getDisk().wipe());
        if (losesStartRecords) {
            holders.forEach(holder -> holder.getRecordDisk().wipe());
        }

        assertNoPrimaryAtTwoColdStarts();

        holders.get(0).getDisk().restoreImage(volume);
        holders.get(0).keepDirectoryId();
        replicas.forEach(TestReplica::start);
        replicaSet.assertConvergence();
    }

    @Test
    void shouldElectNoPrimaryIfAReplicaIsEmptiedWhileAnotherHasPartlyRecoveredFromAnEmptyDisk() {
        TestReplica source = replicaSet.waitForPrimary();
        TestReplica recovering = replicaSet.getBackups().get(1);
        backup.crash();
        replicaSet.saveInputs(2_000);
        recovering.crash();
        recovering.getDisk().wipe();
        recovering.start();
        backup.start();
        replicaSet.waitUntil(() -> !recovering.readInputIds(LogKind.JOURNAL).isEmpty());
        replicas.forEach(TestReplica::crash);
        source.getDisk().wipe();

        assertThat(List.of(backup, recovering))
                .allMatch(replica -> replica.readInputIds(LogKind.JOURNAL).size() < 2_000);
        assertNoPrimaryAtTwoColdStarts();
    }

    @Test
    void shouldNotFollowADeposedPrimaryThatResumesAfterBothPeersWereEmptied() {
        TestReplica oldPrimary = replicaSet.waitForPrimary();
        List<TestReplica> holders = replicaSet.getBackups();
        oldPrimary.getProcess().pause();
        replicaSet.waitUntil(() -> holders.stream().anyMatch(TestReplica::isPrimary));
        holders.stream()
                .filter(TestReplica::isPrimary)
                .forEach(primary -> replicaSet.appendInput(primary.getReplica()));
        replicaSet.finishBackgroundWork();
        holders.forEach(TestReplica::crash);
        holders.forEach(holder -> holder.getDisk().wipe());
        holders.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        oldPrimary.getProcess().resume();
        replicaSet.finishBackgroundWork();

        assertThat(replicas).noneMatch(TestReplica::isServing);
    }

    @Test
    void shouldResumeWhenTheOperatorCopiesTheOnlyJournalToOneOfTwoEmptiedReplicas() {
        List<TestReplica> holders = saveInputsOnTwoReplicasAndCrash();
        backup.getDisk().wipe();
        holders.get(1).getDisk().wipe();
        assertNoPrimaryAtTwoColdStarts();

        backup.getDisk().restoreImage(holders.get(0).getDisk().createImage());
        replicas.forEach(TestReplica::start);

        replicaSet.assertConvergence();
    }

    @Test
    void shouldElectNoPrimaryIfOneOfTwoEmptiedReplicasIsRestoredFromABackup() {
        List<SimulatedDisk.Image> images = replicaSet.createImages();
        List<TestReplica> holders = saveInputsOnTwoReplicasAndCrash();
        holders.get(0).getDisk().restoreImage(images.get(replicas.indexOf(holders.get(0))));
        holders.get(1).getDisk().wipe();

        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicas).as("replicas that serve without the last inputs").noneMatch(TestReplica::isServing);
    }

    @Test
    void shouldResumeInANewHistoryIfOneOfTwoEmptiedReplicasIsRestoredFromAnImageOfItsMachine() {
        List<SimulatedDisk.Image> images = replicaSet.createImages();
        List<TestReplica> holders = saveInputsOnTwoReplicasAndCrash();
        SavedEntry lostEntry = holders.get(0).getLastEntry();
        holders.get(0).restoreMachine(images.get(replicas.indexOf(holders.get(0))));
        holders.get(1).getDisk().wipe();
        holders.get(1).getRecordDisk().wipe();

        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        TestReplica primary = replicaSet.waitForPrimary();
        assertThat(primary.getReplica().getHistoryChain().findFork(lostEntry.historyIds()))
                .isPresent();
        primary.getProcess().execute(() -> primary.getReplica().verifyObservedEntry(lostEntry));
        assertThat(replicaSet.waitForFailure(primary)).hasMessageContaining("lacks the saved entry");
    }

    @Test
    void shouldElectNoPrimaryAfterARestoreIfNoRecordHasTheInputThatTheThirdJournalLacks() {
        List<SimulatedDisk.Image> images = replicaSet.createImages();
        TestReplica restored = replicaSet.waitForPrimary();
        TestReplica emptied = replicaSet.getBackups().get(1);
        replicaSet.saveInputs(5);
        replicaSet.finishBackgroundWork();
        backup.crash();
        restored.getRecordDisk().setLatencyNs(Duration.ofSeconds(1).toNanos());
        replicaSet.saveInputs(1);
        replicas.forEach(TestReplica::crash);
        restored.getRecordDisk().setLatencyNs(0);
        restored.getDisk().restoreImage(images.get(replicas.indexOf(restored)));
        emptied.getDisk().wipe();
        emptied.getRecordDisk().wipe();

        assertNoPrimaryAtTwoColdStarts();
    }

    @Test
    void shouldElectNoPrimaryUntilAnOriginalIsBackIfAllThreeDirectoriesAreRestored() {
        List<SimulatedDisk.Image> images = replicaSet.createImages();
        List<TestReplica> holders = saveInputsOnTwoReplicasAndCrash();
        List<SimulatedDisk.Image> originals = replicaSet.createImages();
        replicas.forEach(replica -> replica.getRecordDisk().loseUnsyncedWrites(1));
        replicas.forEach(replica -> replica.getDisk().restoreImage(images.get(replicas.indexOf(replica))));

        assertNoPrimaryAtTwoColdStarts();

        holders.forEach(holder -> holder.getDisk().restoreImage(originals.get(replicas.indexOf(holder))));
        replicas.forEach(TestReplica::start);
        replicaSet.assertConvergence();
    }

    @Test
    void shouldHaltIfOnlyOneRecordShowsThatTheSetHasLostInputs() {
        List<SimulatedDisk.Image> images = replicaSet.createImages();
        List<TestReplica> holders = saveInputsOnTwoReplicasAndCrash();
        holders.get(0).restoreMachine(images.get(replicas.indexOf(holders.get(0))));
        holders.get(1).getDisk().wipe();

        replicas.forEach(TestReplica::start);

        assertThat(replicaSet.waitForFailure(backup)).hasMessageContaining("lacks the saved entry");
    }

    @Test
    void shouldKeepServingAndRetryIfTheExternalRecordCannotBeSynced() {
        replicas.forEach(replica -> replica.getRecordDisk().setFailingSyncs(name -> true));
        replicaSet.saveInputs(5);
        replicaSet.assertConvergence();

        replicas.forEach(replica -> replica.getRecordDisk().setFailingSyncs(name -> false));
        replicaSet.finishBackgroundWork();
        backup.getRecordDisk().loseUnsyncedWrites(1);

        assertThat(ExternalSavedEnd.readEntries(
                        backup.getRecordDisk(), new DataIdentity(replicaSet.getDay(), TestReplicaSet.SET_NAME)))
                .extracting(entry -> entry.end().position())
                .containsExactly(backup.getReplica().getEndPosition());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldElectNoPrimaryIfABackupIsRestoredOnAMachineWithoutRecords(boolean losesAllMachines) {
        replicaSet.finishBackgroundWork();
        List<SimulatedDisk.Image> images = replicaSet.createImages();
        List<TestReplica> holders = saveInputsOnTwoReplicasAndCrash();
        SimulatedDisk.Image completeImage = holders.get(0).getDisk().createImage();
        for (TestReplica replica : losesAllMachines ? replicas : holders) {
            replica.getDisk().restoreImage(images.get(replicas.indexOf(replica)));
            replica.getRecordDisk().wipe();
        }

        assertNoPrimaryAtTwoColdStarts();

        for (TestReplica holder : holders) {
            holder.getDisk().restoreImage(completeImage);
            holder.getDisk().delete(ReplicaState.FILE_NAME);
        }
        replicas.forEach(TestReplica::start);
        replicaSet.assertConvergence();
    }

    @Test
    void shouldElectNoPrimaryIfABackupOfTheSecondReleaseIsRestoredOnAMachineWithoutRecords() {
        replicaSet.finishBackgroundWork();
        List<SimulatedDisk.Image> images = replicaSet.createImages();
        List<TestReplica> holders = saveInputsOnTwoReplicasAndCrash();
        holders.get(0).getDisk().restoreImage(images.get(replicas.indexOf(holders.get(0))));
        try (ValueFile epochFile = new ValueFile(holders.get(0).getDisk(), ReplicaState.FILE_NAME)) {
            epochFile.write(1, 1, 1, 1);
        }
        holders.get(1).getDisk().wipe();
        holders.forEach(holder -> holder.getRecordDisk().wipe());

        assertNoPrimaryAtTwoColdStarts();
    }

    @Test
    void shouldResumeWithIntactDirectoriesAfterAllRecordsAreLost() {
        saveInputsOnTwoReplicasAndCrash();
        replicas.forEach(replica -> replica.getRecordDisk().wipe());

        replicas.forEach(TestReplica::start);

        replicaSet.assertConvergence();
    }

    @Test
    void shouldSurviveAnotherLostDiskAsSoonAsAnEmptiedReplicaHasRecovered() {
        TestReplica primary = replicaSet.waitForPrimary();
        replicaSet.saveInputs(5);
        backup.crash();
        backup.getDisk().wipe();
        backup.start();
        replicaSet.waitUntil(
                () -> backup.getReplica() != null && backup.getReplica().getRole() == ReplicaRole.BACKUP);
        replicas.forEach(TestReplica::crash);
        primary.getDisk().wipe();

        replicas.forEach(TestReplica::start);

        replicaSet.assertConvergence();
    }

    @Test
    void shouldWaitForAllThreeReplicasInAColdElection() {
        List<TestReplica> holders = saveInputsOnTwoReplicasAndCrash();
        holders.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();
        assertThat(replicas).noneMatch(TestReplica::isServing);

        backup.start();

        replicaSet.assertConvergence();
    }

    @Test
    void shouldNotReuseAnEpochWhenEveryEpochFileIsDamaged() {
        replicaSet.saveInputs(5);
        long epoch = backup.getReplica().getEpoch();
        replicas.forEach(TestReplica::crash);
        replicas.forEach(replica -> replica.getDisk().flipBit(ReplicaState.FILE_NAME, 15, 0));
        assertThat(backup.findDamagedSubjects()).containsExactly(ReplicaState.FILE_NAME);

        replicas.forEach(TestReplica::start);

        replicaSet.assertConvergence();
        assertThat(backup.getReplica().getEpoch()).isGreaterThan(epoch);
    }

    @Test
    void shouldRewriteADamagedEpochFileWithoutAnElection() {
        backup.crash();
        backup.getDisk().flipBit(ReplicaState.FILE_NAME, 15, 0);

        backup.start();

        replicaSet.assertConvergence();
        assertThat(backup.findDamagedSubjects()).isEmpty();
    }

    @Test
    void shouldStopAReplacedMachineThatRestarts() {
        replicaSet.saveInputs(20);
        backup.crash();
        backup.setGeneration(2);
        backup.start();
        replicaSet.assertConvergence();
        replicas.forEach(TestReplica::crash);

        backup.setGeneration(1);
        replicas.forEach(TestReplica::start);

        assertThat(replicaSet.waitForFailure(backup)).hasMessageContaining("has been replaced by generation 2");
        replicaSet.finishBackgroundWork();
        assertThat(replicas).noneMatch(TestReplica::isServing);
    }

    private void assertNoPrimaryAtTwoColdStarts() {
        for (int attempt = 0; attempt < 2; attempt++) {
            replicas.forEach(TestReplica::start);
            replicaSet.finishBackgroundWork();
            assertThat(replicas).noneMatch(TestReplica::isServing);
            replicas.forEach(TestReplica::crash);
        }
    }

    /** Returns the two replicas that hold the last inputs. */
    private List<TestReplica> saveInputsOnTwoReplicasAndCrash() {
        replicaSet.saveInputs(5);
        backup.crash();
        replicaSet.saveInputs(50);
        replicaSet.finishBackgroundWork();
        replicas.forEach(TestReplica::crash);
        return replicas.stream().filter(replica -> replica != backup).toList();
    }

    private static void flipBit(TestReplica replica, String fileRegex) {
        replica.getDisk()
                .flipBit(
                        replica.listFiles(fileRegex).get(0),
                        fileRegex.endsWith("log") ? SegmentHeader.LENGTH + 700 : 700,
                        0);
    }
}
