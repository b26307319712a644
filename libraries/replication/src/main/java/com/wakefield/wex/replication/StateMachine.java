package com.wakefield.wex.replication;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.log.OutputAppender;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic application of a replica set. A replica creates further instances on a background thread to take
 * and load snapshots, so instances must share no mutable state.
 */
public interface StateMachine extends AutoCloseable {
    /** Applies a saved entry. The effect, and what is appended to {@code output}, may depend only on the journal. */
    void apply(LogRecord entry, OutputAppender output);

    /** Returns whether a part of the applied entries' output is yet to be appended. Only a live instance defers any. */
    default boolean hasDeferredOutput() {
        return false;
    }

    default void appendDeferredOutput() {}

    /** Returns the pipeline to which the live instance is offered saved entries, if it has one. */
    default @Nullable EntryPipeline getPipeline() {
        return null;
    }

    /** Returns a running hash of all results so far, which replicas compare to detect nondeterminism. */
    long getStateHash();

    void writeSnapshot(DataOutput output) throws IOException;

    /** Restores a new instance from the output of {@link #writeSnapshot}. */
    void readSnapshot(DataInput input) throws IOException;

    /** Returns whether the snapshot that was read is of a layout that lacks state, which only the journal has. */
    default boolean requiresJournalReplay() {
        return false;
    }

    @Override
    void close();
}
