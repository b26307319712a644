package com.wakefield.wex.client.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * When a {@link FeedClient} looks for another server.
 *
 * @param silenceTimeoutNs books become stale after this long without input; a server is silent for 300 ms at most. It
 *     should be over three times the round-trip time.
 * @param probeIntervalNs the longest delay between connection attempts while the current server is not ready
 */
public record FailoverOptions(long silenceTimeoutNs, long probeIntervalNs) {
    /**
     * Probes rarely, because the loss of a partition makes every relay unready at once. A relay whose outage is its own
     * says so, and its subscribers then move immediately.
     */
    public static final FailoverOptions DEFAULTS = new FailoverOptions(MILLISECONDS.toNanos(400), SECONDS.toNanos(10));

    public FailoverOptions {
        if (silenceTimeoutNs <= 0 || probeIntervalNs <= 0) {
            throw new IllegalArgumentException("silenceTimeoutNs " + silenceTimeoutNs + " and probeIntervalNs "
                    + probeIntervalNs + " must be positive");
        }
    }

    /** Returns the time that a server has for an answer that takes one round trip. */
    long getResponseTimeoutNs() {
        return silenceTimeoutNs / 3;
    }
}
