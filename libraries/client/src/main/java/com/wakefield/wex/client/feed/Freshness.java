package com.wakefield.wex.client.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.codec.BookAgeProbeEncoder;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.Connection;

/**
 * The time, on a subscriber's own clock, up to which its server has confirmed the books. Probes tell the server that
 * clock, so any delay between the publisher and the application counts as age. See journal/feed-freshness.md.
 */
final class Freshness {
    /** Earlier than any time, but safe to subtract. */
    static final long NEVER = Long.MIN_VALUE / 2;

    /** A relay marks the books of a slow partition before they make the others stale, so this comes on top of that. */
    private static final long MIN_LAST_HOP_NS = MILLISECONDS.toNanos(500);

    /** A probe that shares the packet of a pong costs almost nothing. */
    private static final long MIN_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(250);

    /** A delayed probe makes all confirmations too old, so a lagging client repeats it in a packet of its own. */
    private static final long LAGGING_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(500);

    /** Corrects the drift of the clocks, and replaces the connection's heartbeat. */
    private static final long MAX_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(4_000);

    private final Clock clock;
    private final long intervalNs;
    private final BookAgeProbeEncoder probeEncoder = new BookAgeProbeEncoder();
    private long confirmedNs = NEVER;
    private long updateTimeNs = NEVER;
    private long lastProbeNs = NEVER;

    /** The age of the server's latest books when they were read. */
    private long deliveryAgeNs;

    private long serverLagNs;
    private boolean hasUnconfirmedUpdates;

    Freshness(Clock clock, Conflation conflation) {
        this.clock = clock;
        this.intervalNs = MILLISECONDS.toNanos(conflation.intervalMs());
    }

    /** Reads the clock, because the event loop's time stands still while the application blocks its thread. */
    long readClockNs() {
        return clock.getMonotonicNs();
    }

    long getMaxAgeNs() {
        return MoveSchedule.MAX_LAG_NS + Math.max(MIN_LAST_HOP_NS, intervalNs);
    }

    /** Returns the time that holds for every book that the present connection has sent. */
    long getConfirmedNs() {
        return confirmedNs;
    }

    /** Returns the time that holds for the update that is being read. */
    long getUpdateTimeNs() {
        return updateTimeNs;
    }

    /** Returns how late this server is, without the part of a book's age that conflation causes. */
    long getLagNs() {
        return Math.max(deliveryAgeNs, serverLagNs);
    }

    /**
     * Returns how long the updates before a confirmation with {@code serverLagMs} took from the server, or 0 if there
     * were none. Call this before {@link #onConfirmation}.
     */
    long computeTransitNs(int serverLagMs) {
        return hasUnconfirmedUpdates ? deliveryAgeNs - MILLISECONDS.toNanos(serverLagMs) : 0;
    }

    void onActivate(Connection connection) {
        confirmedNs = NEVER;
        updateTimeNs = NEVER;
        deliveryAgeNs = 0;
        serverLagNs = 0;
        sendProbe(connection);
    }

    /** Also lowers the confirmed time, because these updates may clear marks that it has relied on. */
    void onUpdateTime(long timeNs, long nowNs) {
        updateTimeNs = validateTime(timeNs, nowNs);
        confirmedNs = Math.min(confirmedNs, updateTimeNs);
        deliveryAgeNs = nowNs - updateTimeNs;
        hasUnconfirmedUpdates = true;
    }

    void onConfirmation(long timeNs, int serverLagMs, long nowNs) {
        confirmedNs = validateTime(timeNs, nowNs);
        serverLagNs = MILLISECONDS.toNanos(serverLagMs);
        if (!hasUnconfirmedUpdates) {
            deliveryAgeNs = nowNs - confirmedNs - intervalNs;
        }
        hasUnconfirmedUpdates = false;
    }

    void sendProbeWithPong(Connection connection, long nowNs) {
        if (nowNs - lastProbeNs >= MIN_PROBE_INTERVAL_NS) {
            sendProbe(connection);
        }
    }

    void sendProbeIfOverdue(Connection connection, long nowNs) {
        boolean isLagging = deliveryAgeNs > MoveSchedule.RECOVERY_LAG_NS;
        if (nowNs - lastProbeNs >= (isLagging ? LAGGING_PROBE_INTERVAL_NS : MAX_PROBE_INTERVAL_NS)) {
            sendProbe(connection);
            connection.flush();
        }
    }

    private void sendProbe(Connection connection) {
        lastProbeNs = readClockNs();
        connection.append(probeEncoder).timeNs(lastProbeNs);
    }

    /** A future time means that this clock has stopped since the last probe, as in a suspended machine. */
    private static long validateTime(long timeNs, long nowNs) {
        return timeNs > nowNs ? NEVER : Math.max(NEVER, timeNs);
    }
}
