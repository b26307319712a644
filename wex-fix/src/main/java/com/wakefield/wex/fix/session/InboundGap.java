package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when to ask a member for a resend. Messages after a gap are dropped, because a ResendRequest asks for
 * everything from the gap on.
 *
 * <p>The answer can have a gap too: QuickFIX/J sometimes swaps two resent messages while another thread sends a new
 * one. So a request is repeated if the member has stopped resending and the gap is still open.
 */
final class InboundGap {
    private static final long RESEND_IDLE_TIMEOUT_NS = SECONDS.toNanos(1);

    private long highestDroppedSeqNum;
    private long requestedEndSeqNum;
    private long resendDeadlineNs;

    /** Discards the gap after a Logon that is in sequence or resets the sequence numbers. */
    void clear() {
        highestDroppedSeqNum = 0;
        requestedEndSeqNum = 0;
    }

    void onResentMessage(long nowNs) {
        resendDeadlineNs = nowNs + RESEND_IDLE_TIMEOUT_NS;
    }

    /** A Heartbeat shows at once that the member has nothing more to resend. */
    void onDroppedMessage(long msgSeqNum, boolean isHeartbeat, long nowNs) {
        highestDroppedSeqNum = Math.max(highestDroppedSeqNum, msgSeqNum);
        if (isHeartbeat || nowNs >= resendDeadlineNs) {
            requestedEndSeqNum = 0;
        }
    }

    /** Returns whether the caller must now send a ResendRequest from {@code expectedSeqNum}. */
    boolean tryStartRequest(long expectedSeqNum, long nowNs) {
        if (highestDroppedSeqNum < expectedSeqNum || requestedEndSeqNum >= expectedSeqNum) {
            return false;
        }
        requestedEndSeqNum = highestDroppedSeqNum;
        resendDeadlineNs = nowNs + RESEND_IDLE_TIMEOUT_NS;
        return true;
    }
}
