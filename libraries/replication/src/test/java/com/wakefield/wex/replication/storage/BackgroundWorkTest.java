package com.wakefield.wex.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures of the work that all three replicas do at about the same time, and files that vanish under a replica. */
class BackgroundWorkTest {
    private static final String FIRST_SEGMENT = "journal-0000000000000000.log.zst";

    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.SNAPSHOT_INTERVAL_BYTES);

    private final List<TestReplica> replicas = replicaSet.getReplicas();
    private final TestReplica backup = replicaSet.getBackups().get(0);

    @ParameterizedTest
    @CsvSource({"snapshot, new-snapshot", "compression, compressing", "preallocation, spare-segment"})
    void shouldKeepSavingAndRaiseAnAlertWhenATaskFailsOnEveryReplica(String task, String fileNamePrefix) {
        replicas.forEach(replica -> replica.getDisk().setFailingSyncs(name -> name.startsWith(fileNamePrefix)));

        replicaSet.saveInputs(200);
        replicaSet.finishBackgroundWork();

        assertThat(replicas).allMatch(TestReplica::isServing).allMatch(replica -> getFailureCount(replica, task) > 0);
        replicas.forEach(replica -> replica.getDisk().setFailingSyncs(name -> false));
        replicaSet.assertConvergence();
        assertThat(backup.listFiles("snapshot-.*|" + FIRST_SEGMENT)).hasSizeGreaterThan(1);
    }

    @Test
    void shouldKeepSavingAndCompressingWhileNoArchiveCanBeRead() {
        replicas.forEach(BackgroundWorkTest::mountArchive);
        saveHistory();
        replicas.forEach(replica -> mountArchive(replica).setFailingReads(name -> true));

        saveHistory();

        assertThat(replicas)
                .allMatch(TestReplica::isServing)
                .allMatch(replica -> getFailureCount(replica, "archive") > 0);
        assertThat(backup.listFiles("journal-.*log")).hasSize(2);
        replicas.forEach(replica -> mountArchive(replica).setFailingReads(name -> false));
        replicaSet.assertConvergence();
        assertThat(backup.listFiles(".*zst")).isEmpty();
    }

    @Test
    void shouldKeepSavingAndCompressingWhileEveryArchiveHangs() {
        replicas.forEach(replica ->
                mountArchive(replica).setLatencyNs(Duration.ofHours(1).toNanos()));

        saveHistory();

        assertThat(backup.listFiles("journal-.*log")).hasSize(2);
        replicaSet.assertConvergence();
    }

    @Test
    void shouldNotReplaceAnArchivedFile() {
        saveHistory();
        SimulatedDisk archive = mountArchive(backup);
        try (DiskFile file = archive.open(FIRST_SEGMENT)) {
            file.write(ByteBuffer.allocate(7), 0);
        }

        replicaSet.assertConvergence();

        assertThat(backup.listFiles(FIRST_SEGMENT)).isEmpty();
        assertThat(archive.openReadOnly(FIRST_SEGMENT + ".superseded-1").map(DiskFile::getSize))
                .contains(7L);
    }

    @ParameterizedTest
    @ValueSource(strings = {".*", "journal-.*", "epoch"})
    void shouldStopCountingAsACopyWhenItsCurrentFilesAreDeleted(String fileNameRegex) {
        saveHistory();

        backup.listFiles(fileNameRegex).forEach(backup.getDisk()::delete);
        replicaSet.getSimulation().runFor(Duration.ofMillis(1_100));

        assertThat(backup.getFailure()).isInstanceOf(DataDeletedException.class);
        backup.start();
        replicaSet.assertConvergence();
    }

    @ParameterizedTest
    @ValueSource(strings = {FIRST_SEGMENT, "output-.*zst"})
    void shouldNotBeReadyUntilItHasFetchedDeletedOldSegments(String fileNameRegex) {
        saveHistory();

        backup.listFiles(fileNameRegex).forEach(backup.getDisk()::delete);

        replicaSet.getSimulation().runUntil(() -> !backup.getReplica().hasVerifiedHistory(), Duration.ofSeconds(6));
        replicaSet.assertConvergence();
    }

    @Test
    void shouldRebuildOnADiskWithLittleSpareSpaceWhenTheCompressionLags() {
        replicaSet.saveInputs(8_000);
        replicaSet.finishBackgroundWork();
        SimulatedDisk disk = backup.getDisk();
        disk.setCapacityBytes(disk.getUsedBytes() * 5 / 4);
        backup.crash();
        disk.wipe();
        disk.setFailingSyncs(name -> name.startsWith("compressing"));

        backup.start();
        replicaSet.finishBackgroundWork();

        assertThat(disk.getFreeBytes()).isGreaterThan(disk.getUsedBytes() / 3);
        assertThat(backup.isServing()).isTrue();
        disk.setFailingSyncs(name -> false);
        replicaSet.finishBackgroundWork();
        replicaSet.assertConvergence();
    }

    private void saveHistory() {
        replicaSet.saveInputs(200);
        replicaSet.finishBackgroundWork();
    }

    private static SimulatedDisk mountArchive(TestReplica replica) {
        return replica.getDisk().mountSubdirectory(SegmentArchiver.DIRECTORY_NAME);
    }

    private static double getFailureCount(TestReplica replica, String task) {
        return RecordedMetrics.recordMetrics(replica.getReplica()::collectMetrics)
                .get("background_failures task " + task);
    }
}
