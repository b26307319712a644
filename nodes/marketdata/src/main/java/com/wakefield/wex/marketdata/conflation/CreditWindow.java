package com.wakefield.wex.marketdata.conflation;

import org.jspecify.annotations.Nullable;

/**
 * Limits a subscriber's unread bytes to about 280 ms of its own read rate, so that socket buffers never hold old books.
 * No fixed window could do that: it would either delay a slow reader or throttle a fast one.
 *
 * <p>The window is the exponentially decayed sum of the acknowledged bytes. With a ping every half window, it is stable
 * when a pong arrives every {@code ln(2) * DECAY_TIME_NS}, and doubles in each round trip while pongs arrive at once.
 *
 * <p>A pong costs as many system calls as a round of updates. So a subscriber whose last pong showed no backlog gets
 * about 600 ms of its rate, and a ping every five sixths of that.
 */
public final class CreditWindow {
    static final int MIN_BYTES = 1024;
    static final int MAX_BYTES = 1 << 20;

    /** After a failover a relay needs an image of every book, which takes many round trips from the minimum. */
    private static final int INITIAL_RELAY_BYTES = 256 * 1024;

    /** With the overdraft, this fits a default UDP receive buffer, and the 64 datagrams of an acknowledgement. */
    private static final int MAX_DATAGRAM_BYTES = 48 * 1024;

    private static final double DECAY_TIME_NS = 200e6;

    /** While a {@link ReadRatePacer} limits the backlog, the window only stops the updates of a stalled reader. */
    private static final double PACED_DECAY_TIME_NS = 600e6;

    private static final double NO_BACKLOG_DECAY_TIME_NS = 280e6;

    /** A ping that takes longer to be echoed has waited behind unread updates. */
    private static final long BACKLOG_ROUND_TRIP_NS = 50_000_000;

    /** A slow reader's pongs can be prompt for a while, if it happens to read just after each round. */
    private static final long PACING_DURATION_NS = 2_000_000_000;

    private final double noBacklogDecayTimeNs;
    private int windowBytes = MIN_BYTES;
    private long sentPosition;
    private long pingPosition;
    private long acknowledgedPosition;
    private long lastPingNs;
    private long lastPongNs;
    private long lastPongIntervalNs;
    private boolean backlogged = true;
    private boolean wasBacklogged;
    private boolean usesDatagrams;

    /** Null over TCP, and for intervals whose rounds are too far apart to keep a reader busy. */
    private @Nullable ReadRatePacer pacer;

    /** The pacer, while the reader is slow. */
    private @Nullable ReadRatePacer activePacer;

    private long pacingEndNs = Long.MIN_VALUE;

    /** Creates the window of a child relay. */
    public CreditWindow() {
        this(0);
        windowBytes = INITIAL_RELAY_BYTES;
    }

    /** An {@code intervalMs} above 125 extends the window without backlog, or nearly every round would have a ping. */
    CreditWindow(int intervalMs) {
        noBacklogDecayTimeNs = NO_BACKLOG_DECAY_TIME_NS * Math.max(1, Math.min(2, intervalMs / 125.0));
    }

    public boolean hasCredit() {
        return sentPosition - acknowledgedPosition < (allowsOverdraft() ? windowBytes * 4 / 3 : windowBytes)
                && (activePacer == null || activePacer.hasCredit());
    }

    public void consumeCredit(int length) {
        sentPosition += length;
        if (activePacer != null) {
            activePacer.consumeCredit(length);
        }
    }

    public boolean isPingDue() {
        if (activePacer != null
                && sentPosition > pingPosition
                && (activePacer.isPingDue(lastPingNs)
                        || (pingPosition == acknowledgedPosition && activePacer.limitsLongPass()))) {
            return true;
        }
        return sentPosition - pingPosition
                >= (backlogged && activePacer == null ? windowBytes / 2 : windowBytes * 5 / 6);
    }

    /** Returns the position to send in a ping. */
    public long startPing(long nowNs) {
        lastPingNs = nowNs;
        pingPosition = sentPosition;
        return pingPosition;
    }

    void setUsesDatagrams(boolean usesDatagrams, @Nullable ReadRatePacer pacer) {
        this.usesDatagrams = usesDatagrams;
        windowBytes = Math.min(windowBytes, getMaxBytes());
        this.pacer = pacer;
        activePacer = null;
    }

    /**
     * Adds the credit that a paced reader has earned by {@code nowNs}. Pacing lasts while it withholds books, because
     * the window alone would queue 900 ms of them.
     */
    void advanceTo(long nowNs) {
        if (isWaitingForPacer()) {
            pacingEndNs = nowNs + PACING_DURATION_NS;
        }
        if (nowNs >= pacingEndNs) {
            activePacer = null;
        } else if (activePacer != null) {
            activePacer.advanceTo(nowNs);
        }
    }

    /** Sets how many subscriptions the present round has not reached. */
    void setUnvisitedCount(int count) {
        if (pacer != null) {
            pacer.setUnvisitedCount(count);
        }
    }

    boolean isPaced() {
        return activePacer != null;
    }

    /** Returns whether credit will return with time, without a pong. */
    boolean isWaitingForPacer() {
        return activePacer != null && !activePacer.hasCredit();
    }

    /** Returns whether a subscriber that answers promptly has not answered, so that a datagram is probably lost. */
    boolean isPingLost(long nowNs) {
        return allowsOverdraft() && pingPosition > acknowledgedPosition && nowNs - lastPingNs > getBacklogRoundTripNs();
    }

    /** Returns whether the last two pongs showed a backlog. A single one may follow a mere pause. */
    boolean isReadingSlowly() {
        return backlogged && wasBacklogged && lastPongIntervalNs > BACKLOG_ROUND_TRIP_NS;
    }

    /** Returns whether less than a third of the window is unread. */
    boolean isNearlyDrained() {
        return sentPosition - acknowledgedPosition < windowBytes / 3;
    }

    /** Returns credit up to {@code position}. Ignores an unsolicited pong, which WebSocket clients may send. */
    public void onPong(long position, long nowNs) {
        if (position > acknowledgedPosition && position <= pingPosition) {
            wasBacklogged = backlogged;
            backlogged = position < pingPosition || nowNs - lastPingNs > getBacklogRoundTripNs();
            lastPongIntervalNs = nowNs - lastPongNs;
            updatePacer(position, nowNs);
            double unpacedDecayTimeNs = backlogged ? DECAY_TIME_NS : noBacklogDecayTimeNs;
            double decayTimeNs = activePacer == null ? unpacedDecayTimeNs : PACED_DECAY_TIME_NS;
            long decayedBytes = (long) (windowBytes * StrictMath.exp((lastPongNs - nowNs) / decayTimeNs));
            windowBytes =
                    (int) Math.max(MIN_BYTES, Math.min(getMaxBytes(), decayedBytes + position - acknowledgedPosition));
            acknowledgedPosition = position;
            lastPongNs = nowNs;
        }
    }

    private void updatePacer(long position, long nowNs) {
        if (pacer == null) {
            return;
        }
        long roundTripNs = position == pingPosition ? nowNs - lastPingNs : Long.MAX_VALUE;
        pacer.onPong(position - acknowledgedPosition, lastPongIntervalNs, sentPosition - position, roundTripNs, nowNs);
        if (pacer.hasRate() && (isReadingSlowly() || (backlogged && activePacer != null))) {
            pacingEndNs = nowNs + PACING_DURATION_NS;
        }
        activePacer = nowNs < pacingEndNs ? pacer : null;
    }

    private long getBacklogRoundTripNs() {
        return pacer == null ? BACKLOG_ROUND_TRIP_NS : pacer.getBacklogRoundTripNs();
    }

    /** A third of a window more keeps the updates flowing until a lost ping or pong has been repeated. */
    private boolean allowsOverdraft() {
        return usesDatagrams && activePacer == null && !backlogged && !wasBacklogged;
    }

    private int getMaxBytes() {
        return usesDatagrams ? MAX_DATAGRAM_BYTES : MAX_BYTES;
    }
}
