package com.wakefield.wex.transport.tcp;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Divides an iteration's time for reading among the connections with a quota that have a backlog. So the iteration, for
 * which all other input and every answer waits, does not grow with their number.
 */
public final class ReadBudget {
    private static final long BUDGET_NS = MICROSECONDS.toNanos(800);

    /** A small part of the queue limit, and many times the cost of a system call. */
    private static final long MAX_SLICE_NS = MICROSECONDS.toNanos(200);

    private int previousBacklogCount;
    private int backlogCount;

    public void startIteration() {
        previousBacklogCount = backlogCount;
        backlogCount = 0;
    }

    /** Returns whether a connection has used its whole slice in this iteration. */
    public boolean hasBacklog() {
        return backlogCount > 0;
    }

    /** Returns for how long a connection may go on reading. */
    long getSliceNs() {
        return Math.min(MAX_SLICE_NS, BUDGET_NS / Math.max(1, Math.max(previousBacklogCount, backlogCount)));
    }

    /** A connection has used its whole slice. */
    void onBacklog() {
        backlogCount++;
    }
}
