package com.wakefield.wex.marketdata;

/**
 * A point between two journal entries.
 *
 * @param epoch of the entry that ends at {@code position}
 */
record JournalCursor(long epoch, long position) {
    static final JournalCursor START = new JournalCursor(0, 0);
}
