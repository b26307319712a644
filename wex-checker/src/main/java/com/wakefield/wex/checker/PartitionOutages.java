package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.FeedDigest.CatchUp;
import com.wakefield.wex.protocol.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The periods in which a journal shows that its partition had no primary. The last entries before such a period may be
 * saved only by the next primary, and no feed is allowed to show them earlier.
 */
final class PartitionOutages {
    /** A shorter gap is an ordinary failover, which a feed must absorb within its catch-up limit. */
    private static final long MIN_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private final List<Outage> outages = new ArrayList<>();
    private long lastEpoch = Long.MAX_VALUE;
    private long lastTimestampNs;

    void onEntry(LogRecord entry) {
        if (entry.getEpoch() > lastEpoch && entry.getTimestampNs() - lastTimestampNs >= MIN_DURATION_NS) {
            outages.add(new Outage(lastTimestampNs, entry.getTimestampNs()));
        }
        lastEpoch = entry.getEpoch();
        lastTimestampNs = entry.getTimestampNs();
    }

    /** Returns the deadline of {@code catchUp}, whose limit restarts at the end of each outage that interrupts it. */
    long computeDeadlineNs(CatchUp catchUp) {
        long deadlineNs = catchUp.startNs() + catchUp.limitNs();
        for (Outage outage : outages) {
            if (outage.startNs() < deadlineNs && catchUp.startNs() < outage.endNs()) {
                deadlineNs = outage.endNs() + catchUp.limitNs();
            }
        }
        return deadlineNs;
    }

    private record Outage(long startNs, long endNs) {}
}
