package com.wakefield.wex.transport.liveness;

import java.util.random.RandomGenerator;

/** A delay that doubles with each attempt, up to a maximum. */
public final class ExponentialBackoff {
    private final long minDelayNs;
    private final long maxDelayNs;
    private long delayNs;
    private long nextAttemptNs = Long.MIN_VALUE;

    public ExponentialBackoff(long minDelayNs, long maxDelayNs) {
        this.minDelayNs = minDelayNs;
        this.maxDelayNs = maxDelayNs;
        this.delayNs = minDelayNs;
    }

    public static ExponentialBackoff createForRetries() {
        return new ExponentialBackoff(Timeouts.DEFAULTS.minRetryDelayNs(), Timeouts.DEFAULTS.maxRetryDelayNs());
    }

    public static ExponentialBackoff createForMoves() {
        return new ExponentialBackoff(Timeouts.DEFAULTS.minMoveIntervalNs(), Timeouts.DEFAULTS.maxMoveIntervalNs());
    }

    public long getDelayNs() {
        return delayNs;
    }

    /** Returns between half of the delay and all of it, so that peers that have failed together retry apart. */
    public long drawDelayNs(RandomGenerator random) {
        return random.nextLong(delayNs / 2, delayNs);
    }

    public boolean isAtMaximum() {
        return delayNs == maxDelayNs;
    }

    public void increaseDelay() {
        delayNs = Math.min(2 * delayNs, maxDelayNs);
    }

    public void resetDelay() {
        delayNs = minDelayNs;
    }

    public boolean hasDelayPassed(long nowNs) {
        return nowNs >= nextAttemptNs;
    }

    /**
     * Returns whether the delay since the last attempt has passed, and if so counts a new one. The delay starts again
     * at its minimum once no attempt has been needed for its maximum.
     */
    public boolean tryStartAttempt(long nowNs) {
        if (!hasDelayPassed(nowNs)) {
            return false;
        }
        if (nowNs - maxDelayNs > nextAttemptNs) {
            resetDelay();
        }
        nextAttemptNs = nowNs + delayNs;
        increaseDelay();
        return true;
    }
}
