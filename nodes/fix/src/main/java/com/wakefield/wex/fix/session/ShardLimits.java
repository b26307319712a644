package com.wakefield.wex.fix.session;

import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.fix.state.SessionState;

/**
 * The limits that all sessions of a shard share. A session may hold a multiple of what is still free, so the largest
 * reach their limit first, and leave room for the others.
 */
final class ShardLimits {
    /** A session alone can take three quarters. */
    private static final int MULTIPLE_OF_FREE = 3;

    // After its restriction, a session may grow by this fraction, and by at least a few pages of each table.
    private static final int GROWTH_DIVISOR = 8;
    private static final int MIN_GROWTH_BYTES = 32 * 1024;

    // In practice, unanswered requests are cancels for a partition that is down.
    private static final int MAX_PENDING_REQUEST_COUNT = 1_000_000;
    private static final int MAX_SESSION_PENDING_REQUEST_COUNT = 250_000;

    private final FixState state;
    private final long maxStateBytes;
    private final int maxPendingRequestCount;

    ShardLimits(FixState state, long maxStateBytes) {
        this(state, maxStateBytes, MAX_PENDING_REQUEST_COUNT);
    }

    ShardLimits(FixState state, long maxStateBytes, int maxPendingRequestCount) {
        this.state = state;
        this.maxStateBytes = maxStateBytes;
        this.maxPendingRequestCount = maxPendingRequestCount;
    }

    boolean exceedsMemoryShare(int session) {
        SessionState found = state.findSession(session);
        return found != null && exceedsShare(found.getMemoryBytes(), maxStateBytes - state.getNativeMemoryBytes());
    }

    boolean exceedsRestrictedGrowth(int session) {
        SessionState found = state.findSession(session);
        if (found == null || !found.hasExceededMemoryShare()) {
            return false;
        }
        long baseBytes = found.getMemoryBytesAtRestriction();
        return found.getMemoryBytes() - baseBytes > Math.max(MIN_GROWTH_BYTES, baseBytes / GROWTH_DIVISOR);
    }

    boolean exceedsPendingRequestShare(int session) {
        SessionState found = state.findSession(session);
        int count = found == null ? 0 : found.getPendingRequestCount();
        return count > MAX_SESSION_PENDING_REQUEST_COUNT
                || exceedsShare(count, maxPendingRequestCount - state.getPendingRequestCount());
    }

    private static boolean exceedsShare(long used, long free) {
        return used > MULTIPLE_OF_FREE * Math.max(0, free);
    }
}
