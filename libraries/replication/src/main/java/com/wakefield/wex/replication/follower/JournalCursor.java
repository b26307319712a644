package com.wakefield.wex.replication.follower;

import com.wakefield.wex.protocol.LogRecord;

/**
 * A point between two journal entries.
 *
 * @param epoch of the entry that ends at {@code position}
 * @param entryLength of that entry
 * @param checksum of that entry, which depends on all earlier ones
 */
public record JournalCursor(long epoch, long position, int entryLength, int checksum) {
    public static final JournalCursor START = new JournalCursor(0, 0, 0, 0);

    public static JournalCursor createAfter(LogRecord entry) {
        return new JournalCursor(entry.getEpoch(), entry.getEndPosition(), entry.getLength(), entry.getChecksum());
    }
}
