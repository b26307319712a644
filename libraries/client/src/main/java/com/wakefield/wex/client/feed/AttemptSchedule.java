package com.wakefield.wex.client.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** The delays and timeouts of a {@link FeedConnector}'s connection attempts, which grow while the attempts fail. */
final class AttemptSchedule {
    private static final long MIN_BACKOFF_NS = MILLISECONDS.toNanos(50);
    private static final long MAX_BACKOFF_NS = SECONDS.toNanos(2);

    // All clients of a dead server notice at the same instant, so their first attempts are spread more widely.
    private static final long MIN_DISCONNECTED_BACKOFF_NS = MILLISECONDS.toNanos(200);
    private static final long MAX_DISCONNECTED_BACKOFF_NS = MILLISECONDS.toNanos(400);

    /**
     * TCP retransmits a lost SYN only after a second, and thousands of simultaneous failovers lose some. So this many
     * attempts per outage are replaced as soon as TCP has not connected within the response timeout.
     */
    private static final int FAST_RETRY_COUNT = 4;

    /** In units of the silence timeout. */
    private static final int ATTEMPT_TIMEOUT_FACTOR = 3;

    private final FailoverOptions options;
    private long backoffNs = MIN_BACKOFF_NS;
    private int failureCount;

    /** Starts at 0, so that a slow start does not move a client away from its preferred server. */
    private int remainingFastRetryCount;

    AttemptSchedule(FailoverOptions options) {
        this.options = options;
    }

    /** Returns the bound of the random delay before the next attempt. */
    long getMaxDelayNs(boolean disconnected) {
        return disconnected
                ? Math.max(MIN_DISCONNECTED_BACKOFF_NS, Math.min(backoffNs, MAX_DISCONNECTED_BACKOFF_NS))
                : backoffNs;
    }

    /** Returns the time that an attempt may take until the server's status. */
    long getTimeoutNs() {
        return Math.max(
                ATTEMPT_TIMEOUT_FACTOR * options.silenceTimeoutNs(), Math.min(backoffNs, options.probeIntervalNs()));
    }

    /** Returns the number of attempts that have failed during this outage. */
    int getFailureCount() {
        return failureCount;
    }

    boolean tryConsumeFastRetry() {
        if (remainingFastRetryCount == 0) {
            return false;
        }
        remainingFastRetryCount--;
        return true;
    }

    void onFailure() {
        failureCount++;
        backoffNs = Math.min(2 * backoffNs, MAX_BACKOFF_NS);
    }

    void onOutageEnd() {
        failureCount = 0;
        backoffNs = MIN_BACKOFF_NS;
        remainingFastRetryCount = FAST_RETRY_COUNT;
    }
}
