package com.wakefield.wex.gateway.reports;

/** Bounds how many reports all drop copies of a gateway may hold beyond the initial capacity of their streams. */
public final class MergeBudget {
    private static final int REPORT_COUNT = 65_536;

    private int availableCount = REPORT_COUNT;

    /** Returns how many of {@code reportCount} were available. */
    int acquireCapacity(int reportCount) {
        int acquiredCount = Math.min(reportCount, availableCount);
        availableCount -= acquiredCount;
        return acquiredCount;
    }

    void releaseCapacity(int reportCount) {
        availableCount += reportCount;
    }
}
