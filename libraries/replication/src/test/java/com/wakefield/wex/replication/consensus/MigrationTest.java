package com.wakefield.wex.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.segment.SegmentHeader;
import com.wakefield.wex.replication.storage.JournalOrigin;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * MigrationIT opens data that the first release really wrote. These tests imitate its layout, to cut the power at each
 * step.
 */
class MigrationTest {
    private static final ClusterDay DAY = ClusterDay.fromDate(9, 2027_01_08);

    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.NO_SNAPSHOTS);

    private final List<TestReplica> replicas = replicaSet.getReplicas();
    private final TestReplica replica = replicas.get(0);

    @BeforeEach
    void createDataWithoutIdentity() {
        replicaSet.setDay(DAY);
        replicas.forEach(TestReplica::crash);
        replicas.forEach(each -> each.getDisk().wipe());
        replicaSet.restartAll();
        replicaSet.saveInputs(10);
        replicaSet.finishBackgroundWork();
        replicas.forEach(TestReplica::crash);
        replicas.forEach(MigrationTest::removeIdentity);
    }

    @Test
    void shouldKeepEveryEntryThroughAPowerLossAtEachStep() {
        List<Long> inputIds = replica.readInputIds(LogKind.JOURNAL);
        SimulatedDisk.Image image = replica.getDisk().createImage();
        replicas.get(1).start();

        for (int callCount = 1; callCount < 60; callCount++) {
            replica.getDisk().restoreImage(image);
            replica.startAndLosePowerAt(callCount, replicaSet.getSimulation());
            assertThat(replica.readInputIds(LogKind.JOURNAL))
                    .as("power loss at call %d", callCount)
                    .hasSize(10)
                    .isEqualTo(inputIds);
            replica.start();
            replicaSet.waitUntil(() -> replica.getReplica() != null);
            replica.losePower();

            assertThat(replica.readInputIds(LogKind.JOURNAL)).isEqualTo(inputIds);
            assertThat(IdentityFile.read(replica.getDisk()).orElseThrow().day()).isEqualTo(DAY);
        }
        replicaSet.restartAll();
        replicaSet.assertConvergence();
    }

    @Test
    void shouldSetAsideAJournalOfAnEarlierDay() {
        replica.setJournalOrigin(new JournalOrigin(2027_01_07, TestReplicaSet.SET_NAME));

        replicaSet.restartAll();

        replicaSet.assertConvergence();
        assertThat(replica.getDataRoot().listEntries()).containsExactly("20270107");
    }

    @ParameterizedTest
    @CsvSource({"20270109, test", "20270108, other-set"})
    void shouldRefuseAJournalOfALaterDayOrAnotherSet(int tradingDay, String setName) {
        replica.setJournalOrigin(new JournalOrigin(tradingDay, setName));

        replica.start();

        assertThat(replicaSet.waitForFailure(replica))
                .hasMessageContainingAll("belongs to " + setName, "(" + tradingDay + ")");
        assertThat(replica.getDisk().exists(IdentityFile.NAME)).isFalse();
    }

    private static void removeIdentity(TestReplica replica) {
        SimulatedDisk disk = replica.getDisk();
        replica.listFiles("identity|trading-day|saved-end|.*tmp").forEach(disk::delete);
        replica.getRecordDisk().wipe();
        replica.setJournalOrigin(new JournalOrigin(DAY.tradingDay(), TestReplicaSet.SET_NAME));
        for (String name : replica.listFiles(".*log")) {
            try (DiskFile file = disk.open(name)) {
                ByteBuffer content = ByteBuffer.allocate((int) file.getSize() - SegmentHeader.LENGTH);
                file.read(content, SegmentHeader.LENGTH);
                file.truncate(0);
                file.write(content.flip(), 0);
            }
        }
    }
}
