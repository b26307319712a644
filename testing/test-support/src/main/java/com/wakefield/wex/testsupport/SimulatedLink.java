package com.wakefield.wex.testsupport;

import java.util.random.RandomGenerator;

/** One direction of the network path between two hosts. */
public final class SimulatedLink {
    private static final long DEFAULT_LATENCY_NS = 100_000;

    private final Runnable onDegraded;
    private boolean blocked;
    private boolean refusing;
    private long latencyNs = DEFAULT_LATENCY_NS;
    private long fixedDelayNs;
    private double lossProbability;
    private long latePacketCount;

    SimulatedLink(Runnable onDegraded) {
        this.onDegraded = onDegraded;
    }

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
        onDegraded.run();
    }

    /** Adds {@code delayNs} to the latency of every packet, without jitter. */
    public void setFixedDelayNs(long delayNs) {
        fixedDelayNs = delayNs;
        onDegraded.run();
    }

    /** Sets the share of packets lost. A loss stalls its connection until the retransmission, but no other. */
    public void setLossProbability(double lossProbability) {
        this.lossProbability = lossProbability;
        onDegraded.run();
    }

    /** Removes every fault. */
    public void reset() {
        blocked = false;
        refusing = false;
        latencyNs = DEFAULT_LATENCY_NS;
        fixedDelayNs = 0;
        lossProbability = 0;
    }

    /** Returns how many packets have arrived late, because they or an earlier one had to be retransmitted. */
    public long getLatePacketCount() {
        return latePacketCount;
    }

    boolean isRefusing() {
        return refusing;
    }

    void onDelivery(long delayNs) {
        latePacketCount += delayNs > latencyNs ? 1 : 0;
    }

    long drawLatencyNs(RandomGenerator random) {
        return fixedDelayNs + latencyNs / 2 + random.nextLong(latencyNs + 1);
    }

    boolean drawLoss(RandomGenerator random) {
        return blocked || (lossProbability > 0 && random.nextDouble() < lossProbability);
    }
}
