package com.wakefield.wex.replication.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.log.LogCursor;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replica is ready only while it can read the whole day. */
class FullCopyTest {
    private static final String FIRST_SEGMENT = "journal-0000000000000000.log.zst";

    private enum ArchiveFault {
        BROKEN_LINK,
        READ_ERRORS,
        BLOCKED_READS
    }

    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.SNAPSHOT_INTERVAL_BYTES);

    private final TestReplica primary = replicaSet.waitForPrimary();
    private final TestReplica backup = replicaSet.getBackups().get(0);
    private final TestReplica otherBackup = replicaSet.getBackups().get(1);

    @BeforeEach
    void saveHistory() {
        replicaSet.saveInputs(400);
        replicaSet.finishBackgroundWork();
    }

    @ParameterizedTest
    @EnumSource
    void shouldServeButNotBeReadyWhileItsArchiveIsUnavailable(ArchiveFault fault) {
        backup.getDisk().mountSubdirectory(SegmentArchiver.DIRECTORY_NAME);
        replicaSet.waitUntil(() -> backup.listFiles(".*zst").isEmpty());

        setArchiveFault(fault, true);
        replicaSet.getSimulation().runFor(Duration.ofSeconds(11));

        assertThat(backup.isServing()).isTrue();
        assertThat(backup.getReplica().hasHistory()).isFalse();
        assertThat(isReady(backup)).isFalse();
        setArchiveFault(fault, false);
        replicaSet.waitUntil(() -> isReady(backup));
        replicaSet.assertConvergence();
    }

    @Test
    void shouldLoseNothingIfReadyReplicasAreEmptiedInTurnBesideUndetectedDamage() {
        otherBackup.getDisk().flipBit(FIRST_SEGMENT, 700, 0);
        replicaSet.getReplicas().forEach(replica -> replica.getDisk().setReadLatencyNs(5_000_000));

        for (TestReplica replica : List.of(backup, primary)) {
            replica.crash();
            replica.getDisk().wipe();
            replica.start();
            replicaSet.waitUntil(() -> replicaSet.getReplicas().stream().allMatch(FullCopyTest::isReady));
        }

        replicaSet.finishBackgroundWork();
        assertThat(List.of(backup, primary))
                .allMatch(replica -> replica.findDamagedSubjects().isEmpty());
    }

    @Test
    void shouldKeepCompressingButNotBeReadyWhileNoPeerCanRepairReportedDamage() {
        replicaSet.getReplicas().forEach(replica -> replica.getDisk().flipBit(FIRST_SEGMENT, 700, 0));
        Replica<?> replica = backup.getReplica();
        LogCursor cursor = replica.createJournalCursor(0, (buffer, offset, length) -> {});
        backup.getProcess().getLoop().addAgent(nowNs -> cursor.poll(replica.getSavedPosition()));

        replicaSet.saveInputs(200);
        replicaSet.finishBackgroundWork();

        assertThat(replicaSet.getReplicas()).allMatch(TestReplica::isServing).noneMatch(FullCopyTest::isReady);
        assertThat(backup.listFiles("journal-.*log")).hasSize(2);
        primary.getDisk().flipBit(FIRST_SEGMENT, 700, 0);
        replicaSet.assertConvergence();
    }

    private void setArchiveFault(ArchiveFault fault, boolean enabled) {
        SimulatedDisk archive = backup.getDisk().mountSubdirectory(SegmentArchiver.DIRECTORY_NAME);
        switch (fault) {
            case BROKEN_LINK -> backup.getDisk().setLinkBroken(SegmentArchiver.DIRECTORY_NAME, enabled);
            case READ_ERRORS -> archive.setFailingReads(name -> enabled);
            case BLOCKED_READS ->
                archive.setReadLatencyNs(enabled ? Duration.ofSeconds(20).toNanos() : 0);
        }
    }

    private static boolean isReady(TestReplica replica) {
        return replica.isServing() && replica.getReplica().isReady();
    }
}
