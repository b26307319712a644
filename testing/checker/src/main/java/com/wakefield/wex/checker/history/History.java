package com.wakefield.wex.checker.history;

/** What one thread of clients sent and received, in the order in which it happened. */
public interface History {
    /** Returns the name by which messages refer to this history. */
    String getName();

    /** Opens an independent reader at the first record. */
    HistoryReader openReader();
}
