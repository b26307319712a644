package com.wakefield.wex.replication.storage;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.TestStateMachine;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.log.JournalSyncer;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.disk.ChecksummedFiles;
import java.time.Duration;
import org.agrona.collections.LongHashSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void shouldLoseNothingInSyncModeWhenAllThreeLosePowerRightAfterAnAcknowledgement(long seed) {
        try (TestReplicaSet replicaSet = new TestReplicaSet(seed, true, TestReplicaSet.SNAPSHOT_INTERVAL_BYTES)) {
            for (int inputCount = 10; inputCount < 20; inputCount++) {
                replicaSet.saveInputs(inputCount);
                replicaSet.getReplicas().forEach(TestReplica::losePower);
                replicaSet.getReplicas().forEach(TestReplica::start);
            }

            replicaSet.assertConvergence();
        }
    }

    @Test
    void shouldStopThePrimaryWhenItsDiskIsFullAndLoseNothing() {
        try (TestReplicaSet replicaSet = new TestReplicaSet(TestReplicaSet.NO_SNAPSHOTS)) {
            TestReplica primary = replicaSet.waitForPrimary();
            replicaSet.saveInputs(20);
            replicaSet.finishBackgroundWork();
            primary.getDisk().setCapacityBytes(primary.getDisk().getUsedBytes());
            replicaSet.saveInputs(1);

            assertThat(replicaSet.waitForFailure(primary)).hasMessageContaining(SimulatedDisk.DISK_FULL_MESSAGE);
            replicaSet.saveInputs(20);
            primary.getDisk().setCapacityBytes(Long.MAX_VALUE);
            primary.start();
            replicaSet.assertConvergence();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldStopABackupWhoseSyncsStallAndLoseNothing(boolean syncBeforeAck) {
        try (TestReplicaSet replicaSet = new TestReplicaSet(1, syncBeforeAck, TestReplicaSet.NO_SNAPSHOTS)) {
            TestReplica backup = replicaSet.getBackups().get(0);
            backup.getDisk().setSyncLatencyNs(SECONDS.toNanos(30));
            replicaSet.saveInputs(100);

            assertThat(replicaSet.waitForFailure(backup)).hasMessageContaining("is too slow");
            backup.getDisk().setSyncLatencyNs(0);
            backup.start();
            replicaSet.assertConvergence();
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1"})
    void shouldElectAPrimaryAlthoughSyncingAVoteExceedsThePeerTimeout(int candidateSyncSeconds, int voterSyncSeconds) {
        try (TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.NO_SNAPSHOTS)) {
            replicaSet.saveInputs(5);
            TestReplica oldPrimary = replicaSet.waitForPrimary();
            replicaSet.finishBackgroundWork();
            replicaSet.getBackups().get(0).getDisk().setSyncLatencyNs(SECONDS.toNanos(candidateSyncSeconds));
            replicaSet.getBackups().get(1).getDisk().setSyncLatencyNs(SECONDS.toNanos(voterSyncSeconds));

            oldPrimary.crash();
            replicaSet.saveInputs(1);

            assertThat(replicaSet.waitForPrimary().getStateMachine().getInputCount())
                    .isEqualTo(6);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void shouldNotCountEntriesThatAFailedSyncLeftInThePageCache(long seed) {
        try (TestReplicaSet replicaSet = new TestReplicaSet(seed, true, TestReplicaSet.NO_SNAPSHOTS)) {
            TestReplica backup = replicaSet.getBackups().get(0);
            replicaSet.saveInputs(5);
            replicaSet.finishBackgroundWork();
            backup.getDisk().setFailingSyncs(name -> name.startsWith("journal-"));
            replicaSet.saveInputs(1);
            assertThat(replicaSet.waitForFailure(backup)).hasMessageContaining(SimulatedDisk.IO_ERROR_MESSAGE);

            backup.getDisk().setFailingSyncs(name -> false);
            backup.start();
            replicaSet.waitUntil(backup::isServing);
            backup.losePower();

            assertThat(backup.readInputIds(LogKind.JOURNAL)).hasSize(6);
        }
    }

    @Test
    void shouldStopWhenASnapshotGetsTheSyncErrorOfTheCurrentSegment() {
        try (TestReplicaSet replicaSet = new TestReplicaSet(1, true, 1_000)) {
            TestReplica backup = replicaSet.getBackups().get(0);
            Replica<?> replica = backup.getReplica();
            LongHashSet syncedPositions = new LongHashSet();
            // The journal's thread syncs each end position once, so only a snapshot's sync fails.
            backup.getDisk()
                    .setFailingSyncs(name -> name.equals("journal-0000000000000000.log")
                            && !syncedPositions.add(replica.getEndPosition()));

            for (int count = 0; count < 5; count++) {
                replicaSet.saveInputs(1);
                replicaSet.finishBackgroundWork();
            }

            assertThat(backup.getFailure()).hasMessageContaining("another thread's sync of journal-");
            backup.getDisk().setFailingSyncs(name -> false);
            backup.start();
            replicaSet.assertConvergence();
        }
    }

    @Test
    void shouldKnowAfterAPowerLossHowFarTheJournalWasSynced() {
        try (TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.NO_SNAPSHOTS)) {
            replicaSet.saveInputs(5);
            TestReplica primary = replicaSet.waitForPrimary();
            replicaSet.getSimulation().runFor(Duration.ofSeconds(1));

            assertThat(JournalSyncer.readSyncedEnd(primary.getDisk().createDurableView())
                            .position())
                    .isEqualTo(primary.getReplica().getEndPosition());
        }
    }

    @Test
    void shouldRefuseASnapshotOfAnUnknownVersion() {
        SimulatedDisk disk = new Simulation(1).getHost("host").getDisk("data");
        ChecksummedFiles.write(disk, SnapshotStore.getFileName(0), output -> output.writeInt(99));

        assertThatThrownBy(new SnapshotStore<>(disk, null, TestStateMachine::new)::loadNewest)
                .hasMessageContaining("has format version 99");
    }
}
