package com.wakefield.wex.replication.log;

/** How advanced a journal is. Journals compare by the epoch of their last entry, then by their end position. */
public record JournalEnd(long lastEpoch, long position) implements Comparable<JournalEnd> {
    public static final JournalEnd EMPTY = new JournalEnd(0, 0);

    @Override
    public int compareTo(JournalEnd other) {
        return lastEpoch == other.lastEpoch
                ? Long.compare(position, other.position)
                : Long.compare(lastEpoch, other.lastEpoch);
    }

    public boolean isAfter(JournalEnd other) {
        return compareTo(other) > 0;
    }
}
