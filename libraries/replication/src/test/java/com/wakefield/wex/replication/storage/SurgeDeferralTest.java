package com.wakefield.wex.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.segment.LogSizes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A surge whose output exceeds what the replicas keep in memory. */
class SurgeDeferralTest {
    private static final long DEFERRED_LENGTH = 6 << 20;
    private static final long SNAPSHOT_INTERVAL_BYTES = 1 << 20;
    private static final LogSizes SIZES = new LogSizes(4 << 20, 1 << 20, 1 << 20, 2 << 20, DEFERRED_LENGTH);
    private static final int INPUTS_PER_MS = 30;

    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, false, SNAPSHOT_INTERVAL_BYTES, SIZES);

    @BeforeEach
    void fillTheBacklogs() {
        replicaSet.saveInputsAtRate(INPUTS_PER_MS, 1_000);
        assertThat(replicaSet.getReplicas()).allMatch(replica -> getBacklog(replica) > DEFERRED_LENGTH / 2);
    }

    @Test
    void shouldTakeEachSnapshotWhenItsOutputHasBeenWritten() {
        TestReplica first = replicaSet.getReplicas().get(0);
        for (int round = 0; round < 10; round++) {
            replicaSet.saveInputsAtRate(INPUTS_PER_MS, 50);

            assertThat(first.getReplica().getEndPosition() - first.getReplica().getSnapshotPosition())
                    .isBetween(DEFERRED_LENGTH / 2, DEFERRED_LENGTH + 3 * SNAPSHOT_INTERVAL_BYTES);
        }
    }

    @Test
    void shouldDeriveTheDeferredOutputAgainAfterAllReplicasCrash() {
        replicaSet.restartAll();

        replicaSet.assertConvergence();
    }

    @Test
    void shouldRefillAnEmptiedReplicaInTheSurge() {
        TestReplica backup = replicaSet.getBackups().get(0);
        backup.crash();
        backup.getDisk().wipe();
        backup.start();

        replicaSet.saveInputsAtRate(INPUTS_PER_MS, 500);

        replicaSet.assertConvergence();
    }

    private static long getBacklog(TestReplica replica) {
        OutputLog log = replica.getReplica().getOutputLog();
        return log.getEndPosition() - log.getWrittenPosition();
    }
}
