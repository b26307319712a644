package com.wakefield.wex.replication.follower;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a follower confirms while it reaches only one backup. */
class ConfirmationTest implements JournalFollower.Listener {
    @AutoClose
    private final TestReplicaSet set = new TestReplicaSet(TestReplicaSet.NO_SNAPSHOTS);

    private final SimulatedNetwork network = set.getSimulation().getNetwork();
    private final EventLoop loop = set.getSimulation().startProcess("follower").getLoop();
    private final TestReplica primary = set.waitForPrimary();
    private final List<TestReplica> backups = set.getBackups();
    private final NavigableMap<Long, Long> savedPositionsByTimeNs = new TreeMap<>();
    private long position;
    private long confirmedNs = Long.MIN_VALUE;
    private boolean isCurrent;

    @BeforeEach
    void startFollower() {
        savedPositionsByTimeNs.put(Long.MIN_VALUE, 0L);
        network.partition("follower", getHostName(primary));
        network.partition("follower", getHostName(backups.get(1)));
        new JournalFollower(loop, set.createFollowerOptions(), JournalCursor.START, SavedEntry.NONE, () -> {}, this);
        set.waitUntil(() -> isCurrent);
    }

    @Test
    void shouldConfirmARecentTimeFromABackupWithoutDelay() {
        saveInputsFor(200);
        for (int count = 0; count < 100; count++) {
            saveInputsFor(10);
            assertThat(loop.getClock().getMonotonicNs() - confirmedNs).isLessThan(MILLISECONDS.toNanos(130));
        }
    }

    @Test
    void shouldCountTheDelayOfABackupBehindItsPrimary() {
        for (int delayMs = 0; delayMs < 2_000; delayMs += 2) {
            network.getLink(getHostName(primary), getHostName(backups.get(0)))
                    .setFixedDelayNs(MILLISECONDS.toNanos(delayMs));
            saveInputsFor(10);
            assertThat(position)
                    .as("the position at a delay of %d ms", delayMs)
                    .isGreaterThanOrEqualTo(
                            savedPositionsByTimeNs.floorEntry(confirmedNs).getValue());
        }

        assertThat(isCurrent).isFalse();
    }

    @Override
    public void onEntry(LogRecord entry) {
        position = entry.getEndPosition();
    }

    @Override
    public void onCurrentChange(boolean current) {
        isCurrent = current;
    }

    @Override
    public void onConfirmation(long timeNs) {
        confirmedNs = timeNs;
    }

    private void saveInputsFor(int durationMs) {
        set.saveInputsAtRate(1, durationMs);
        savedPositionsByTimeNs.put(
                loop.getClock().getMonotonicNs(), primary.getReplica().getSavedPosition());
    }

    private static String getHostName(TestReplica replica) {
        return replica.getProcess().getHost().getName();
    }
}
