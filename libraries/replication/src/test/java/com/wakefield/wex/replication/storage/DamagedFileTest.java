package com.wakefield.wex.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.segment.SegmentHeader;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of one replica that are unreadable, or that have another length than they should. */
class DamagedFileTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.SNAPSHOT_INTERVAL_BYTES);

    private final TestReplica backup = replicaSet.getBackups().get(0);
    private final SimulatedDisk disk = backup.getDisk();

    @BeforeEach
    void saveHistory() {
        replicaSet.saveInputs(200);
        replicaSet.finishBackgroundWork();
    }

    @ParameterizedTest
    @CsvSource({
        "snapshot-.*, 0, 0",
        "snapshot-.*, 1, 0",
        "journal-.*log, 0, 0",
        "journal-.*log, 0, 4096",
        "output-.*log, 0, 4096",
        "journal-.*zst, 2, 0",
        "output-.*zst, 2, 0",
        "epoch, 0, 0",
        "synced-end, 0, 0",
        "saved-end, 0, 0",
        "identity, 0, 0"
    })
    void shouldRepairAnUnreadablePageAtTheNextStart(String fileNameRegex, int fileIndex, int fileOffset) {
        backup.crash();
        disk.makePageUnreadable(backup.listFiles(fileNameRegex).get(fileIndex), fileOffset);

        backup.start();

        replicaSet.assertConvergence();
        assertThat(backup.findDamagedSubjects()).isEmpty();
    }

    @Test
    void shouldElectNoPrimaryWhileReadErrorsHideBothCopiesOfASavedEntry() {
        backup.crash();
        replicaSet.saveInputs(1);
        for (TestReplica replica : replicaSet.getReplicas()) {
            if (replica != backup) {
                replica.losePower();
                replica.getDisk().setFailingReads(name -> name.matches("journal-.*log"));
                replica.listFiles("synced-end|saved-end").forEach(replica.getDisk()::delete);
            }
        }

        replicaSet.getReplicas().forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicaSet.getReplicas()).noneMatch(TestReplica::isServing);
        replicaSet.getReplicas().forEach(replica -> replica.getDisk().setFailingReads(name -> false));
        for (TestReplica replica : replicaSet.getReplicas()) {
            if (replica != backup) {
                assertThat(replicaSet.waitForFailure(replica)).isInstanceOf(DataDeletedException.class);
                replica.start();
            }
        }
        replicaSet.assertConvergence();
    }

    @Test
    void shouldElectNoPrimaryWhileAReadErrorHidesTheLastCopyOfASavedEntry() {
        backup.crash();
        replicaSet.saveInputs(1);
        TestReplica source = replicaSet.waitForPrimary();
        for (TestReplica replica : replicaSet.getReplicas()) {
            if (replica != backup) {
                replica.losePower();
                if (replica != source) {
                    replica.getDisk().wipe();
                }
            }
        }
        source.getDisk().setFailingReads(name -> name.matches("journal-.*log"));
        source.listFiles("saved-end").forEach(source.getDisk()::delete);

        replicaSet.getReplicas().forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicaSet.getReplicas()).noneMatch(TestReplica::isServing);
        source.getDisk().setFailingReads(name -> false);
        assertThat(replicaSet.waitForFailure(source)).isInstanceOf(DataDeletedException.class);
        source.start();
        replicaSet.assertConvergence();
    }

    @Test
    void shouldWinAColdElectionAfterRepairingAReadError() {
        backup.crash();
        disk.setFailingReads(name -> name.matches("journal-.*log"));
        backup.start();
        replicaSet.waitUntil(() -> backup.getReplica() != null);
        disk.setFailingReads(name -> false);
        replicaSet.assertConvergence();
        replicaSet
                .waitForPrimary()
                .getReplica()
                .startHandover(replicaSet.getReplicas().indexOf(backup));
        replicaSet.waitUntil(backup::isPrimary);
        List<TestReplica> peers = replicaSet.getBackups();

        peers.forEach(TestReplica::crash);
        backup.getReplica().sealEntry();
        replicaSet.finishBackgroundWork();
        peers.forEach(TestReplica::start);

        replicaSet.assertConvergence();
    }

    @Test
    void shouldRepairAnUnreadablePageAtAColdStart() {
        replicaSet.getReplicas().forEach(TestReplica::losePower);
        disk.makePageUnreadable(backup.listFiles("journal-.*log").get(0), SegmentHeader.LENGTH);

        replicaSet.getReplicas().forEach(TestReplica::start);

        replicaSet.assertConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldElectNoPrimaryWhenOneCopyOfASavedEntryIsDamagedAndTheOtherWiped(boolean isUnreadable) {
        TestReplica source = replicaSet.waitForPrimary();
        TestReplica wiped = replicaSet.getBackups().get(1);
        long fileOffset =
                SegmentHeader.LENGTH + source.getReplica().getEndPosition() % TestReplicaSet.LOG_SIZES.segmentLength();
        String name = source.listFiles("journal-.*log").get(0);
        backup.crash();
        replicaSet.saveInputs(1);
        replicaSet.finishBackgroundWork();
        source.losePower();
        wiped.losePower();
        wiped.getDisk().wipe();
        source.getDisk().delete(SavedEndRecord.FILE_NAME);
        if (isUnreadable) {
            source.getDisk().makePageUnreadable(name, fileOffset);
        } else {
            source.getDisk().flipBit(name, fileOffset, 0);
        }

        replicaSet.getReplicas().forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicaSet.getReplicas()).noneMatch(TestReplica::isServing);
    }

    @ParameterizedTest
    @CsvSource({"epoch, true", "synced-end, true", "saved-end, true", "synced-end, false", "saved-end, false"})
    void shouldRepairAValueFileThatHasGrown(String name, boolean restarts) {
        try (DiskFile file = disk.open(name)) {
            file.write(ByteBuffer.allocate(512), 0);
        }

        if (restarts) {
            backup.crash();
            backup.start();
        }
        replicaSet.saveInputs(1);

        replicaSet.assertConvergence();
        assertThat(ValueFile.read(disk, name, 1)[0]).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldRemoveADamagedSnapshotAtTheNextStart(int fileIndex) {
        backup.crash();
        disk.flipBit(backup.listFiles("snapshot-.*").get(fileIndex), 30, 0);

        backup.start();

        replicaSet.assertConvergence();
        assertThat(backup.findDamagedSubjects()).isEmpty();
    }

    @Test
    void shouldRetainTwoIntactSnapshotsAndIgnoreOtherFiles() {
        List<String> names = backup.listFiles("snapshot-.*");
        disk.flipBit(names.get(1), 30, 0);
        disk.open("snapshot-backup.tar").close();

        while (names.containsAll(backup.listFiles("snapshot-.*bin"))) {
            replicaSet.saveInputs(1);
            replicaSet.getSimulation().runFor(Duration.ofMillis(200));
        }

        assertThat(backup.listFiles("snapshot-.*"))
                .hasSize(3)
                .contains(names.get(0), "snapshot-backup.tar")
                .doesNotContain(names.get(1));
    }

    @Test
    void shouldRebuildInTheSameProcessWhenAnUnsavedEntryIsDamaged() {
        TestReplica primary = replicaSet.waitForPrimary();
        long position = primary.getReplica().getEndPosition();
        SimulatedNetwork network = replicaSet.getSimulation().getNetwork();
        replicaSet
                .getBackups()
                .forEach(peer -> network.getLink(
                                primary.getProcess().getHost().getName(),
                                peer.getProcess().getHost().getName())
                        .setBlocked(true));
        replicaSet.appendInput(primary.getReplica());
        replicaSet.finishBackgroundWork();
        primary.getDisk()
                .flipBit(
                        primary.listFiles("journal-.*log").get(0),
                        SegmentHeader.LENGTH + position % TestReplicaSet.LOG_SIZES.segmentLength(),
                        0);

        network.heal();

        assertThat(replicaSet.waitForFailure(primary)).isInstanceOf(DataDeletedException.class);
        primary.start();
        replicaSet.assertConvergence();
    }

    @Test
    void shouldNotApplyAnOldTailThatItsSuccessorsEntriesHaveYetToOverwrite() {
        TestReplica primary = replicaSet.waitForPrimary();
        String name = primary.listFiles("journal-.*log").get(0);
        long fileOffset = SegmentHeader.LENGTH
                + primary.getReplica().getEndPosition() % TestReplicaSet.LOG_SIZES.segmentLength()
                - 1;
        replicaSet
                .getBackups()
                .forEach(peer -> replicaSet
                        .getSimulation()
                        .getNetwork()
                        .getLink(
                                primary.getProcess().getHost().getName(),
                                peer.getProcess().getHost().getName())
                        .setBlocked(true));
        replicaSet.appendInput(primary.getReplica());
        replicaSet.finishBackgroundWork();
        primary.losePower();
        replicaSet.saveInputs(2);

        // The last saved entry is damaged at the start, and then intact again, as after the first write of a repair.
        primary.getDisk().flipBit(name, fileOffset, 0);
        primary.start();
        replicaSet.getSimulation().runFor(Duration.ofMillis(100));
        primary.getDisk().flipBit(name, fileOffset, 0);
        primary.getDisk().stallWrites(Duration.ofSeconds(5).toNanos());
        replicaSet.getSimulation().getNetwork().heal();
        replicaSet.finishBackgroundWork();

        replicaSet.assertConvergence();
    }

    @Test
    void shouldTakeTheIdentityFromASnapshotWhenAllOtherFilesWithOneAreDeleted() {
        backup.crash();
        backup.listFiles("(?!snapshot-|synced-end).*").forEach(disk::delete);
        backup.setJournalOrigin(new JournalOrigin(replicaSet.getDay().tradingDay(), TestReplicaSet.SET_NAME));

        backup.start();

        replicaSet.assertConvergence();
    }
}
