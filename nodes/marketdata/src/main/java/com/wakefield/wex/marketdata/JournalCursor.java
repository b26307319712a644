package com.wakefield.wex.marketdata;

import com.wakefield.wex.protocol.LogRecord;

/**
 * A point between two journal entries.
 *
 * @param epoch of the entry that ends at {@code position}
 * @param entryLength of that entry
 * @param checksum of that entry, which depends on all earlier ones
 */
record JournalCursor(long epoch, long position, int entryLength, int checksum) {
    static final JournalCursor START = new JournalCursor(0, 0, 0, 0);

    static JournalCursor createAfter(LogRecord entry) {
        return new JournalCursor(entry.getEpoch(), entry.getEndPosition(), entry.getLength(), entry.getChecksum());
    }
}
