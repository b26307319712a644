package com.wakefield.wex.replication.storage;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.EntryPipeline;
import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.log.Journal;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.LogCursor;
import com.wakefield.wex.replication.log.OutputAppender;
import com.wakefield.wex.transport.EventLoop;
import java.util.OptionalLong;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Applies saved entries to the state machine, and remembers the state hash after each recent one. */
public final class Applier<S extends StateMachine> {
    /** A replica with more unapplied entries lags. Gateways keep less than this in flight, even during an overload. */
    public static final int MAX_CURRENT_LAG_BYTES = 512 * 1024;

    /**
     * About 200 orders, or 100 us. The event loop replicates after a few slices, so a backlog delays no later commit.
     */
    private static final int SLICE_LENGTH = 4 * 1024;

    private static final int HASH_HISTORY_LENGTH = 4096;

    private final S stateMachine;
    private final @Nullable EntryPipeline pipeline;
    private final OutputAppender output;
    private final LogCursor cursor;
    private final LogRecord entry = new LogRecord();
    private final long[] positionHistory = new long[HASH_HISTORY_LENGTH];
    private final long[] hashHistory = new long[HASH_HISTORY_LENGTH];
    private long historyCount;
    private long epoch;
    private long position;

    Applier(EventLoop loop, Journal journal, OutputAppender output, S stateMachine, JournalEnd appliedEnd) {
        this.stateMachine = stateMachine;
        this.pipeline = stateMachine.getPipeline();
        this.output = output;
        this.epoch = appliedEnd.lastEpoch();
        this.cursor = new LogCursor(loop, journal, appliedEnd.position(), this::applyEntries);
        this.position = appliedEnd.position();
        recordHash();
    }

    public S getStateMachine() {
        return stateMachine;
    }

    /** Returns the end of the last applied entry. */
    public long getPosition() {
        return position;
    }

    /** Returns whether nearly all entries up to {@code endPosition} are applied. */
    public boolean isCurrent(long endPosition) {
        return isCurrent(position, endPosition);
    }

    public static boolean isCurrent(long appliedPosition, long endPosition) {
        return endPosition - appliedPosition <= MAX_CURRENT_LAG_BYTES;
    }

    /** Returns the epoch of the last applied entry. */
    public long getEpoch() {
        return epoch;
    }

    /**
     * Applies one batch of the entries up to {@code savedPosition}. A positive result asks for another call at once.
     */
    int applyUpTo(long savedPosition) {
        int workCount = 0;
        if (pipeline != null) {
            for (LogRecord next = cursor.peekCached(savedPosition);
                    next != null && pipeline.offerEntry(next);
                    next = cursor.peekCached(savedPosition)) {
                cursor.skipRecord(next);
            }
            workCount = (int) (cursor.getPosition() - position);
            applyCompletedEntries(pipeline);
        }
        return workCount > 0 ? workCount : cursor.poll(savedPosition, SLICE_LENGTH);
    }

    /** Applies every entry in the state machine's pipeline. */
    public void drainPipeline() {
        if (pipeline != null) {
            pipeline.awaitCompletion();
            applyCompletedEntries(pipeline);
        }
    }

    /** Returns the state hash after the entry that ends at {@code endPosition}, if it is still remembered. */
    public OptionalLong findStateHash(long endPosition) {
        for (long count = historyCount; count > Math.max(0, historyCount - HASH_HISTORY_LENGTH); count--) {
            int index = (int) ((count - 1) % HASH_HISTORY_LENGTH);
            if (positionHistory[index] == endPosition) {
                return OptionalLong.of(hashHistory[index]);
            }
        }
        return OptionalLong.empty();
    }

    private void applyEntries(DirectBuffer entries, int firstOffset, int length) {
        for (int offset = firstOffset; offset < firstOffset + length; offset += entry.getLength()) {
            applyEntry(entry.wrap(entries, offset));
        }
    }

    private void applyCompletedEntries(EntryPipeline source) {
        for (LogRecord next = source.peekCompletedEntry(); next != null; next = source.peekCompletedEntry()) {
            applyEntry(next);
        }
    }

    private void applyEntry(LogRecord next) {
        if (next.getEpoch() != epoch) {
            stateMachine.appendDeferredOutput();
        }
        output.onEntry(next);
        stateMachine.apply(next, output);
        epoch = next.getEpoch();
        position = next.getEndPosition();
        recordHash();
    }

    private void recordHash() {
        int index = (int) (historyCount++ % HASH_HISTORY_LENGTH);
        positionHistory[index] = position;
        hashHistory[index] = stateMachine.getStateHash();
    }
}
