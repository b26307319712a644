package com.wakefield.wex.replication.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.testsupport.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that sync before they acknowledge, on disks that stall. */
class SlowDiskTest {
    private static final long STALL_NS = SECONDS.toNanos(15);
    private static final long MAX_SAVE_DELAY_NS = MILLISECONDS.toNanos(5);
    private static final int RING_INPUT_COUNT = TestReplicaSet.LOG_SIZES.ringLength() / TestReplicaSet.INPUT_LENGTH;

    private static final int LOAD_INPUT_COUNT = 40_000;
    private static final int MAX_UNAPPLIED_LENGTH = 100_000;

    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.SNAPSHOT_INTERVAL_BYTES);

    private final Simulation simulation = replicaSet.getSimulation();
    private final TestReplica primary = replicaSet.waitForPrimary();
    private final TestReplica firstBackup = replicaSet.getBackups().get(0);
    private final TestReplica secondBackup = replicaSet.getBackups().get(1);
    private final long firstEpoch = primary.getReplica().getEpoch();

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1, false", "1, true"})
    void shouldSaveAndApplyWithoutDelayWhileAnyOneDiskStalls(int replicaIndex, boolean blocksWrites) {
        TestReplica stalled = replicaIndex == 0 ? primary : firstBackup;
        if (blocksWrites) {
            stalled.getDisk().setLatencyNs(STALL_NS);
        } else {
            stalled.getDisk().setSyncLatencyNs(STALL_NS);
        }

        for (int count = 0; count < 100; count++) {
            long startNs = simulation.getNowNs();
            replicaSet.saveInputs(1);
            long endPosition = primary.getReplica().getEndPosition();
            replicaSet.waitUntil(() -> replicaSet.getReplicas().stream()
                    .allMatch(replica -> replica.getReplica().getAppliedPosition() == endPosition));
            assertThat(simulation.getNowNs() - startNs).isLessThan(MAX_SAVE_DELAY_NS);
        }

        assertThat(primary.getReplica().getEpoch()).isEqualTo(firstEpoch);
        endStall(stalled);
    }

    @Test
    void shouldSaveNothingWhileTwoDisksStall() {
        primary.getDisk().setSyncLatencyNs(STALL_NS);
        firstBackup.getDisk().setSyncLatencyNs(STALL_NS);
        long startPosition = primary.getReplica().getEndPosition();

        replicaSet.appendInput(primary.getReplica());
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(replicaSet.getReplicas())
                .allMatch(replica -> replica.getReplica().getSavedPosition() <= startPosition);
    }

    @Test
    void shouldStepDownWithoutAWriteWhenTheBacklogIsFull() {
        primary.getDisk().setLatencyNs(STALL_NS);
        long startNs = simulation.getNowNs();

        while (primary.isPrimary() && simulation.getNowNs() - startNs < MILLISECONDS.toNanos(200)) {
            replicaSet.appendInput(primary.getReplica());
            simulation.runFor(Duration.ofNanos(100_000));
        }
        TestReplica successor = replicaSet.waitForPrimary();

        assertThat(simulation.getNowNs() - startNs).isLessThan(MILLISECONDS.toNanos(200));
        assertThat(successor).isNotSameAs(primary);
        assertThat(successor.getReplica().getEpoch()).isEqualTo(firstEpoch + 1);
        assertThat(primary.getFailure()).isNull();
    }

    @Test
    void shouldHandOverWhenOnlyThePrimarysDiskIsSlowerThanTheLoad() {
        int inputCount = sendInputsToSlowDisks(List.of(primary));

        assertThat(inputCount).isGreaterThan(LOAD_INPUT_COUNT * 9 / 10);
        assertThat(replicaSet.waitForPrimary()).isNotSameAs(primary);
    }

    @Test
    void shouldKeepThePrimaryWhenEveryDiskIsSlowerThanTheLoad() {
        int inputCount = sendInputsToSlowDisks(replicaSet.getReplicas());

        assertThat(inputCount).isLessThan(LOAD_INPUT_COUNT * 3 / 4);
        assertThat(primary.isPrimary()).isTrue();
        assertThat(primary.getReplica().getEpoch()).isEqualTo(firstEpoch);
    }

    @Test
    void shouldKeepThePartOfABurstThatFitsTheBacklog() {
        primary.getProcess().execute(() -> {
            while (primary.isPrimary()) {
                replicaSet.appendInput(primary.getReplica());
            }
        });
        replicaSet.waitUntil(() -> !primary.isPrimary());

        assertThat(replicaSet.waitForPrimary().getStateMachine().getInputCount())
                .isGreaterThan(RING_INPUT_COUNT / 2);
    }

    @Test
    void shouldLetABackupWhoseBacklogWasFullCatchUp() {
        firstBackup.getDisk().setLatencyNs(STALL_NS);

        replicaSet.saveInputs(2 * RING_INPUT_COUNT);

        assertThat(firstBackup.getReplica().getEndPosition())
                .isLessThan(primary.getReplica().getEndPosition());
        endStall(firstBackup);
    }

    @ParameterizedTest
    @CsvSource({"60, 60", "0, 60", "60, 0", "0, 1000", "1000, 0", "1000, 1000"})
    void shouldNeedOneElectionHoweverSlowlyTheVotesAreSynced(int firstSyncMs, int secondSyncMs) {
        replicaSet.saveInputs(5);
        replicaSet.finishBackgroundWork();
        firstBackup.getDisk().setSyncLatencyNs(MILLISECONDS.toNanos(firstSyncMs));
        secondBackup.getDisk().setSyncLatencyNs(MILLISECONDS.toNanos(secondSyncMs));
        long startNs = simulation.getNowNs();

        primary.crash();

        assertThat(replicaSet.waitForPrimary().getReplica().getEpoch()).isEqualTo(firstEpoch + 1);
        // One sync stores the votes, and one the epoch's first entry.
        assertThat(simulation.getNowNs() - startNs)
                .isLessThan(MILLISECONDS.toNanos(2L * Math.max(firstSyncMs, secondSyncMs) + 20));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldElectNobodyBeforeBothVotesAreSynced(int backupIndex) {
        replicaSet.finishBackgroundWork();
        replicaSet.getBackups().get(backupIndex).getDisk().setSyncLatencyNs(STALL_NS);

        primary.crash();
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(firstBackup.getReplica().getRole())
                .isEqualTo(secondBackup.getReplica().getRole())
                .isEqualTo(ReplicaRole.BACKUP);
    }

    @Test
    void shouldHandOverInOneEpochWhenEverySyncOutlastsTheVoteTimeout() {
        replicaSet.finishBackgroundWork();
        replicaSet.getReplicas().forEach(replica -> replica.getDisk().setSyncLatencyNs(MILLISECONDS.toNanos(150)));

        primary.getProcess().execute(primary.getReplica()::startHandover);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(replicaSet.waitForPrimary()).isNotSameAs(primary);
        assertThat(primary.getReplica().getEpoch()).isEqualTo(firstEpoch + 1);
    }

    @Test
    void shouldKeepThePrimaryWhenABackupRestartsAfterAFailedHandover() {
        replicaSet.finishBackgroundWork();
        primary.getDisk().stallSyncs(SECONDS.toNanos(4));
        primary.getProcess().execute(primary.getReplica()::startHandover);
        replicaSet.finishBackgroundWork();

        firstBackup.crash();
        firstBackup.start();

        replicaSet.assertConvergence();
        assertThat(primary.isPrimary()).isTrue();
        assertThat(primary.getReplica().getEpoch()).isEqualTo(firstEpoch);
    }

    /** Offers 10 MB/s, and returns the number of inputs that a primary with a bounded backlog has admitted. */
    private int sendInputsToSlowDisks(List<TestReplica> slowReplicas) {
        replicaSet.finishBackgroundWork();
        slowReplicas.forEach(replica -> replica.getDisk().setLatencyNs(MILLISECONDS.toNanos(2)));
        int inputCount = 0;
        for (int count = 0; count < LOAD_INPUT_COUNT; count++) {
            for (TestReplica replica : replicaSet.getReplicas()) {
                Replica<?> current = replica.getReplica();
                if (replica.isPrimary()
                        && !current.isDiskBacklogHalfFull()
                        && current.getEndPosition() - current.getAppliedPosition() < MAX_UNAPPLIED_LENGTH) {
                    replicaSet.appendInput(current);
                    inputCount++;
                }
            }
            simulation.runFor(Duration.ofNanos(50_000));
        }
        return inputCount;
    }

    private void endStall(TestReplica replica) {
        replica.getDisk().setLatencyNs(0);
        replica.getDisk().setSyncLatencyNs(0);
        simulation.runFor(Duration.ofNanos(4 * STALL_NS));
        replicaSet.assertConvergence();
    }
}
