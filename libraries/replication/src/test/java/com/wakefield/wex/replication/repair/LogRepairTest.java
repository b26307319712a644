package com.wakefield.wex.replication.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.log.LogCursor;
import com.wakefield.wex.replication.search.OutputSearcher;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogRepairTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(TestReplicaSet.SNAPSHOT_INTERVAL_BYTES);

    private final List<TestReplica> replicas = replicaSet.getReplicas();
    private final TestReplica backup = replicaSet.getBackups().get(0);

    @BeforeEach
    void saveHistory() {
        replicaSet.saveInputs(200);
        replicaSet.finishBackgroundWork();
    }

    @Test
    void shouldCompressEveryClosedSegmentAndStillReadEveryRecord() {
        assertThat(backup.listFiles("journal-.*zst"))
                .hasSize((int) (backup.getReplica().getEndPosition() / TestReplicaSet.LOG_SIZES.segmentLength()));
        assertThat(backup.listFiles("journal-.*log")).hasSize(2);
        assertThat(backup.listFiles("output-.*log")).hasSize(1);
        assertThat(backup.findDamagedSubjects()).isEmpty();
        replicaSet.assertConvergence();
    }

    @ParameterizedTest
    @CsvSource({
        "journal, 20, false",
        "journal, 700, false",
        "journal, 700, true",
        "output, 20, true",
        "output, 700, false"
    })
    void shouldRepairAFlippedBitInTheIndexOrABlockAtTheNextStart(String logName, int fileOffset, boolean archived) {
        String name = backup.listFiles(logName + "-.*zst").get(2);
        SimulatedDisk location = archived ? mountArchive() : backup.getDisk();
        backup.crash();
        location.flipBit(name, fileOffset, 1);
        assertThat(backup.findDamagedSubjects()).singleElement().asString().startsWith(logName);

        backup.start();

        replicaSet.assertConvergence();
        assertThat(backup.findDamagedSubjects()).isEmpty();
        assertThat(backup.getDisk().listFiles()).doesNotContain(name.replace(".zst", ""));
    }

    @Test
    void shouldRepairALostArchiveWhenAReaderReachesIt() {
        mountArchive().wipe();
        Replica<?> replica = backup.getReplica();
        LogCursor cursor = replica.createJournalCursor(0, (buffer, offset, length) -> {});
        backup.getProcess().getLoop().addAgent(nowNs -> cursor.poll(replica.getSavedPosition()));

        replicaSet.waitUntil(() -> cursor.getPosition() == replica.getSavedPosition());
        // The cursor reads the journal's end from memory, so it can overtake the repair.
        replicaSet.getSimulation().runFor(Duration.ofMillis(20));

        assertThat(backup.readInputIds(LogKind.JOURNAL)).hasSize(200);
    }

    @Test
    void shouldRepairTheRecordAtWhichASearchHasFailed() {
        backup.getDisk().flipBit(backup.listFiles("output-.*zst").get(0), 700, 0);
        OutputSearcher searcher = new OutputSearcher(
                backup.getProcess().getLoop(), backup.getReplica().getOutputLog());
        Function<SegmentFiles, Integer> search =
                files -> Objects.checkIndex(0, new RecordBuffer(LogRecord.MAX_LENGTH).load(files, 0, Long.MAX_VALUE));

        CompletableFuture<Integer> firstResult = searcher.submit(search);
        replicaSet.finishBackgroundWork();
        CompletableFuture<Integer> secondResult = searcher.submit(search);
        replicaSet.finishBackgroundWork();

        assertThat(firstResult).isCompletedExceptionally();
        assertThat(secondResult).isCompletedWithValue(0);
        replicaSet.assertConvergence();
    }

    @Test
    void shouldKeepSegmentsInTheDataDirectoryWhileTheArchiveIsFull() {
        List<String> names = backup.listFiles(".*zst");
        SimulatedDisk archive = backup.getDisk().mountSubdirectory(SegmentArchiver.DIRECTORY_NAME);
        archive.setCapacityBytes(100);
        replicaSet.assertConvergence();
        assertThat(backup.listFiles(".*zst")).isEqualTo(names);

        archive.setCapacityBytes(Long.MAX_VALUE);

        replicaSet.assertConvergence();
        assertThat(archive.listFiles()).isEqualTo(names);
        assertThat(backup.listFiles(".*zst")).isEmpty();
    }

    @Test
    void shouldFallBackToTheOlderSnapshotAndThenToTheWholeJournal() {
        backup.crash();
        SimulatedDisk.Image image = backup.getDisk().createImage();
        List<String> snapshots = backup.listFiles("snapshot-.*");
        List<Long> restoredCounts = new ArrayList<>();
        for (int intactCount = 0; intactCount <= 2; intactCount++) {
            backup.getDisk().restoreImage(image);
            snapshots.subList(intactCount, 2).forEach(name -> backup.getDisk().flipBit(name, 30, 0));
            assertThat(backup.findDamagedSubjects()).hasSameElementsAs(snapshots.subList(intactCount, 2));
            backup.start();
            replicaSet.assertConvergence();
            restoredCounts.add(backup.getStateMachine().getRestoredInputCount());
            backup.crash();
        }

        assertThat(restoredCounts).startsWith(0L).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void shouldRejoinFromAnEmptyDiskBySnapshotAndBackfillTheHistory() {
        backup.crash();
        backup.getDisk().wipe();
        backup.start();
        replicaSet.saveInputs(50);

        replicaSet.assertConvergence();
        assertThat(backup.getStateMachine().getRestoredInputCount()).isPositive();
    }

    @Test
    void shouldRejoinFromTheJournalWhenThePrimarysSnapshotsAreDamaged() {
        TestReplica primary = replicaSet.waitForPrimary();
        primary.listFiles("snapshot-.*").forEach(name -> primary.getDisk().flipBit(name, 30, 0));
        backup.crash();
        backup.getDisk().wipe();
        backup.start();

        replicaSet.assertConvergence();
        assertThat(backup.getStateMachine().getRestoredInputCount()).isZero();
    }

    @Test
    void shouldRepairEachReplicaFromTheOthersWhenAllAreDamagedInDifferentSegments() {
        for (TestReplica replica : replicas) {
            replica.crash();
            replica.getDisk().flipBit(replica.listFiles("journal-.*zst").get(2 * replicas.indexOf(replica)), 700, 0);
        }
        replicas.forEach(TestReplica::start);

        replicaSet.assertConvergence();
    }

    @Test
    void shouldDiscardOutputThatDerivesFromEntriesWhichEveryJournalHasLost() {
        replicas.forEach(TestReplica::crash);
        replicas.forEach(replica -> replica.listFiles("(?!output).*").forEach(replica.getDisk()::delete));
        replicas.forEach(replica -> replica.getRecordDisk().wipe());
        replicaSet.clearSavedInputs();
        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        backup.crash();
        replicaSet.saveInputs(200);
        backup.start();

        replicaSet.assertConvergence();
    }

    private SimulatedDisk mountArchive() {
        SimulatedDisk archive = backup.getDisk().mountSubdirectory(SegmentArchiver.DIRECTORY_NAME);
        replicaSet.waitUntil(() -> backup.listFiles(".*zst").isEmpty());
        return archive;
    }
}
