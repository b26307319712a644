package com.wakefield.wex.marketdata.conflation;

/**
 * Computes the confirmations for one subscriber or child relay. Once a pass has visited each of the reader's books, and
 * sent the changed ones, they are as current as this node's were at the start of that pass. The reader's probes convert
 * that time to its own clock, so one probe serves any number of passes. See journal/feed-freshness.md.
 */
public final class ProbeEcho {
    private static final long NO_TIME = Long.MIN_VALUE;

    /** Two monotonic clocks drift apart by at most 200 parts per million. */
    private static final int CLOCK_DRIFT_DIVISOR = 5_000;

    // The reader's clock minus this node's, as of the last two probes. A probe's delay only makes it too low.
    private long offsetNs = NO_TIME;
    private long previousOffsetNs = NO_TIME;
    private long probeArrivalNs;
    private long previousProbeArrivalNs;

    private long passTimeNs = NO_TIME;
    private int passRemainingCount;
    private long confirmedNs = NO_TIME;
    private boolean hasNewConfirmation;

    /** {@code arrivalNs} must have been read from the clock after the probe was read from the socket. */
    public void onProbe(long readerTimeNs, long arrivalNs) {
        boolean isFirst = !hasProbe();
        previousOffsetNs = isFirst ? readerTimeNs - arrivalNs : offsetNs;
        previousProbeArrivalNs = isFirst ? arrivalNs : probeArrivalNs;
        offsetNs = readerTimeNs - arrivalNs;
        probeArrivalNs = arrivalNs;
        hasNewConfirmation = hasConfirmation();
    }

    /** Starts a pass over {@code bookCount} books, unless one is unfinished. */
    public void startPass(long sourceConfirmedNs, int bookCount) {
        if (passTimeNs == NO_TIME) {
            passTimeNs = sourceConfirmedNs;
            passRemainingCount = bookCount;
        }
    }

    /** Notes that {@code visitedCount} more books have been visited, in cyclic order. */
    public void continuePass(long sourceConfirmedNs, int visitedCount) {
        // The source's time decreases when it clears the marks of older books.
        confirmedNs = Math.min(confirmedNs, sourceConfirmedNs);
        passTimeNs = Math.min(passTimeNs, sourceConfirmedNs);
        passRemainingCount = Math.max(0, passRemainingCount - visitedCount);
        if (passTimeNs != NO_TIME && passRemainingCount == 0) {
            confirmBooks(passTimeNs);
        }
    }

    /** Call this when the order or the number of the books has changed. */
    public void restartUnfinishedPass(int bookCount) {
        passRemainingCount = bookCount;
    }

    /** Returns whether {@link #takeConfirmation} may have a new result. */
    public boolean hasNewConfirmation() {
        return hasNewConfirmation;
    }

    /** Returns the confirmed time on the reader's clock. */
    public long takeConfirmation() {
        hasNewConfirmation = false;
        return convertToReaderNs(confirmedNs);
    }

    boolean hasProbe() {
        return offsetNs != NO_TIME;
    }

    boolean hasConfirmation() {
        return hasProbe() && confirmedNs != NO_TIME;
    }

    /** Notes that the reader has been sent every change. */
    void confirmBooks(long timeNs) {
        hasNewConfirmation |= hasProbe() && timeNs != confirmedNs;
        confirmedNs = timeNs;
        passTimeNs = NO_TIME;
    }

    /** Returns a time on the reader's clock that is not after {@code timeNs} on this node's. */
    long convertToReaderNs(long timeNs) {
        return Math.max(
                applyOffset(timeNs, offsetNs, probeArrivalNs),
                applyOffset(timeNs, previousOffsetNs, previousProbeArrivalNs));
    }

    private static long applyOffset(long timeNs, long offsetNs, long arrivalNs) {
        return timeNs + offsetNs - Math.abs(timeNs - arrivalNs) / CLOCK_DRIFT_DIVISOR;
    }
}
