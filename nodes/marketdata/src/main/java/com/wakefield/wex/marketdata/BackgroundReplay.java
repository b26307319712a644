package com.wakefield.wex.marketdata;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.follower.JournalFollower;
import com.wakefield.wex.transport.Worker;
import java.util.ArrayDeque;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** Reads a range of the journal again, and applies it to a second matcher on a worker. */
final class BackgroundReplay implements JournalFollower.Listener {
    private static final int CHUNK_LENGTH = 256 * 1024;
    private static final int MAX_QUEUED_CHUNK_COUNT = 4;

    private final Worker worker;
    private final MatchingEngine engine;
    private final long endPosition;
    private final Runnable onComplete;
    private final JournalFollower follower;
    private final ArrayDeque<MutableDirectBuffer> freeChunks = new ArrayDeque<>();
    private MutableDirectBuffer chunk = new ExpandableArrayBuffer();
    private int chunkLength;
    private int queuedChunkCount;

    /**
     * Starts the replay.
     *
     * @param followerFactory creates a follower that starts at the position of {@code engine}
     * @param onComplete runs on the event loop once {@code engine} has reached {@code endPosition}
     */
    BackgroundReplay(
            Function<JournalFollower.Listener, JournalFollower> followerFactory,
            Worker worker,
            MatchingEngine engine,
            long endPosition,
            Runnable onComplete) {
        this.worker = worker;
        this.engine = engine;
        this.endPosition = endPosition;
        this.onComplete = onComplete;
        this.follower = followerFactory.apply(this);
    }

    @Override
    public void onEntry(LogRecord entry) {
        if (entry.getEndPosition() > endPosition) {
            return;
        }
        chunk.putBytes(chunkLength, entry.getBuffer(), entry.getOffset(), entry.getLength());
        chunkLength += entry.getLength();
        if (entry.getEndPosition() == endPosition) {
            submitChunk();
            follower.close();
            worker.execute(() -> {}, onComplete);
        } else if (chunkLength >= CHUNK_LENGTH) {
            submitChunk();
        }
    }

    @Override
    public void onCurrentChange(boolean current) {}

    private void submitChunk() {
        MutableDirectBuffer entries = chunk;
        int length = chunkLength;
        chunk = freeChunks.isEmpty() ? new ExpandableArrayBuffer() : freeChunks.remove();
        chunkLength = 0;
        follower.setReadEnabled(++queuedChunkCount < MAX_QUEUED_CHUNK_COUNT);
        worker.execute(() -> applyEntries(entries, length), () -> {
            freeChunks.add(entries);
            follower.setReadEnabled(--queuedChunkCount < MAX_QUEUED_CHUNK_COUNT);
        });
    }

    private void applyEntries(DirectBuffer entries, int length) {
        LogRecord entry = new LogRecord();
        for (int offset = 0; offset < length; offset += entry.getLength()) {
            entry.wrap(entries, offset);
            engine.onEntry(entry, (timestampNs, input) -> {});
        }
    }
}
