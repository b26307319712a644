package com.wakefield.wex.gateway.reports;

/** Counts the reports that all drop copies of a gateway hold. The more they hold, the fewer each stream may take. */
public final class MergeBudget {
    private static final int MAX_REPORT_COUNT = 262_144;

    /** A stream may hold this fraction of what is available, so some is left for the next. */
    private static final int STREAM_SHARE_DIVISOR = 8;

    private int heldCount;

    /** A merger's own {@code mergerHeldCount} counts twice, so that it leaves half of the budget to the others. */
    int computeStreamCapacity(int mergerHeldCount) {
        return (MAX_REPORT_COUNT - heldCount - mergerHeldCount) / STREAM_SHARE_DIVISOR;
    }

    void addHeldReports(int count) {
        heldCount += count;
    }
}
