package com.wakefield.wex.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.consensus.ReplicaState;
import com.wakefield.wex.replication.segment.ArchiveLocation;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replica has an archive with most of the day, and no snapshot. */
class ArchiveFaultTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.NO_SNAPSHOTS);

    private final List<TestReplica> replicas = replicaSet.getReplicas();
    private final TestReplica backup = replicaSet.getBackups().get(0);

    @BeforeEach
    void archiveHistory() {
        replicas.forEach(ArchiveFaultTest::getArchive);
        replicaSet.saveInputs(400);
        replicaSet.finishBackgroundWork();
    }

    @Test
    void shouldReadAnArchivedSegmentAlthoughAnIncompleteRawOneExists() {
        replicas.forEach(TestReplica::crash);
        replicas.forEach(replica ->
                replica.getDisk().open("journal-0000000000002000.log").close());

        replicas.forEach(TestReplica::start);

        replicaSet.assertConvergence();
    }

    @Test
    void shouldStartWhileTheArchiveIsReadOnly() {
        getArchive(backup).setReadOnly(true);
        backup.crash();

        backup.start();

        replicaSet.assertConvergence();
        getArchive(backup).setReadOnly(false);
        replicaSet.assertConvergence();
        assertThat(backup.listFiles(".*zst.*")).isEmpty();
    }

    @Test
    void shouldStartAndFetchTheDayWhileTheArchiveIsUnreadable() {
        getArchive(backup).setFailingReads(name -> true);
        backup.crash();

        backup.start();

        replicaSet.assertConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRebuildABackupWhileOnlyThePrimaryCannotReadItsArchive(boolean stalls) {
        SimulatedDisk archive = getArchive(replicaSet.waitForPrimary());
        archive.setFailingReads(name -> !stalls);
        archive.setReadLatencyNs(stalls ? Duration.ofHours(1).toNanos() : 0);
        backup.crash();
        backup.getDisk().wipe();
        getArchive(backup).wipe();

        backup.start();

        replicaSet.waitUntil(backup::isServing);
        replicaSet.finishBackgroundWork();
        assertThat(backup.readInputIds(LogKind.JOURNAL)).hasSize(400);
    }

    @Test
    void shouldWaitForAnUnreadableArchiveThatHasTheOnlyCopyOfAnEntry() {
        TestReplica source = replicaSet.waitForPrimary();
        List<TestReplica> backups = replicaSet.getBackups();
        replicas.forEach(TestReplica::crash);
        // The other two count as replicas that have not joined the day, since nothing records their journals.
        source.getDisk().delete(ReplicaState.FILE_NAME);
        source.start();
        replicaSet.finishBackgroundWork();
        getArchive(source).setFailingReads(name -> true);
        for (TestReplica replica : backups) {
            replica.getDisk().wipe();
            replica.getRecordDisk().wipe();
            getArchive(replica).wipe();
            replica.start();
        }
        replicaSet.finishBackgroundWork();

        getArchive(source).setFailingReads(name -> false);

        replicaSet.assertConvergence();
    }

    @Test
    void shouldElectAPrimaryAtAColdStartWhileOneArchiveIsUnreadable() {
        replicas.forEach(TestReplica::crash);
        getArchive(backup).setFailingReads(name -> true);

        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicas).as("a primary of two intact replicas").anyMatch(TestReplica::isPrimary);
        replicaSet.assertConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void shouldElectNoPrimaryWhileAnUnreadableJournalEndsAfterTheOthers(int inputCount) {
        TestReplica primary = replicaSet.waitForPrimary();
        SimulatedDisk.Image oldDisk = primary.getDisk().createImage();
        SimulatedDisk.Image oldRecords = primary.getRecordDisk().createImage();
        SimulatedDisk.Image oldArchive = getArchive(primary).createImage();
        replicaSet.getBackups().get(1).crash();
        replicaSet.saveInputs(inputCount);
        replicas.forEach(TestReplica::losePower);
        primary.getDisk().restoreImage(oldDisk);
        primary.getRecordDisk().restoreImage(oldRecords);
        getArchive(primary).restoreImage(oldArchive);
        getArchive(backup).setFailingReads(name -> true);

        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicas).noneMatch(TestReplica::isPrimary);
        getArchive(backup).setFailingReads(name -> false);
        replicaSet.waitForFailure(backup);
        backup.start();
        replicaSet.assertConvergence();
    }

    @Test
    void shouldWaitForTheArchiveOfTheLongestJournalEvenIfItsLastEntryIsUnsaved() {
        TestReplica primary = replicaSet.waitForPrimary();
        Long[] savedIds = primary.readInputIds(LogKind.JOURNAL).toArray(Long[]::new);
        replicaSet.getBackups().forEach(TestReplica::crash);
        replicaSet.appendInput(primary.getReplica());
        replicaSet.getSimulation().runFor(Duration.ofMillis(50));
        primary.crash();
        getArchive(primary).setFailingReads(name -> true);

        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicas).noneMatch(TestReplica::isPrimary);

        getArchive(primary).setFailingReads(name -> false);
        replicaSet.waitForFailure(primary);
        primary.start();
        replicaSet.finishBackgroundWork();

        assertThat(replicas).anyMatch(TestReplica::isPrimary).allMatch(TestReplica::isServing);
        assertThat(replicas)
                .allSatisfy(replica ->
                        assertThat(replica.readInputIds(LogKind.JOURNAL)).startsWith(savedIds));
    }

    @Test
    void shouldNotTakeAJournalThatWasUnreadableAtAnEarlierStartAsEmptied() {
        TestReplica emptied = replicaSet.getBackups().get(1);
        replicas.forEach(TestReplica::crash);
        getArchive(backup).setFailingReads(name -> true);
        backup.start();
        replicaSet.finishBackgroundWork();
        backup.crash();
        getArchive(backup).setFailingReads(name -> false);
        emptied.getDisk().wipe();
        getArchive(emptied).wipe();

        replicas.forEach(TestReplica::start);

        replicaSet.assertConvergence();
    }

    @Test
    void shouldNotTakeThreeUnreadableJournalsAsEmpty() {
        replicas.forEach(TestReplica::crash);
        replicas.forEach(replica -> getArchive(replica).setFailingReads(name -> true));

        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicas).extracting(TestReplica::getFailure).containsOnlyNulls();
    }

    @Test
    void shouldLeaveAnEarlierDaysVolumeUnchangedAndMarkItAsInherited() {
        SimulatedDisk.Image volume = getArchive(backup).createImage();
        List<String> names = getArchive(backup).listFiles();
        replicaSet.setDay(replicaSet.getDay().createNextDay(2027_01_09));
        replicaSet.restartAll();
        getArchive(backup).restoreImage(volume);
        replicaSet.saveInputs(100);
        replicaSet.finishBackgroundWork();
        backup.crash();

        ArchiveLocation.markIfOfEarlierDay(backup.getDisk(), TestReplicaSet.LOG_SIZES, replicaSet.getDay());
        backup.start();

        replicaSet.assertConvergence();
        assertThat(getArchive(backup).listFiles()).isEqualTo(names);
    }

    @Test
    void shouldMoveNoSegmentUnderABareMountPoint() {
        getArchive(backup).open(ArchiveLocation.OWNER_FILE_NAME).close();
        ArchiveLocation.recordUse(backup.getDisk(), true);
        getArchive(backup).wipe();

        replicaSet.saveInputs(100);

        replicaSet.assertConvergence();
        assertThat(getArchive(backup).listFiles()).isEmpty();
    }

    private static SimulatedDisk getArchive(TestReplica replica) {
        return replica.getDisk().mountSubdirectory(SegmentArchiver.DIRECTORY_NAME);
    }
}
