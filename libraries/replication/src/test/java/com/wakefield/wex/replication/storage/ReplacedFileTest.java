package com.wakefield.wex.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file of a running replica is deleted, although its name may exist again. */
class ReplacedFileTest {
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
    @ValueSource(strings = {"journal-.*log", "output-.*log", "epoch", "synced-end", "saved-end"})
    void shouldRebuildWhenACurrentFileIsReplacedByACopy(String fileNameRegex) {
        replaceWithCopy(backup.listFiles(fileNameRegex).get(0));

        assertBackupRebuilds();
    }

    @ParameterizedTest
    @ValueSource(strings = {"journal-.*log", "output-.*log"})
    void shouldRebuildWhenTheReplacedSegmentFillsBeforeTheNextCheck(String fileNameRegex) {
        replaceWithCopy(backup.listFiles(fileNameRegex).get(0));
        replicaSet.saveInputs(40);

        assertBackupRebuilds();
    }

    @Test
    void shouldRebuildWhenTheCurrentOutputSegmentIsDeleted() {
        disk.delete(backup.listFiles("output-.*log").get(0));

        assertBackupRebuilds();
    }

    @Test
    void shouldNotReportAMissingSegmentAsSynced() {
        long endPosition = backup.getReplica().getEndPosition();
        disk.delete(backup.listFiles("journal-.*log").get(0));

        try (SegmentFiles files = new SegmentFiles(disk, LogKind.JOURNAL, TestReplicaSet.LOG_SIZES)) {
            assertThatThrownBy(() -> files.sync(endPosition - 1, endPosition)).isInstanceOf(DataDeletedException.class);
        }
    }

    private void assertBackupRebuilds() {
        replicaSet.getSimulation().runFor(Duration.ofMillis(1_100));
        assertThat(backup.getFailure()).isInstanceOf(DataDeletedException.class);
        backup.start();
        replicaSet.saveInputs(3);
        replicaSet.assertConvergence();
    }

    private void replaceWithCopy(String name) {
        try (DiskFile source = disk.open(name);
                DiskFile copy = disk.open("copy")) {
            ByteBuffer bytes = ByteBuffer.allocate((int) source.getSize());
            source.read(bytes, 0);
            copy.write(bytes.flip(), 0);
        }
        disk.rename("copy", name);
    }
}
