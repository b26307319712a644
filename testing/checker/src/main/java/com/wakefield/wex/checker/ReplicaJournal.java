package com.wakefield.wex.checker;

import com.wakefield.wex.protocol.LogRecord;
import java.io.IOException;
import java.util.function.Consumer;

/** The journal of the replica {@code name}, which is unique in the cluster. */
public record ReplicaJournal(String name, int partition, EntrySource entries) {
    /** Reads a journal, possibly more than once. */
    @FunctionalInterface
    public interface EntrySource {
        /**
         * Passes each stored entry to {@code consumer}, oldest first, after verifying its checksum.
         *
         * @throws IOException if the rest of the journal is unreadable; the entries before that are still checked
         */
        void forEachEntry(Consumer<LogRecord> consumer) throws IOException;
    }
}
