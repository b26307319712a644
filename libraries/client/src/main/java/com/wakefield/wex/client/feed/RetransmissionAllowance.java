package com.wakefield.wex.client.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Delays a subscriber's failover when packet loss is the likely cause of a silence. A reconnection takes about 18
 * packets, so reconnecting after each lost one keeps a congested network congested. See journal/feed-failover.md.
 */
final class RetransmissionAllowance {
    /** Linux's minimum retransmission timeout of 200 ms, plus round trips. */
    private static final long RETRANSMISSION_DELAY_NS = MILLISECONDS.toNanos(300);

    private static final int MAX_DOUBLING_COUNT = 3;

    /** Another silence within this time indicates a lossy network. */
    private static final long LOSS_WINDOW_NS = SECONDS.toNanos(10);

    /** Datagrams show each loss, so a path that has had one within this time is known to be lossy. */
    private static final long DATAGRAM_LOSS_WINDOW_NS = SECONDS.toNanos(60);

    private final boolean singleLossCausesSilence;
    private long lossWindowEndNs = Long.MIN_VALUE;
    private long datagramLossWindowEndNs = Long.MIN_VALUE;
    private int resumeCount;
    private boolean hasLostPacket;

    RetransmissionAllowance(Conflation conflation, FailoverOptions failover) {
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
    }

    void onPacketLoss() {
        hasLostPacket = true;
    }

    void onDatagramLoss(long nowNs) {
        datagramLossWindowEndNs = nowNs + DATAGRAM_LOSS_WINDOW_NS;
    }

    /** Returns the least delay before a connection attempt, in which lost datagrams can be requested again. */
    long getDatagramDelayNs(long nowNs) {
        return nowNs < datagramLossWindowEndNs ? RETRANSMISSION_DELAY_NS : 0;
    }

    /** Packet loss is the network's, so its count carries over to another server. */
    void onNewConnection() {
        if (!hasLostPacket) {
            resumeCount = 0;
        }
    }
}
