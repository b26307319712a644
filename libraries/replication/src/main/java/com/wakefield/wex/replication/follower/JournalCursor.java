package com.wakefield.wex.replication.follower;

import com.wakefield.wex.protocol.LogRecord;
import java.util.List;

/**
 * A point between two journal entries.
 *
 * @param epoch of the entry that ends at {@code position}
 * @param entryLength of that entry
 * @param checksum of that entry, which depends on all earlier ones
 * @param historyIds of the histories up to that entry
 */
public record JournalCursor(long epoch, long position, int entryLength, int checksum, List<Long> historyIds) {
    public static final JournalCursor START = new JournalCursor(0, 0, 0, 0, List.of());

    public static JournalCursor createAfter(LogRecord entry, List<Long> historyIds) {
        return new JournalCursor(
                entry.getEpoch(), entry.getEndPosition(), entry.getLength(), entry.getChecksum(), historyIds);
    }
}
