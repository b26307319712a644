package com.wakefield.wex.transport.timing;

/**
 * A lower bound of a peer's monotonic clock, from the times that its messages state. It is early by the fastest of
 * their deliveries, so a delayed message cannot postpone a deadline.
 */
public final class PeerClock {
    /** Two monotonic clocks drift apart by at most 200 parts per million. */
    public static final int DRIFT_DIVISOR = 5_000;

    private boolean hasSample;
    private long offsetNs;
    private long sampleNs;

    /** The peer's clock showed {@code peerTimeNs} before the local time {@code nowNs}. */
    public void addSample(long peerTimeNs, long nowNs) {
        long decayedOffsetNs = hasSample ? offsetNs - (nowNs - sampleNs) / DRIFT_DIVISOR : Long.MIN_VALUE;
        offsetNs = Math.max(peerTimeNs - nowNs, decayedOffsetNs);
        sampleNs = nowNs;
        hasSample = true;
    }

    public boolean hasSample() {
        return hasSample;
    }

    /** Returns a time that the peer's clock has reached by {@code localTimeNs}. Requires {@link #hasSample}. */
    public long toPeerTimeNs(long localTimeNs) {
        return localTimeNs + offsetNs;
    }
}
