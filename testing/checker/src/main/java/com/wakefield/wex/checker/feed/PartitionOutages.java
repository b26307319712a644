package com.wakefield.wex.checker.feed;

import com.wakefield.wex.checker.digest.FeedObservations.CatchUp;
import com.wakefield.wex.checker.digest.FeedObservations.CurrentPeriod;
import com.wakefield.wex.protocol.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The periods in which a journal shows that its partition had no primary. The last entries before such a period may be
 * saved only by the next primary, and no feed is allowed to show them earlier.
 */
public final class PartitionOutages {
    /** A shorter gap is an ordinary failover, which a feed must absorb within its catch-up limit. */
    private static final long MIN_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    /** A primary that wakes from a pause can write entries for this long, before it notices that it has no backup. */
    private static final long MAX_STEP_DOWN_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final List<Outage> outages = new ArrayList<>();
    private final List<CurrentPeriod> currentPeriods = new ArrayList<>();
    private long lastEpoch = Long.MAX_VALUE;
    private long lastTimestampNs;
    private long previousEpochEndNs;
    private @Nullable Outage lastGapInEpoch;
    private boolean followsElection;
    private long postponedDeadlineCount;

    public void onEntry(LogRecord entry) {
        boolean startsEpoch = entry.getEpoch() > lastEpoch;
        if (startsEpoch) {
            previousEpochEndNs =
                    lastGapInEpoch != null && lastTimestampNs - lastGapInEpoch.endNs() <= MAX_STEP_DOWN_DELAY_NS
                            ? lastGapInEpoch.startNs()
                            : lastTimestampNs;
            lastGapInEpoch = null;
        } else if (entry.getEpoch() == lastEpoch && entry.getTimestampNs() - lastTimestampNs >= MIN_DURATION_NS) {
            lastGapInEpoch = new Outage(lastTimestampNs, entry.getTimestampNs());
        }
        // A primary that had to wait for a backup writes a second empty entry once its first one is saved.
        boolean endsOutage = startsEpoch || (followsElection && entry.getPayloadLength() == 0);
        if (endsOutage && entry.getTimestampNs() - previousEpochEndNs >= MIN_DURATION_NS) {
            outages.add(new Outage(previousEpochEndNs, entry.getTimestampNs()));
        }
        followsElection = startsEpoch;
        lastEpoch = entry.getEpoch();
        lastTimestampNs = entry.getTimestampNs();
    }

    /** An election after the last subscriber has left, as at a shutdown, released no book that was recorded. */
    public void removeOutagesEndingAfter(long recordingEndNs) {
        outages.removeIf(outage -> outage.endNs() > recordingEndNs);
    }

    /** A journal cannot tell an idle primary from a failed one, but books are current only under the former. */
    void addCurrentPeriod(CurrentPeriod period) {
        if (outages.stream()
                .anyMatch(outage -> outage.startNs() < period.endNs() && period.startNs() < outage.endNs())) {
            currentPeriods.add(period);
        }
    }

    /** Returns the deadline of {@code catchUp}, whose limit restarts at the end of each outage that interrupts it. */
    long computeDeadlineNs(CatchUp catchUp) {
        long deadlineNs = catchUp.startNs() + catchUp.limitNs();
        for (Outage outage : outages) {
            if (outage.startNs() < deadlineNs
                    && catchUp.startNs() < outage.endNs()
                    && !isIdle(catchUp.startNs(), deadlineNs)) {
                deadlineNs = outage.endNs() + catchUp.limitNs();
            }
        }
        return deadlineNs;
    }

    /** Records a catch-up whose next book came by the deadline of {@link #computeDeadlineNs}, but not by its own. */
    void recordPostponedDeadline() {
        postponedDeadlineCount++;
    }

    public long getPostponedDeadlineCount() {
        return postponedDeadlineCount;
    }

    private boolean isIdle(long startNs, long endNs) {
        return currentPeriods.stream().anyMatch(period -> period.startNs() < endNs && startNs < period.endNs());
    }

    private record Outage(long startNs, long endNs) {}
}
