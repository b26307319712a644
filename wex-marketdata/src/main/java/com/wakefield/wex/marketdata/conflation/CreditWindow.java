package com.wakefield.wex.marketdata.conflation;

/**
 * Limits a subscriber's unread bytes to about 280 ms of its own read rate, so that socket buffers never hold old books.
 * No fixed window could do that: it would either delay a slow reader or throttle a fast one.
 *
 * <p>The window is the exponentially decayed sum of the acknowledged bytes. With a ping every half window, it is stable
 * when a pong arrives every {@code ln(2) * DECAY_TIME_NS}, and doubles in each round trip while pongs arrive at once.
 */
final class CreditWindow {
    static final int MIN_BYTES = 1024;
    static final int MAX_BYTES = 1 << 20;

    private static final double DECAY_TIME_NS = 200e6;

    private int windowBytes = MIN_BYTES;
    private long sentPosition;
    private long pingPosition;
    private long acknowledgedPosition;
    private long lastPongNs;

    boolean hasCredit() {
        return sentPosition - acknowledgedPosition < windowBytes;
    }

    void consumeCredit(int length) {
        sentPosition += length;
    }

    boolean isPingDue() {
        return sentPosition - pingPosition >= windowBytes / 2;
    }

    /** Returns the position to send in a ping. */
    long startPing() {
        pingPosition = sentPosition;
        return pingPosition;
    }

    /** Returns credit up to {@code position}. Ignores an unsolicited pong, which WebSocket clients may send. */
    void onPong(long position, long nowNs) {
        if (position > acknowledgedPosition && position <= pingPosition) {
            long decayedBytes = (long) (windowBytes * StrictMath.exp((lastPongNs - nowNs) / DECAY_TIME_NS));
            windowBytes =
                    (int) Math.max(MIN_BYTES, Math.min(MAX_BYTES, decayedBytes + position - acknowledgedPosition));
            acknowledgedPosition = position;
            lastPongNs = nowNs;
        }
    }
}
