package com.wakefield.wex.replication;

import com.wakefield.wex.protocol.LogRecord;
import org.jspecify.annotations.Nullable;

/** Lets a state machine work on saved entries on another thread. They are then applied in the same order. */
public interface EntryPipeline {
    /** Starts on a copy of {@code entry}, the successor of the last accepted or applied one, or returns false. */
    boolean offerEntry(LogRecord entry);

    /** Returns the oldest accepted entry that is not yet applied, if the work on it is complete. */
    @Nullable
    LogRecord peekCompletedEntry();

    /** Blocks until the work on every accepted entry is complete. */
    void awaitCompletion();
}
