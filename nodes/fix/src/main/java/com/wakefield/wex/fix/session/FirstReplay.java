package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.BitSet;

/**
 * The partitions that any login of one {@link NativeLink} has replayed. Until a session has replayed them all once,
 * their reports may have ClOrdIDs that the journal has lost, so its cancels wait.
 *
 * <p>A ClOrdID can be in any partition. So a replayed partition is journaled only once all that respond are replayed,
 * or the others have stalled.
 */
final class FirstReplay {
    private static final long STALL_TIMEOUT_NS = SECONDS.toNanos(1);

    private final InputWriter inputs;
    private final int session;
    private final Timer stallTimer;
    private final BitSet openedPartitions = new BitSet();
    private final BitSet replayedPartitions = new BitSet();
    private final BitSet journaledPartitions = new BitSet();
    private boolean hasProgressed;

    FirstReplay(EventLoop loop, InputWriter inputs, int session) {
        this.inputs = inputs;
        this.session = session;
        this.stallTimer = loop.createTimer(this::checkProgress);
    }

    /** Returns whether each partition that has responded is replayed. */
    boolean isComplete() {
        return replayedPartitions.equals(openedPartitions);
    }

    /** Returns whether the end of the replay of {@code partition} precedes the next input. */
    boolean isJournaled(int partition) {
        return journaledPartitions.get(partition);
    }

    /** Call this when a replay has started or advanced. */
    void onProgress(int partition, boolean isReplayed) {
        hasProgressed = true;
        openedPartitions.set(partition);
        if (isReplayed) {
            replayedPartitions.set(partition);
        }
    }

    /** Call this after journaling a FixCaughtUpInput. */
    void onCaughtUp() {
        stallTimer.cancel();
        journaledPartitions.or(replayedPartitions);
    }

    void journalWhenComplete() {
        if (isComplete()) {
            journalReplayedPartitions();
        } else if (!stallTimer.isScheduled()) {
            restartTimer();
        }
    }

    void stopTimer() {
        stallTimer.cancel();
    }

    private void checkProgress() {
        if (hasProgressed) {
            restartTimer();
        } else {
            journalReplayedPartitions();
        }
    }

    private void restartTimer() {
        hasProgressed = false;
        stallTimer.schedule(STALL_TIMEOUT_NS);
    }

    private void journalReplayedPartitions() {
        stallTimer.cancel();
        replayedPartitions.stream().forEach(partition -> inputs.appendReplayed(session, partition));
        journaledPartitions.or(replayedPartitions);
    }
}
