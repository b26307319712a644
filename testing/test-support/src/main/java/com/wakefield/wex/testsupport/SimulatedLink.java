package com.wakefield.wex.testsupport;

import java.util.random.RandomGenerator;

/** One direction of the network path between two hosts. */
public final class SimulatedLink {
    private static final long DEFAULT_LATENCY_NS = 100_000;

    private boolean blocked;
    private boolean refusing;
    private long latencyNs = DEFAULT_LATENCY_NS;
    private long fixedDelayNs;
    private double lossProbability;

    SimulatedLink() {}

    /** Sets whether every packet is lost. */
    public void setBlocked(boolean blocked) {
        this.blocked = blocked;
    }

    /** Sets whether each packet resets its connection, as a firewall that rejects does. */
    public void setRefusing(boolean refusing) {
        this.refusing = refusing;
    }

    /** Sets the mean one-way delay. Each packet takes 0.5 to 1.5 times {@code latencyNs}. */
    public void setLatencyNs(long latencyNs) {
        this.latencyNs = latencyNs;
    }

    /** Adds {@code delayNs} to the latency of every packet, without jitter. */
    public void setFixedDelayNs(long delayNs) {
        fixedDelayNs = delayNs;
    }

    /** Sets the share of packets lost. A loss stalls its connection until the retransmission, but no other. */
    public void setLossProbability(double lossProbability) {
        this.lossProbability = lossProbability;
    }

    /** Removes every fault. */
    public void reset() {
        blocked = false;
        refusing = false;
        latencyNs = DEFAULT_LATENCY_NS;
        fixedDelayNs = 0;
        lossProbability = 0;
    }

    boolean isRefusing() {
        return refusing;
    }

    long drawLatencyNs(RandomGenerator random) {
        return fixedDelayNs + latencyNs / 2 + random.nextLong(latencyNs + 1);
    }

    boolean drawLoss(RandomGenerator random) {
        return blocked || (lossProbability > 0 && random.nextDouble() < lossProbability);
    }
}
