package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Chooses the input rate that gateways size their windows for. A burst gets all the credit. Once the matcher has a
 * standing queue, the credit follows its measured speed, which moves that queue to the gateways. There it is shared
 * fairly and expires as busy replies.
 */
final class CreditController {
    static final int MAX_CREDIT_PER_MS = 4_000;

    private static final long INTERVAL_NS = MILLISECONDS.toNanos(2);

    private int creditPerMs = MAX_CREDIT_PER_MS;
    private long intervalStartNs;
    private long intervalStartCount;
    private boolean caughtUp = true;

    int getCreditPerMs() {
        return creditPerMs;
    }

    /**
     * Call this in each iteration of the event loop, after matching.
     *
     * @param appliedCount a running count of the gateways' applied inputs
     * @param isBacklogEmpty whether every saved entry is applied
     */
    void updateCredit(long nowNs, long appliedCount, boolean isBacklogEmpty) {
        caughtUp |= isBacklogEmpty;
        long elapsedNs = nowNs - intervalStartNs;
        if (elapsedNs < INTERVAL_NS) {
            return;
        }
        long matchedCount = appliedCount - intervalStartCount;
        // A window also grows with its link's latency, which includes this queue. At the full speed both would diverge.
        long nextCreditPerMs =
                caughtUp ? creditPerMs + creditPerMs / 4 : matchedCount * MILLISECONDS.toNanos(1) / elapsedNs / 2;
        // One interval can be a pause of the whole process, so it at most halves the credit.
        creditPerMs = (int) Math.min(MAX_CREDIT_PER_MS, 1 + Math.max(creditPerMs / 2, nextCreditPerMs));
        intervalStartNs = nowNs;
        intervalStartCount = appliedCount;
        caughtUp = isBacklogEmpty;
    }
}
