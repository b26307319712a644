package com.wakefield.wex.replication.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.TestStateMachine;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.log.DerivedOutput;
import com.wakefield.wex.replication.log.LogCursor;
import com.wakefield.wex.replication.search.StoredState;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries that a former primary has truncated return to its files, with valid checksums. */
class StaleEntryTest {
    private static final String FIRST_SEGMENT = "journal-0000000000000000.log";

    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.SNAPSHOT_INTERVAL_BYTES);

    private final TestReplica stale = replicaSet.waitForPrimary();
    private final SimulatedDisk disk = stale.getDisk();
    private SimulatedDisk.Image oldImage;

    @BeforeEach
    void truncateEntries() {
        replicaSet.saveInputs(2);
        oldImage = replicaSet.failOverWithUnsavedInputs(2);
        stale.start();
        replicaSet.saveInputs(10);
        replicaSet.assertConvergence();
        assertThat(stale.listFiles("removed-.*")).hasSize(1);
    }

    @Test
    void shouldRepairAnOldCopyThatIsLaidOverTheDirectory() {
        saveSnapshot();
        stale.crash();
        disk.overlayImage(oldImage);

        stale.start();

        assertServesOnlySavedEntries();
        replicaSet.assertConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRepairALostWriteAtAStart(boolean precedesSnapshot) {
        disk.setFailingSyncs(name -> name.startsWith("compressing"));
        if (precedesSnapshot) {
            saveSnapshot();
        }
        stale.crash();
        revertFirstPage();
        disk.setFailingSyncs(name -> false);

        stale.start();

        assertServesOnlySavedEntries();
        replicaSet.assertConvergence();
    }

    @Test
    void shouldNeitherCompressNorSnapshotALostWriteOfARunningReplica() {
        revertFirstPage();

        saveSnapshot();

        replicaSet.assertConvergence();
        assertThat(stale.listFiles(FIRST_SEGMENT + ".*")).containsExactly(FIRST_SEGMENT + ".zst");
    }

    @Test
    void shouldNotPassALostWriteOnToAnEmptiedPeer() {
        List<TestReplica> peers =
                replicaSet.getReplicas().stream().filter(peer -> peer != stale).toList();
        replicaSet
                .getReplicas()
                .forEach(replica -> replica.getDisk().setFailingSyncs(name -> name.startsWith("compressing")));
        saveSnapshot();
        revertFirstPage();

        for (TestReplica peer : peers) {
            peer.crash();
            peer.getDisk().wipe();
            peer.start();
            replicaSet.waitUntil(() -> peer.isServing() && peer.getReplica().isReady());
        }

        replicaSet.getReplicas().forEach(replica -> replica.getDisk().setFailingSyncs(name -> false));
        replicaSet.assertConvergence();
    }

    @Test
    void shouldRepairEntriesOfAnotherHistoryWithTheSameEpoch() {
        overlayAnotherHistory();

        stale.start();

        assertServesOnlySavedEntries();
        replicaSet.waitUntil(stale.getReplica()::hasVerifiedHistory);
        assertThat(stale.findDamagedSubjects()).doesNotContain("journal");
    }

    @Test
    void shouldRepairAndNeverReadTheOutputOfAnotherHistory() {
        overlayAnotherHistory();
        List<Long> savedInputIds = replicaSet.getReplicas().get(getPeerIndex()).readInputIds(LogKind.OUTPUT);
        assertThat(stale.readInputIds(LogKind.OUTPUT)).anyMatch(inputId -> !savedInputIds.contains(inputId));
        assertThat(stale.findDamagedSubjects()).contains("output log");

        stale.start();

        replicaSet.waitUntil(() -> stale.getReplica() != null);
        try (SegmentFiles files = stale.getReplica().getOutputLog().openFiles()) {
            assertThat(TestReplica.readInputIds(files)).isSubsetOf(savedInputIds);
        }
        replicaSet.waitUntil(stale.getReplica()::hasVerifiedHistory);
        replicaSet.assertConvergence();
    }

    @Test
    void shouldDeriveAgainTheOutputOfAnotherHistoryAfterTheSnapshot() {
        SimulatedDisk.Image foreignImage =
                replicaSet.runOnCopy(replicaSet.createImages(), () -> restartAndSaveInputs(3));
        restartAndSaveInputs(3);
        stale.crash();
        assertThat(stale.listFiles("snapshot-.*")).isEmpty();
        List<Long> savedInputIds = stale.readInputIds(LogKind.JOURNAL);
        disk.revertPage("output-0000000000000000.log", 2 * DiskFile.PAGE_LENGTH, foreignImage);
        assertThat(stale.readInputIds(LogKind.OUTPUT)).isNotEqualTo(savedInputIds);

        try (DerivedOutput output = StoredState.loadState(disk, TestReplicaSet.LOG_SIZES, new TestStateMachine());
                SegmentFiles files = output.openFiles()) {
            assertThat(TestReplica.readInputIds(files)).isEqualTo(savedInputIds);
        }
    }

    private void overlayAnotherHistory() {
        List<SimulatedDisk.Image> images = replicaSet.createImages();
        SimulatedDisk.Image foreignImage = replicaSet.runOnCopy(images, () -> restartAndSaveInputs(60));
        restartAndSaveInputs(60);
        saveSnapshot();
        stale.crash();
        disk.overlayImage(foreignImage);
    }

    private int getPeerIndex() {
        return stale == replicaSet.getReplicas().get(0) ? 1 : 0;
    }

    private void restartAndSaveInputs(int inputCount) {
        replicaSet.restartAll();
        replicaSet.saveInputs(inputCount);
        replicaSet.finishBackgroundWork();
    }

    private void saveSnapshot() {
        replicaSet.saveInputs(200);
        replicaSet.finishBackgroundWork();
        assertThat(stale.listFiles("snapshot-.*")).isNotEmpty();
    }

    private void revertFirstPage() {
        disk.revertPage(FIRST_SEGMENT, DiskFile.PAGE_LENGTH, oldImage);
    }

    private void assertServesOnlySavedEntries() {
        replicaSet.waitUntil(stale::isServing);
        assertThat(readChecksums(stale))
                .isEqualTo(readChecksums(replicaSet.getReplicas().get(getPeerIndex())));
    }

    private List<Integer> readChecksums(TestReplica source) {
        Replica<?> replica = source.getReplica();
        long endPosition = replicaSet.waitForPrimary().getReplica().getSavedPosition();
        replicaSet.waitUntil(() -> replica.getSavedPosition() >= endPosition);
        List<Integer> checksums = new ArrayList<>();
        LogRecord entry = new LogRecord();
        LogCursor cursor = replica.createJournalCursor(0, (buffer, firstOffset, length) -> {
            for (int offset = firstOffset; offset < firstOffset + length; offset += entry.getLength()) {
                checksums.add(entry.wrap(buffer, offset).getChecksum());
            }
        });
        source.getProcess().getLoop().addAgent(nowNs -> cursor.poll(endPosition));
        replicaSet.waitUntil(() -> cursor.getPosition() == endPosition);
        return checksums;
    }
}
