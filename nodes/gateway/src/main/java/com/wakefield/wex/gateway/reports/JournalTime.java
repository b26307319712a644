package com.wakefield.wex.gateway.reports;

/** Never decreases along a journal. {@code stepPosition} is as in {@code ClockStep}, or 0. */
record JournalTime(long stepPosition, long timestampNs) implements Comparable<JournalTime> {
    static final JournalTime EARLIEST = new JournalTime(0, Long.MIN_VALUE);

    @Override
    public int compareTo(JournalTime other) {
        return stepPosition == other.stepPosition
                ? Long.compare(timestampNs, other.timestampNs)
                : Long.compare(stepPosition, other.stepPosition);
    }
}
