package com.wakefield.wex.protocol;

/**
 * How a partition numbers things after an operator has recovered it from a journal that may lack saved entries. Nobody
 * knows which numbers the lost entries used, so every counter moves to a range of its own: epochs, and report and
 * symbol sequences. In decimal, a counter reads as the recovery number followed by eleven digits that go on counting.
 */
public final class Recoveries {
    /** More than a partition can count in a day: a million events per second reach it after 27 hours. */
    private static final long RANGE_SIZE = 100_000_000_000L;

    private Recoveries() {}

    /** Returns the number of the last recovery before {@code counter} was assigned, or 0. */
    public static int getRecoveryNumber(long counter) {
        return (int) (counter / RANGE_SIZE);
    }

    /** Returns the value that {@code counter} would have without recoveries. */
    public static long getOrdinal(long counter) {
        return counter % RANGE_SIZE;
    }

    /** Returns the last value of the range of {@code counter}, which no partition assigns. */
    public static long getRangeEnd(long counter) {
        return counter - getOrdinal(counter) + RANGE_SIZE - 1;
    }

    /** Moves {@code counter} to the range of {@code recoveryNumber}. */
    public static long moveCounter(long counter, int recoveryNumber) {
        return recoveryNumber * RANGE_SIZE + getOrdinal(counter);
    }
}
