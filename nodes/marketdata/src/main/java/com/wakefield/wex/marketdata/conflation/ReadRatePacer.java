package com.wakefield.wex.marketdata.conflation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Sends to a slow reader at its measured rate, and so keeps its backlog short with a few pongs a second. A window of
 * the same size would need a pong for each round. It estimates the unread bytes between two pongs, and each pong
 * corrects that. While the pongs show no backlog, it sends faster than measured, by a margin that doubles.
 *
 * <p>The measured rate is only what was sent, which can be far below the reader's. So while a pass over the books would
 * take long, each round has a ping, and a prompt pong doubles the whole rate. See journal/feed-catch-up.md.
 */
final class ReadRatePacer {
    private static final long PING_INTERVAL_NS = MILLISECONDS.toNanos(250);
    private static final double DECAY_TIME_NS = 800e6;

    /** A longer time between two pongs is a stall or a quiet market, which says nothing about the read rate. */
    private static final long MAX_SAMPLE_DURATION_NS = MILLISECONDS.toNanos(600);

    /** A ping that takes this much longer than the fastest one has waited behind unread updates. */
    private static final long BACKLOG_DELAY_NS = MILLISECONDS.toNanos(50);

    /** A reader at its limit needs a round's duration for a round's updates, and this for jitter. */
    private static final long ROUND_SLACK_NS = MILLISECONDS.toNanos(10);

    /** A longer pass endangers the catch-up limit more than the one round of backlog that a doubled rate can cause. */
    private static final long MAX_PASS_DURATION_NS = MILLISECONDS.toNanos(400);

    private static final double MIN_MARGIN = 0.01;
    private static final double MAX_MARGIN = 4;

    /** A round may always send a few books. */
    private static final int MIN_ROUND_BYTES = 384;

    /** Shorter rounds send this much at once too, which saves the headers of a datagram each. */
    private static final long MIN_ROUND_DURATION_NS = MILLISECONDS.toNanos(100);

    private final long roundDurationNs;
    private long minRoundTripNs;
    private double decayedBytes;
    private double decayedTimeNs = 1;
    private double margin;
    private double bytesPerNs;
    private double unreadBytes;
    private long estimateNs;
    private boolean hasRate;
    private int lastBookLength;
    private int unvisitedCount;

    /** {@code roundTripNs} is that of the address challenge. */
    ReadRatePacer(int intervalMs, long roundTripNs) {
        roundDurationNs = Math.max(MIN_ROUND_DURATION_NS, MILLISECONDS.toNanos(intervalMs));
        minRoundTripNs = roundTripNs;
    }

    /** Lowers the estimate of the unread bytes by what the reader should have read until {@code nowNs}. */
    void advanceTo(long nowNs) {
        unreadBytes = Math.max(0, unreadBytes - bytesPerNs * (nowNs - estimateNs));
        estimateNs = nowNs;
    }

    /** Returns whether the reader's last two pongs were close enough together to show its rate. */
    boolean hasRate() {
        return hasRate;
    }

    /** Returns the round trip above which a ping has waited behind more than its own round. */
    long getBacklogRoundTripNs() {
        return Math.max(minRoundTripNs + BACKLOG_DELAY_NS, roundDurationNs + ROUND_SLACK_NS);
    }

    boolean hasCredit() {
        return unreadBytes < Math.max(MIN_ROUND_BYTES, bytesPerNs * roundDurationNs);
    }

    void consumeCredit(int length) {
        unreadBytes += length;
        lastBookLength = length;
    }

    void setUnvisitedCount(int count) {
        unvisitedCount = count;
    }

    /** Returns whether the pacer withholds books, and may do so for long. */
    boolean limitsLongPass() {
        return !hasCredit() && isPassLong();
    }

    private boolean isPassLong() {
        return (double) unvisitedCount * lastBookLength > bytesPerNs * MAX_PASS_DURATION_NS;
    }

    boolean isPingDue(long lastPingNs) {
        return estimateNs - lastPingNs >= PING_INTERVAL_NS;
    }

    /**
     * The reader has read {@code readBytes} in the {@code elapsedNs} since its previous pong.
     *
     * @param roundTripNs since the ping, or {@code Long.MAX_VALUE} if another has been sent meanwhile
     */
    void onPong(long readBytes, long elapsedNs, long remainingBytes, long roundTripNs, long nowNs) {
        advanceTo(nowNs);
        minRoundTripNs = Math.min(minRoundTripNs, roundTripNs);
        boolean hasBacklog = roundTripNs > getBacklogRoundTripNs();
        margin = hasBacklog ? 0 : Math.min(MAX_MARGIN, Math.max(MIN_MARGIN, 2 * margin));
        if (isPassLong() && !hasBacklog && roundTripNs - minRoundTripNs < BACKLOG_DELAY_NS) {
            margin = Math.min(MAX_MARGIN, 1 + margin);
        }
        hasRate = elapsedNs <= MAX_SAMPLE_DURATION_NS;
        if (hasRate) {
            double decay = StrictMath.exp(-elapsedNs / DECAY_TIME_NS);
            decayedBytes = decayedBytes * decay + readBytes;
            decayedTimeNs = decayedTimeNs * decay + elapsedNs;
        }
        bytesPerNs = decayedBytes / decayedTimeNs * (1 + margin);
        unreadBytes = hasBacklog ? (double) remainingBytes : Math.min(unreadBytes, (double) remainingBytes);
    }
}
