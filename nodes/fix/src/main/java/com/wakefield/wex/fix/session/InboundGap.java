package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when to ask a member for a resend. A ResendRequest asks for everything from the gap on. The answer can have a
 * gap too, so a request is repeated if the member has stopped resending and the gap is still open.
 */
final class InboundGap {
    private static final long RESEND_IDLE_TIMEOUT_NS = SECONDS.toNanos(1);

    private long highestReceivedSeqNum;
    private long requestedEndSeqNum;
    private long resendDeadlineNs;

    /** Discards the gap after a Logon that is in sequence or resets the sequence numbers. */
    void clear() {
        highestReceivedSeqNum = 0;
        requestedEndSeqNum = 0;
    }

    void onResentMessage(long nowNs) {
        resendDeadlineNs = nowNs + RESEND_IDLE_TIMEOUT_NS;
    }

    /** A Heartbeat shows at once that the member has nothing more to resend. */
    void onEarlyMessage(long msgSeqNum, boolean isHeartbeat, long nowNs) {
        highestReceivedSeqNum = Math.max(highestReceivedSeqNum, msgSeqNum);
        if (isHeartbeat || nowNs >= resendDeadlineNs) {
            requestedEndSeqNum = 0;
        }
    }

    /** Returns whether the caller must now send a ResendRequest from {@code expectedSeqNum}. */
    boolean tryStartRequest(long expectedSeqNum, long nowNs) {
        if (highestReceivedSeqNum < expectedSeqNum || requestedEndSeqNum >= expectedSeqNum) {
            return false;
        }
        startRequest(nowNs);
        return true;
    }

    /** Records that the member has been asked for all missing messages. */
    void startRequest(long nowNs) {
        requestedEndSeqNum = highestReceivedSeqNum;
        resendDeadlineNs = nowNs + RESEND_IDLE_TIMEOUT_NS;
    }
}
