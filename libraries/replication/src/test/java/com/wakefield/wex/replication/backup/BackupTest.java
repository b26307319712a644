package com.wakefield.wex.replication.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.recovery.StorageVerifier;
import com.wakefield.wex.testsupport.SimulatedHost;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.disk.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);

    private final TestReplicaSet set = new TestReplicaSet(1, true, TestReplicaSet.SNAPSHOT_INTERVAL_BYTES);
    private final Simulation simulation = set.getSimulation();
    private final SimulatedHost host = simulation.getHost("backup");
    private ReplicaSetBackup partition;
    private ReplicaSetBackup shard;
    private ClusterBackup backup;
    private RuntimeException failure;

    @AfterEach
    void closeSet() {
        set.close();
    }

    @Test
    void shouldCopyASnapshotAndEveryCommittedEntryDurablyAndStopTheShardsFirst() {
        set.saveInputs(200);
        set.finishBackgroundWork();
        long committedPosition = set.waitForPrimary().getReplica().getSavedPosition();
        setLatency(MILLISECONDS.toNanos(20));

        startBackup();
        tradeUntilBackupEnds();
        host.losePower();

        assertThat(shard.getCut().endPosition())
                .isGreaterThan(committedPosition)
                .isLessThan(partition.getCut().endPosition());
        assertThat(host.getDisk("partition").listFiles())
                .anyMatch(name -> name.startsWith("snapshot-"))
                .anyMatch(name -> name.matches("journal-.*zst"))
                .anyMatch(name -> name.matches("output-.*zst"));
        assertIntactCopy();
    }

    @Test
    void shouldCopyASetWithoutASnapshot() {
        set.saveInputs(3);

        startBackup();
        set.waitUntil(() -> backup != null && backup.isComplete());

        assertThat(partition.getCut().endPosition())
                .isEqualTo(set.waitForPrimary().getReplica().getEndPosition());
        assertIntactCopy();
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 110, 150, 190, 230, 300, 400})
    void shouldContinueFromAnotherReplicaWhenItsSourceCrashes(int crashDelayMs) {
        set.saveInputs(1000);
        setLatency(MILLISECONDS.toNanos(20));
        simulation.getNetwork().setSocketBufferBytes(16 * 1024);

        startBackup();
        simulation.runFor(Duration.ofMillis(crashDelayMs));
        assertThat(backup.isComplete()).isFalse();
        set.getReplicas().get(2 - crashDelayMs / 10 % 2).crash();
        tradeUntilBackupEnds();

        assertIntactCopy();
    }

    @Test
    void shouldNotDelayCommitsWhileItReadsNothing() {
        set.saveInputs(200);
        long startNs = simulation.getNowNs();
        set.saveInputs(1000);
        long undisturbedNs = simulation.getNowNs() - startNs;
        simulation.getNetwork().setSocketBufferBytes(16 * 1024);
        SimulatedProcess process = startBackup();
        set.waitUntil(() -> partition != null && partition.getCut().endPosition() > 0);

        process.pause();
        startNs = simulation.getNowNs();
        set.saveInputs(1000);
        assertThat(simulation.getNowNs() - startNs).isLessThan(undisturbedNs * 11 / 10);
        process.resume();
        tradeUntilBackupEnds();

        assertIntactCopy();
    }

    @Test
    void shouldFailByNameWhenOnlyOneReplicaIsReachable() {
        set.saveInputs(3);
        simulation.getNetwork().partition("backup", "a");
        simulation.getNetwork().partition("backup", "b");

        startBackup();
        set.waitUntil(() -> failure != null);

        assertThat(failure).hasMessage("no progress for 20 s: fewer than two replicas of test answer");
    }

    /** Copies the one set twice, so that the positions of the two copies show which has stopped first. */
    private SimulatedProcess startBackup() {
        SimulatedProcess process = host.startProcess();
        process.setFailureHandler(exception -> failure = exception);
        process.execute(() -> {
            partition = startCopy(process, "partition");
            shard = startCopy(process, "shard");
            backup = new ClusterBackup(List.of(partition), List.of(shard), STALL_TIMEOUT);
            process.getLoop().addAgent(backup);
        });
        return process;
    }

    private ReplicaSetBackup startCopy(SimulatedProcess process, String diskName) {
        return new ReplicaSetBackup(
                process.getLoop(),
                set.createFollowerOptions(),
                new DataIdentity(set.getDay(), TestReplicaSet.SET_NAME),
                host.getDisk(diskName),
                TestReplicaSet.LOG_SIZES);
    }

    private void setLatency(long latencyNs) {
        for (String replicaHost : List.of("a", "b", "c")) {
            simulation.getNetwork().getLink(replicaHost, "backup").setLatencyNs(latencyNs);
        }
    }

    private void tradeUntilBackupEnds() {
        while (failure == null && (backup == null || !backup.isComplete())) {
            set.saveInputs(1);
            simulation.runFor(Duration.ofMillis(2));
        }
        assertThat(failure).doesNotThrowAnyException();
    }

    private void assertIntactCopy() {
        set.finishBackgroundWork();
        Disk copy = host.getDisk("partition");
        assertThat(StorageVerifier.verifyDirectory(copy, TestReplicaSet.LOG_SIZES))
                .noneMatch(StorageVerifier.Finding::damaged);
        assertThat(readChecksums(copy, Long.MAX_VALUE))
                .isEqualTo(readChecksums(
                        set.waitForPrimary().getDisk(), partition.getCut().endPosition()));
    }

    private static List<Integer> readChecksums(Disk disk, long limitPosition) {
        List<Integer> checksums = new ArrayList<>();
        LogVerifier.verifyJournal(
                disk, TestReplicaSet.LOG_SIZES, limitPosition, entry -> checksums.add(entry.getChecksum()));
        return checksums;
    }
}
