package com.wakefield.wex.cli.admin.inquiry;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The timeout of a read in pages. Only a page beyond all earlier ones restarts it, so a read that keeps failing ends.
 */
final class ProgressDeadline {
    private final long timeoutNs;
    private final LongSupplier clockNs;
    private long lastProgressNs;
    private int maxIndex;

    ProgressDeadline(Duration timeout, LongSupplier clockNs) {
        this.timeoutNs = timeout.toNanos();
        this.clockNs = clockNs;
        this.lastProgressNs = clockNs.getAsLong();
    }

    void recordProgress(int index) {
        if (index > maxIndex) {
            maxIndex = index;
            lastProgressNs = clockNs.getAsLong();
        }
    }

    boolean hasPassed() {
        return clockNs.getAsLong() - lastProgressNs > timeoutNs;
    }
}
