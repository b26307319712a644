package com.wakefield.wex.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.log.ArchiveCopies;
import com.wakefield.wex.replication.log.ArchiveLocation;
import com.wakefield.wex.replication.log.SegmentArchiver;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every replica has most of the day in an archive that a mount may hide. */
class UnconfirmedArchiveTest {
    private static final int INPUT_COUNT = 400;
    private static final String COPY_REGEX = ".*\\.copy";

    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.NO_SNAPSHOTS);

    private final List<TestReplica> replicas = replicaSet.getReplicas();
    private final TestReplica backup = replicaSet.getBackups().get(0);

    @BeforeEach
    void archiveHistory() {
        for (TestReplica replica : replicas) {
            replica.getDisk().mountSubdirectory(SegmentArchiver.DIRECTORY_NAME);
            ArchiveLocation.recordUnconfirmed(replica.getDisk(), true);
        }
        replicaSet.saveInputs(INPUT_COUNT);
        waitForArchiver();
        assertThat(backup.listFiles(".*\\.zst")).isEmpty();
    }

    @Test
    void shouldReadBothLogsWhileAllArchivesAreHidden() {
        replicas.forEach(UnconfirmedArchiveTest::hideArchive);

        assertThat(backup.readInputIds(LogKind.JOURNAL)).hasSize(INPUT_COUNT);
        assertThat(backup.readInputIds(LogKind.OUTPUT)).hasSize(INPUT_COUNT);
    }

    @Test
    void shouldRestartFromTheCopiesAndFillNewArchives() {
        for (TestReplica replica : replicas) {
            replica.crash();
            hideArchive(replica);
            assertThat(ArchiveCopies.tryRestoreSegments(replica.getDisk(), TestReplicaSet.LOG_SIZES))
                    .isTrue();
            ArchiveLocation.recordUnconfirmed(replica.getDisk(), false);
            replica.getDisk().mountSubdirectory(SegmentArchiver.DIRECTORY_NAME);
        }

        replicas.forEach(TestReplica::start);

        replicaSet.assertConvergence();
        assertThat(backup.listFiles(".*\\.zst.*")).isEmpty();
    }

    @Test
    void shouldDeleteTheCopiesOnceTheArchiveIsConfirmed() {
        assertThat(backup.listFiles(COPY_REGEX)).isNotEmpty();

        ArchiveLocation.recordUnconfirmed(backup.getDisk(), false);
        waitForArchiver();

        assertThat(backup.listFiles(COPY_REGEX)).isEmpty();
    }

    @Test
    void shouldDeleteTheCopiesOnADiskThatIsNearlyFull() {
        limitFreeSpace();

        assertThat(backup.listFiles("journal" + COPY_REGEX)).isEmpty();
        assertThat(ArchiveCopies.tryRestoreSegments(backup.getDisk(), TestReplicaSet.LOG_SIZES))
                .isFalse();
    }

    @Test
    void shouldKeepNoCopyOfAPastDay() {
        String pastDayName = Integer.toString(replicaSet.getDay().tradingDay());
        backup.crash();
        replicaSet.setDay(replicaSet.getDay().createNextDay(2027_01_09));

        backup.start();
        replicaSet.finishBackgroundWork();

        SimulatedDisk pastDay = backup.getDataRoot().openSubdirectory(pastDayName);
        assertThat(pastDay.openSubdirectory(pastDay.listEntries().get(0)).listFiles())
                .isNotEmpty()
                .noneMatch(ArchiveCopies::isCopy);
    }

    @Test
    @ExpectedFailure(bug = 334, message = "the entries of a hidden archive")
    void shouldReadAHiddenArchiveWhoseCopiesDidNotFit() {
        limitFreeSpace();

        hideArchive(backup);

        assertThat(backup.readInputIds(LogKind.JOURNAL))
                .as("the entries of a hidden archive")
                .hasSize(INPUT_COUNT);
    }

    private void limitFreeSpace() {
        backup.getDisk().setCapacityBytes(backup.getDisk().getUsedBytes() * 3 / 2);
        waitForArchiver();
    }

    private void waitForArchiver() {
        replicaSet.getSimulation().runFor(Duration.ofSeconds(6));
    }

    private static void hideArchive(TestReplica replica) {
        replica.getDisk().deleteTree(SegmentArchiver.DIRECTORY_NAME);
    }
}
