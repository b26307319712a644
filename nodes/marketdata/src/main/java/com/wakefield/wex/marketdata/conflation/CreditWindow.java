package com.wakefield.wex.marketdata.conflation;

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

    private static final int MIN_DATAGRAM_BYTES = 512;

    /** With the overdraft, this fits a default UDP receive buffer, and the 64 datagrams of an acknowledgement. */
    private static final int MAX_DATAGRAM_BYTES = 48 * 1024;

    private static final double DECAY_TIME_NS = 200e6;

    /** About 170 ms of unread updates, which keeps a reader busy that reads ten times a second. */
    private static final double DATAGRAM_DECAY_TIME_NS = 120e6;

    private static final double NO_BACKLOG_DECAY_TIME_NS = 280e6;

    /** A ping that takes longer to be echoed has waited behind unread updates. */
    private static final long BACKLOG_ROUND_TRIP_NS = 50_000_000;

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
        return sentPosition - acknowledgedPosition < (allowsOverdraft() ? windowBytes * 3 / 2 : windowBytes);
    }

    public void consumeCredit(int length) {
        sentPosition += length;
    }

    public boolean isPingDue() {
        return sentPosition - pingPosition >= (backlogged ? windowBytes / 2 : windowBytes * 5 / 6);
    }

    /** Returns the position to send in a ping. */
    public long startPing(long nowNs) {
        lastPingNs = nowNs;
        pingPosition = sentPosition;
        return pingPosition;
    }

    void setUsesDatagrams(boolean usesDatagrams) {
        this.usesDatagrams = usesDatagrams;
        windowBytes = Math.min(windowBytes, getMaxBytes());
    }

    /** Returns whether a subscriber that answers promptly has not answered, so that a datagram is probably lost. */
    boolean isPingLost(long nowNs) {
        return allowsOverdraft() && pingPosition > acknowledgedPosition && nowNs - lastPingNs > BACKLOG_ROUND_TRIP_NS;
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
            backlogged = position < pingPosition || nowNs - lastPingNs > BACKLOG_ROUND_TRIP_NS;
            double decayTimeNs =
                    backlogged ? (usesDatagrams ? DATAGRAM_DECAY_TIME_NS : DECAY_TIME_NS) : noBacklogDecayTimeNs;
            long decayedBytes = (long) (windowBytes * StrictMath.exp((lastPongNs - nowNs) / decayTimeNs));
            windowBytes = (int) Math.max(
                    usesDatagrams ? MIN_DATAGRAM_BYTES : MIN_BYTES,
                    Math.min(getMaxBytes(), decayedBytes + position - acknowledgedPosition));
            acknowledgedPosition = position;
            lastPongIntervalNs = nowNs - lastPongNs;
            lastPongNs = nowNs;
        }
    }

    /** Half a window more keeps the updates flowing until a lost ping or pong has been repeated. */
    private boolean allowsOverdraft() {
        return usesDatagrams && !backlogged && !wasBacklogged;
    }

    private int getMaxBytes() {
        return usesDatagrams ? MAX_DATAGRAM_BYTES : MAX_BYTES;
    }
}
