package com.wakefield.wex.matching.auction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A time before which a {@link PendingAuction} does not run. */
final class AuctionTimer {
    /** A duration that starts at the next {@code TimerInput}, or 0. */
    int delayMs;

    /** On the journaled monotonic clock. */
    private long dueNs;

    boolean hasElapsed(long timeNs) {
        return delayMs == 0 && timeNs >= dueNs;
    }

    /** Makes the time from {@code startNs} to {@code endNs} not count. */
    void skipInterval(long startNs, long endNs) {
        dueNs += dueNs > startNs ? endNs - startNs : 0;
    }

    void startDelay(long timeNs) {
        if (delayMs > 0) {
            dueNs = Math.max(dueNs, timeNs + MILLISECONDS.toNanos(delayMs));
            delayMs = 0;
        }
    }

    void reset() {
        dueNs = 0;
        delayMs = 0;
    }

    void write(DataOutput output) throws IOException {
        output.writeLong(dueNs);
        output.writeInt(delayMs);
    }

    void read(DataInput input) throws IOException {
        dueNs = input.readLong();
        delayMs = input.readInt();
    }
}
