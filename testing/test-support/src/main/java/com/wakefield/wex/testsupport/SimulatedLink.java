package com.wakefield.wex.testsupport;

import java.util.random.RandomGenerator;

/** One direction of the network path between two hosts. */
public final class SimulatedLink {
    private static final long DEFAULT_LATENCY_NS = 100_000;

    /** Longer than a subscriber's usual interval, so that its next datagram can overtake a delayed one. */
    private static final long MAX_REORDERING_DELAY_NS = 150_000_000;

    private boolean blocked;
    private boolean refusing;
    private long latencyNs = DEFAULT_LATENCY_NS;
    private long fixedDelayNs;
    private double lossProbability;
    private boolean blocksDatagrams;
    private double duplicationProbability;
    private double reorderingProbability;
    private long lastDatagramArrivalNs;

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

    /** Sets whether every datagram is lost, as behind a firewall that passes only TCP. */
    public void setDatagramsBlocked(boolean blocked) {
        blocksDatagrams = blocked;
    }

    /** Sets the share of datagrams that arrive twice. */
    public void setDuplicationProbability(double probability) {
        duplicationProbability = probability;
    }

    /** Sets the share of datagrams that take up to 150 ms longer. */
    public void setReorderingProbability(double probability) {
        reorderingProbability = probability;
    }

    /** Removes every fault. */
    public void reset() {
        blocked = false;
        refusing = false;
        latencyNs = DEFAULT_LATENCY_NS;
        fixedDelayNs = 0;
        lossProbability = 0;
        blocksDatagrams = false;
        duplicationProbability = 0;
        reorderingProbability = 0;
    }

    boolean isRefusing() {
        return refusing;
    }

    long drawLatencyNs(RandomGenerator random) {
        return fixedDelayNs + latencyNs / 2 + random.nextLong(latencyNs + 1);
    }

    boolean drawLoss(RandomGenerator random) {
        return blocked || drawEvent(random, lossProbability);
    }

    int drawDatagramCopyCount(RandomGenerator random) {
        if (blocksDatagrams || refusing || drawLoss(random)) {
            return 0;
        }
        return drawEvent(random, duplicationProbability) ? 2 : 1;
    }

    /** Datagrams arrive in order, except for those that {@link #setReorderingProbability} delays. */
    long drawDatagramArrivalNs(RandomGenerator random, long sendNs) {
        lastDatagramArrivalNs = Math.max(lastDatagramArrivalNs, sendNs + drawLatencyNs(random));
        return lastDatagramArrivalNs
                + (drawEvent(random, reorderingProbability) ? random.nextLong(MAX_REORDERING_DELAY_NS) : 0);
    }

    private static boolean drawEvent(RandomGenerator random, double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }
}
