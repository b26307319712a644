package com.wakefield.wex.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A wiped replica that has copied the journal, and is still applying it. */
class RebuildTest {
    private static final int INPUT_COUNT = 8 * Applier.MAX_CURRENT_LAG_BYTES / TestReplicaSet.INPUT_LENGTH;

    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(TestReplicaSet.NO_SNAPSHOTS);

    private final TestReplica primary = replicaSet.waitForPrimary();

    /** Has the lower index, so it would win an election between equal journals. */
    private final TestReplica laggingBackup = replicaSet.getBackups().get(0);

    private final TestReplica currentBackup = replicaSet.getBackups().get(1);

    @BeforeEach
    void rebuildBackupWithSlowReads() {
        replicaSet.saveInputs(INPUT_COUNT);
        laggingBackup.crash();
        laggingBackup.getDisk().wipe();
        laggingBackup.start();
        replicaSet.waitUntil(() -> laggingBackup.getReplica() != null);
        laggingBackup.getDisk().setReadLatencyNs(Duration.ofMillis(12).toNanos());
        replicaSet.waitUntil(() ->
                laggingBackup.getReplica() != null && laggingBackup.getReplica().getRole() == ReplicaRole.BACKUP);
    }

    @Test
    void shouldCountAsACopyBeforeItServes() {
        currentBackup.crash();

        replicaSet.saveInputs(10);

        assertThat(laggingBackup.readInputIds(LogKind.JOURNAL)).hasSize(INPUT_COUNT + 10);
        assertThat(laggingBackup.isServing()).isFalse();
    }

    @Test
    void shouldElectTheOtherBackupWhenThePrimaryFails() {
        primary.crash();

        replicaSet.saveInputs(10);

        assertThat(replicaSet.waitForPrimary()).isSameAs(currentBackup);
        assertThat(laggingBackup.isServing()).isFalse();
    }

    @Test
    void shouldPassOnTheLastEntriesBeforeApplyingWhenOnlyItHasThem() {
        currentBackup.getProcess().pause();
        currentBackup.getProcess().resetConnections(1);
        replicaSet.saveInputs(10);

        primary.crash();
        currentBackup.getProcess().resume();

        assertThat(replicaSet.waitForPrimary()).isSameAs(currentBackup);
        assertThat(currentBackup.getStateMachine().getInputCount()).isEqualTo(INPUT_COUNT + 10);
        assertThat(laggingBackup.isServing()).isFalse();
    }

    @Test
    void shouldNotBeTheSuccessorOfAHandover() {
        currentBackup.crash();

        primary.getProcess().execute(primary.getReplica()::startHandover);
        replicaSet.getSimulation().runFor(Duration.ofSeconds(1));

        assertThat(laggingBackup.isServing()).isFalse();
        assertThat(primary.isPrimary()).isTrue();
    }
}
