package com.wakefield.wex.transport.timing;

/**
 * A lower bound of a peer's monotonic clock, from the times that its messages state. It is early by the fastest of
 * their deliveries, so a delayed message cannot postpone a deadline.
 */
public final class PeerClock {
    /** Unless one is slewed, two monotonic clocks drift apart by at most 200 parts per million. */
    public static final int DRIFT_DIVISOR = 5_000;

    private boolean hasSample;
    private long offsetNs;
    private long sampleNs;

    /**
     * The peer's clock showed {@code peerTimeNs} between the local times {@code requestNs} and {@code nowNs}. That can
     * refute the earlier samples, since a time daemon slews a monotonic clock by far more than its drift.
     */
    public void addSample(long peerTimeNs, long requestNs, long nowNs) {
        long decayedOffsetNs = offsetNs - (nowNs - sampleNs) / DRIFT_DIVISOR;
        boolean isConsistent = hasSample && decayedOffsetNs <= peerTimeNs - requestNs;
        offsetNs = Math.max(peerTimeNs - nowNs, isConsistent ? decayedOffsetNs : Long.MIN_VALUE);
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
