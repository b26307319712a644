package com.wakefield.wex.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica serves from a snapshot and the journal's tail, and verifies or fetches the older segments behind. */
class EarlyReadinessTest {
    private static final String COMPRESSED_FILES = ".*zst";

    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(TestReplicaSet.SNAPSHOT_INTERVAL_BYTES);

    private final TestReplica primary = replicaSet.waitForPrimary();
    private final TestReplica backup = replicaSet.getBackups().get(0);
    private final TestReplica otherBackup = replicaSet.getBackups().get(1);

    @BeforeEach
    void saveHistory() {
        replicaSet.saveInputs(1_500);
        replicaSet.finishBackgroundWork();
    }

    @Test
    void shouldBeReadyAfterAColdStartBeforeTheCompressedSegmentsAreVerified() {
        replicaSet.getReplicas().forEach(TestReplica::crash);
        for (TestReplica replica : replicaSet.getReplicas()) {
            replica.start();
            slowDownReads(replica);
        }

        replicaSet.waitUntil(() -> replicaSet.getReplicas().stream().allMatch(EarlyReadinessTest::isReady));

        assertThat(replicaSet.getReplicas())
                .noneMatch(replica -> replica.getReplica().hasVerifiedHistory());
        replicaSet.assertConvergence();
    }

    @Test
    void shouldFetchCompressedSegmentsWithoutWritingTheirRecords() {
        int segmentCount = backup.listFiles(COMPRESSED_FILES).size();
        List<String> syncedNames = new ArrayList<>();
        wipeReplica(backup);
        backup.getDisk().setFailingSyncs(name -> !syncedNames.add(name));

        replicaSet.assertConvergence();

        assertThat(backup.listFiles(COMPRESSED_FILES)).hasSize(segmentCount).hasSizeGreaterThan(150);
        assertThat(syncedNames)
                .filteredOn(name -> name.startsWith("compressing"))
                .hasSizeLessThan(15);
    }

    @Test
    void shouldServeButNotBeReadyWithoutTheHistory() {
        replicaSet.getReplicas().forEach(EarlyReadinessTest::slowDownReads);
        wipeReplica(backup);
        replicaSet.waitUntil(backup::isServing);
        assertThat(backup.getReplica().hasHistory()).isFalse();
        assertThat(isReady(backup)).isFalse();

        wipeReplica(otherBackup);
        replicaSet.waitUntil(otherBackup::isServing);

        assertThat(isReady(backup)).isFalse();
        assertThat(isReady(otherBackup)).isFalse();
        replicaSet.waitUntil(() -> isReady(backup) && isReady(otherBackup));
        wipeReplica(primary);
        replicaSet.getReplicas().forEach(replica -> replica.getDisk().setReadLatencyNs(0));
        replicaSet.waitUntil(primary::isServing);
        replicaSet.assertConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 20, 75, 140})
    void shouldContinueAfterAPowerLossDuringTheFetch(int fetchedCount) {
        wipeReplica(backup);
        replicaSet.waitUntil(() -> backup.listFiles(COMPRESSED_FILES).size() >= fetchedCount);

        backup.losePower();
        backup.start();

        replicaSet.assertConvergence();
        assertThat(backup.findDamagedSubjects()).isEmpty();
    }

    @Test
    void shouldContinueAtTheOtherPeerWhenOneFailsDuringTheFetch() {
        replicaSet.getReplicas().forEach(EarlyReadinessTest::slowDownReads);
        wipeReplica(backup);
        replicaSet.waitUntil(backup::isServing);
        assertThat(backup.getReplica().hasHistory()).isFalse();

        primary.crash();

        replicaSet.waitUntil(backup.getReplica()::hasVerifiedHistory);
        assertThat(backup.findDamagedSubjects()).isEmpty();
    }

    @Test
    void shouldNotKeepADamagedSegmentOfAPeer() {
        List<String> names = primary.listFiles("journal-.*zst");
        primary.getDisk().flipBit(names.get(10), 700, 1);
        otherBackup.getDisk().flipBit(names.get(20), 700, 1);
        wipeReplica(backup);
        SimulatedDisk disk = backup.getDisk();

        replicaSet.waitUntil(() -> disk.exists(names.get(30)));
        replicaSet.waitUntil(backup.getReplica()::hasHistory);

        assertThat(backup.findDamagedSubjects()).isEmpty();
    }

    private static boolean isReady(TestReplica replica) {
        return replica.isServing() && replica.getReplica().isReady();
    }

    private static void slowDownReads(TestReplica replica) {
        replica.getDisk().setReadLatencyNs(Duration.ofMillis(5).toNanos());
    }

    private static void wipeReplica(TestReplica replica) {
        replica.crash();
        replica.getDisk().wipe();
        replica.start();
    }
}
