package com.wakefield.wex.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class InterruptedTruncationTest {
    @Test
    void shouldLeaveNoDamageAfterACrashAtAnySystemCall() {
        boolean hasFollowed = false;
        for (int callCount = 1; !hasFollowed; callCount++) {
            try (TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.NO_SNAPSHOTS)) {
                TestReplica oldPrimary = replacePrimaryThatHasAnUnsavedEntry(replicaSet);

                replicaSet.getSimulation().getNetwork().heal();
                oldPrimary.getProcess().crashAtSystemCall(callCount);
                replicaSet.waitUntil(() -> !oldPrimary.getProcess().isAlive());

                assertThat(oldPrimary.findDamagedSubjects())
                        .as("after a crash at call %d", callCount)
                        .isEmpty();
                hasFollowed = oldPrimary.readInputIds(LogKind.JOURNAL).contains(3L);
            }
        }
    }

    /** The unsaved input has ID 2, and the successor's input ID 3. */
    private static TestReplica replacePrimaryThatHasAnUnsavedEntry(TestReplicaSet replicaSet) {
        replicaSet.saveInputs(1);
        TestReplica oldPrimary = replicaSet.waitForPrimary();
        for (TestReplica backup : replicaSet.getBackups()) {
            replicaSet
                    .getSimulation()
                    .getNetwork()
                    .partition(
                            oldPrimary.getProcess().getHost().getName(),
                            backup.getProcess().getHost().getName());
        }
        replicaSet.appendInput(oldPrimary.getReplica());
        replicaSet.getSimulation().runFor(Duration.ofSeconds(1));
        replicaSet.saveInputs(1);
        return oldPrimary;
    }
}
