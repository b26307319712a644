package com.wakefield.wex.replication.recovery;

import static com.wakefield.wex.replication.TestReplicaSet.LOG_SIZES;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.repair.StoredLogs;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's recovery continues from a snapshot and the compressed segments before it. */
class RecoveryFromSnapshotTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(TestReplicaSet.SNAPSHOT_INTERVAL_BYTES);

    private final TestReplica source = replicaSet.getReplicas().get(0);
    private final SimulatedDisk copy = replicaSet.getSimulation().getHost("a").getDisk("copy");
    private long firstEpochEnd;
    private long endPosition;

    @BeforeEach
    void saveHistory() {
        replicaSet.saveInputs(100);
        replicaSet.finishBackgroundWork();
        firstEpochEnd = source.getReplica().getEndPosition();
        replicaSet.restartAll();
        replicaSet.saveInputs(200);
        replicaSet.finishBackgroundWork();
        endPosition = source.getReplica().getEndPosition();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldResumeAllReplicasFromTheSnapshotAndTheCompressedSegments(boolean archived) {
        if (archived) {
            source.getDisk().mountSubdirectory(SegmentArchiver.DIRECTORY_NAME);
            replicaSet.finishBackgroundWork();
            assertThat(source.listFiles(".*zst")).isEmpty();
        }

        copySource(endPosition);

        assertThat(copy.listFiles()).anyMatch(name -> name.startsWith("snapshot-"));
        assertThat(copy.listFiles()).filteredOn(name -> name.endsWith(".zst")).hasSizeGreaterThan(25);
        DataDirectory.startOperatorHistory(copy, LOG_SIZES, 1, 1, new UnsafeBuffer(new byte[0]));
        for (TestReplica replica : replicaSet.getReplicas()) {
            replica.getDisk().wipe();
            DataDirectory.requireRecovery(replica.getDisk(), 1);
        }
        source.getDisk().restoreImage(copy.createImage());
        replicaSet.getReplicas().forEach(TestReplica::start);
        replicaSet.assertConvergence();
    }

    @Test
    void shouldUseNoSnapshotAfterTheKeptPosition() {
        copySource(firstEpochEnd);

        assertThat(copy.listFiles()).noneMatch(name -> name.startsWith("snapshot-") || name.startsWith("output-"));
        assertThat(JournalSummary.read(copy, LOG_SIZES).getIntactPosition()).isEqualTo(firstEpochEnd);
    }

    @Test
    void shouldFindTheSameSavedPositionsOfEarlierEpochsAsAReadFromTheStart() {
        source.crash();
        JournalSummary fromSnapshot = JournalSummary.read(source.getDisk(), LOG_SIZES);
        source.listFiles("snapshot-.*").forEach(source.getDisk()::delete);

        JournalSummary fromStart = JournalSummary.read(source.getDisk(), LOG_SIZES);

        assertThat(fromSnapshot.savedPositions())
                .containsAll(fromStart.savedPositions())
                .contains(firstEpochEnd);
        assertThat(fromSnapshot.getIntactPosition()).isEqualTo(endPosition);
        assertThat(fromSnapshot.lastInputNs()).isEqualTo(fromStart.lastInputNs());
    }

    @Test
    void shouldNotCountTheSnapshotOfAReplicaThatLacksAnOlderSegment() {
        source.crash();
        List<String> names = source.listFiles("journal-.*zst");

        source.getDisk().delete(names.get(3));

        assertThat(JournalSummary.read(source.getDisk(), LOG_SIZES).getIntactPosition())
                .isLessThanOrEqualTo(3L * LOG_SIZES.segmentLength());
    }

    private void copySource(long keptPosition) {
        replicaSet.getReplicas().forEach(TestReplica::crash);
        DataDirectory.assignIdentity(copy, IdentityFile.read(source.getDisk()).orElseThrow(), LOG_SIZES);
        StoredLogs.copyPrefix(source.getDisk(), copy, LOG_SIZES, keptPosition);
    }
}
