package com.wakefield.wex.config.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * The subscribers that a relay tree on small machines is planned for. journal/feed-datagrams.md and
 * journal/full-scale.md have the measurements.
 *
 * @param intervalMs their conflation interval
 */
public record SubscriberDemand(int count, Protocol protocol, int intervalMs) {
    private static final int MAX_SUBSCRIBERS = 10_000_000;
    private static final int MIN_INTERVAL_MS = 10;

    /** A longer interval saves no packets, because heartbeats fill the gaps. */
    private static final int MAX_EFFECTIVE_INTERVAL_MS = 250;

    /** Within one account's quota of a relay that may open 20,000 files. */
    private static final int MAX_SUBSCRIBERS_PER_RELAY = 15_000;

    private static final int RELAYS_PER_SPARE = 10;
    private static final int CHILDREN_PER_RELAY = 5;

    /** The publishers' interval adds to staleness, and a shorter one adds to the traffic between relays. */
    private static final int PUBLISHER_ROUNDS_PER_INTERVAL = 10;

    /** How the subscribers get their books. */
    public enum Protocol {
        /** The client library's default. A small machine is saturated by 105,000 datagrams/s to fifty hosts. */
        UDP(80_000),

        /** Half of the 40,000 updates/s that a small machine delivers, because TCP collapses above that. */
        TCP(20_000),

        /** Packets limit it as they do {@link #TCP}, before its larger messages do. */
        WEBSOCKET(20_000);

        private final int updatesPerSecond;

        Protocol(int updatesPerSecond) {
            this.updatesPerSecond = updatesPerSecond;
        }
    }

    public SubscriberDemand {
        if (count < 1 || count > MAX_SUBSCRIBERS) {
            throw new IllegalArgumentException(
                    "the number of subscribers is " + count + "; it must be from 1 to " + MAX_SUBSCRIBERS);
        }
        if (intervalMs < MIN_INTERVAL_MS) {
            throw new IllegalArgumentException(
                    "the subscribers' interval is " + intervalMs + " ms; it must be at least " + MIN_INTERVAL_MS);
        }
    }

    /** Returns the relays of each tier. Every tier has a standby, and the last a spare for every ten relays. */
    public List<Integer> computeRelaysPerTier() {
        int subscribersPerRelay =
                Math.min(MAX_SUBSCRIBERS_PER_RELAY, protocol.updatesPerSecond * getEffectiveIntervalMs() / 1_000);
        int edgeRelayCount = divideRoundingUp(count, subscribersPerRelay);
        List<Integer> relaysPerTier =
                new ArrayList<>(List.of(edgeRelayCount + divideRoundingUp(edgeRelayCount, RELAYS_PER_SPARE)));
        while (relaysPerTier.get(0) > CHILDREN_PER_RELAY) {
            relaysPerTier.add(0, divideRoundingUp(relaysPerTier.get(0), CHILDREN_PER_RELAY));
        }
        return relaysPerTier;
    }

    /** Returns the setting {@code feed_interval_ms}. */
    public int computeFeedIntervalMs() {
        return Math.max(MIN_INTERVAL_MS, getEffectiveIntervalMs() / PUBLISHER_ROUNDS_PER_INTERVAL);
    }

    private int getEffectiveIntervalMs() {
        return Math.min(MAX_EFFECTIVE_INTERVAL_MS, intervalMs);
    }

    private static int divideRoundingUp(int dividend, int divisor) {
        return (dividend - 1) / divisor + 1;
    }
}
