package com.wakefield.wex.replication.follower;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Measures how much sooner another replica than a follower's source knows of saved entries: the time from each of its
 * reports until the follower has reached that position. See journal/fan-out-at-full-size.md.
 */
final class LeadMeter {
    /** Above the write pacing of the source's entries, which the other replica's reports do not have. */
    private static final long MIN_LEAD_NS = MILLISECONDS.toNanos(5);

    /** A single pause of the source must not dominate the mean. */
    private static final long MAX_SAMPLE_NS = MILLISECONDS.toNanos(25);

    /** The mean covers about this many reports, which are 50 ms apart. */
    private static final int MEAN_DIVISOR = 16;

    private static final long NO_POSITION = Long.MAX_VALUE;

    private long reportedPosition = NO_POSITION;
    private long reportNs;
    private long meanLeadNs;

    boolean hasClearLead() {
        return meanLeadNs > MIN_LEAD_NS;
    }

    /** Starts a sample, unless one is unfinished. */
    void onReport(long savedPosition, long nowNs) {
        if (reportedPosition == NO_POSITION) {
            reportedPosition = savedPosition;
            reportNs = nowNs;
        }
    }

    void onFollowerPosition(long position, long nowNs) {
        if (position >= reportedPosition) {
            meanLeadNs += (Math.min(MAX_SAMPLE_NS, nowNs - reportNs) - meanLeadNs) / MEAN_DIVISOR;
            reportedPosition = NO_POSITION;
        }
    }

    void reset() {
        reportedPosition = NO_POSITION;
        meanLeadNs = 0;
    }
}
