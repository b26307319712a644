package com.wakefield.wex.client.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Delays a subscriber's failover when packet loss is the likely cause of a silence. A reconnection takes about 18
 * packets, so reconnecting after each lost one keeps a congested network congested. See journal/feed-failover.md.
 */
final class RetransmissionTimeout {
    /** Linux's minimum retransmission timeout of 200 ms, plus round trips. */
    private static final long RETRANSMISSION_DELAY_NS = MILLISECONDS.toNanos(300);

    private static final int MAX_DOUBLING_COUNT = 3;

    /** Another silence within this time indicates a lossy network. */
    private static final long LOSS_WINDOW_NS = SECONDS.toNanos(10);

    /** A path counts as lossy for this long after frequent losses of datagrams, or a retransmitted write. */
    private static final long LOSSY_DURATION_NS = SECONDS.toNanos(60);

    /** Covers a third request for a reply, and leaves a slow reader time to read its books from another server. */
    private static final long DATAGRAM_REQUEST_DELAY_NS = MILLISECONDS.toNanos(150);

    /** A write that was this long in transit has been retransmitted, unlike the first one of a server that paused. */
    private static final long MIN_RETRANSMITTED_TRANSIT_NS = MILLISECONDS.toNanos(200);

    /** Covers two more doublings of TCP's retransmission timeout. */
    private static final int TRANSIT_FACTOR = 4;

    private final boolean singleLossCausesSilence;
    private long lossWindowEndNs = Long.MIN_VALUE;
    private long lossyUntilNs = Long.MIN_VALUE;
    private long lossyPathDelayNs;
    private int resumeCount;
    private boolean hasLostPacket;
    private boolean awaitsWriteAfterSilence;

    RetransmissionTimeout(Conflation conflation, FailoverOptions failover) {
        singleLossCausesSilence =
                MILLISECONDS.toNanos(conflation.intervalMs()) + RETRANSMISSION_DELAY_NS > failover.silenceTimeoutNs();
    }

    /** Records a silence, and returns the delay before the first connection attempt. */
    long onSilence(long nowNs) {
        boolean isRepeated = nowNs < lossWindowEndNs;
        lossWindowEndNs = nowNs + LOSS_WINDOW_NS;
        if (!isRepeated) {
            resumeCount = 0;
            hasLostPacket = false;
            return singleLossCausesSilence ? RETRANSMISSION_DELAY_NS : 0;
        }
        // A doubled delay misses the catch-up limit, so silences alone do not justify it: the server may have paused.
        if (!hasLostPacket) {
            return RETRANSMISSION_DELAY_NS;
        }
        return RETRANSMISSION_DELAY_NS << Math.min(MAX_DOUBLING_COUNT, Math.max(0, resumeCount - 1));
    }

    /**
     * Records that the silent server had not failed. From the second time, each doubles the delay after a lost packet.
     */
    void onResume() {
        resumeCount++;
        awaitsWriteAfterSilence = true;
    }

    void onPacketLoss() {
        hasLostPacket = true;
    }

    void onDatagramLoss(long nowNs) {
        lossyUntilNs = nowNs + LOSSY_DURATION_NS;
        lossyPathDelayNs = DATAGRAM_REQUEST_DELAY_NS;
    }

    /** Records a write over TCP that took {@code transitNs}. Without a silence, that is the reader's own backlog. */
    void onWrite(long nowNs, long transitNs) {
        if (awaitsWriteAfterSilence && transitNs >= MIN_RETRANSMITTED_TRANSIT_NS) {
            long delayNs = Math.min(TRANSIT_FACTOR * transitNs, RETRANSMISSION_DELAY_NS << MAX_DOUBLING_COUNT);
            lossyPathDelayNs = Math.max(delayNs, getLossyPathDelayNs(nowNs));
            lossyUntilNs = nowNs + LOSSY_DURATION_NS;
        }
        awaitsWriteAfterSilence = false;
    }

    /** Returns the least delay before a connection attempt, in which a path that is known to be lossy can recover. */
    long getLossyPathDelayNs(long nowNs) {
        return nowNs < lossyUntilNs ? lossyPathDelayNs : 0;
    }

    /** Packet loss is the network's, so its count carries over to another server. */
    void onNewConnection() {
        awaitsWriteAfterSilence = false;
        if (!hasLostPacket) {
            resumeCount = 0;
        }
    }
}
