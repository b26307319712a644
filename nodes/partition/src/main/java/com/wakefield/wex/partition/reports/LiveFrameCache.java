package com.wakefield.wex.partition.reports;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.transport.FatalException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The most recent live frames of all sessions, in the journal's order. A gateway that changes its source gets the ones
 * that it has missed from here, with no replay per session. Each frame has the position at which its entry starts.
 *
 * <p>It is also the queue of the reports that are not yet in the output log, since no reply has to wait for that.
 */
public final class LiveFrameCache {
    private static final int CHUNK_LENGTH = 64 * 1024;

    /** About 35,000 reports, which is several times what a gateway misses until it leaves a silent source. */
    private static final int MAX_CHUNK_COUNT = 64;

    /** About 18,000 reports, or 20 ms of a partition's peak. Beyond that, adding a report logs an older one. */
    private static final int MAX_UNLOGGED_CHUNK_COUNT = MAX_CHUNK_COUNT / 2;

    // A record is a position, a session, the length of its frames, and those.
    private static final int SESSION_OFFSET = Long.BYTES;
    private static final int LENGTH_OFFSET = SESSION_OFFSET + Integer.BYTES;
    private static final int FRAMES_OFFSET = LENGTH_OFFSET + Integer.BYTES;

    /** The session of a record of reports, each of which names its own. */
    private static final int REPORTS = -1;

    /** Receives a frame, which is valid during the call. */
    public interface FrameConsumer {
        void accept(int session, Frame frame);
    }

    private static final class Chunk {
        private final byte[] array = new byte[CHUNK_LENGTH];
        private final UnsafeBuffer buffer = new UnsafeBuffer(array);
        private int length;
        private long lastPosition;
    }

    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
    private final ArrayDeque<Chunk> unloggedChunks = new ArrayDeque<>();
    private final ReportBatch loggedBatch = new ReportBatch();
    private final Consumer<ReportBatch> logger;
    private final long firstPosition;
    private Chunk newestChunk = new Chunk();
    private long[] lastPositionsBySession = {};
    private long cachedPosition;

    /** The offset of the first unlogged record in the first of {@link #unloggedChunks}. */
    private int unloggedOffset;

    /** Set while {@link #logger} runs, and so for good after an exception. */
    private boolean isLogging;

    /**
     * The caller adds the frames of each entry from {@code firstPosition} on. {@code logger} gets each report once, in
     * order.
     */
    public LiveFrameCache(long firstPosition, Consumer<ReportBatch> logger) {
        this.firstPosition = firstPosition;
        this.cachedPosition = firstPosition;
        this.logger = logger;
        chunks.add(newestChunk);
        unloggedChunks.add(newestChunk);
    }

    public void addFrame(long position, int session, Frame frame) {
        addRecord(position, session, frame.getBuffer(), frame.getOffset(), frame.getLength());
        setLastPosition(session, position);
    }

    public void addReports(long position, ReportBatch batch) {
        byte[] frames = batch.getFrames();
        int length = batch.getLength();
        addRecord(position, REPORTS, batch.getBuffer(), 0, length);
        for (int offset = 0; offset < length; offset += ReportBatch.getFrameLength(frames, offset)) {
            setLastPosition(ReportBatch.getSession(frames, offset), position);
        }
    }

    public boolean hasUnloggedReports() {
        return unloggedChunks.size() > 1 || unloggedOffset < newestChunk.length || isLogging;
    }

    /** Passes the oldest unlogged reports to the logger, as many as fit in one batch. */
    public void logBatch() {
        if (isLogging) {
            throw new FatalException("the output log has a half-appended batch of reports");
        }
        Chunk chunk = unloggedChunks.element();
        int batchLength = 0;
        while (unloggedOffset < chunk.length) {
            int length = chunk.buffer.getInt(unloggedOffset + LENGTH_OFFSET);
            if (chunk.buffer.getInt(unloggedOffset + SESSION_OFFSET) == REPORTS) {
                if (batchLength > 0 && batchLength + length > ReportBatch.MAX_FRAME_OFFSET) {
                    break;
                }
                chunk.buffer.getBytes(unloggedOffset + FRAMES_OFFSET, loggedBatch.getFrames(), batchLength, length);
                batchLength += length;
            }
            unloggedOffset += FRAMES_OFFSET + length;
        }
        if (unloggedOffset == chunk.length && chunk != newestChunk) {
            unloggedChunks.remove();
            unloggedOffset = 0;
        }
        loggedBatch.setLength(batchLength);
        isLogging = true;
        logger.accept(loggedBatch);
        isLogging = false;
    }

    public void logAllReports() {
        while (hasUnloggedReports()) {
            logBatch();
        }
    }

    /** Returns whether the cache has every frame from {@code position} on. */
    public boolean hasAllFramesFrom(long position) {
        return position >= cachedPosition;
    }

    /** Returns false only if {@code session} has had no frame from {@code position} on, cached or not. */
    public boolean mayHaveFramesFrom(long position, int session) {
        return position < firstPosition
                || (session < lastPositionsBySession.length && lastPositionsBySession[session] >= position);
    }

    /** {@code consumer} must not add frames. */
    public void forEachFrameFrom(long position, FrameConsumer consumer) {
        Frame frame = new Frame();
        for (Chunk chunk : chunks) {
            int offset = chunk.lastPosition < position ? chunk.length : 0;
            while (offset < chunk.length) {
                int session = chunk.buffer.getInt(offset + SESSION_OFFSET);
                int endOffset = offset + FRAMES_OFFSET + chunk.buffer.getInt(offset + LENGTH_OFFSET);
                offset = chunk.buffer.getLong(offset) < position ? endOffset : offset + FRAMES_OFFSET;
                for (; offset < endOffset; offset += ReportBatch.getFrameLength(chunk.array, offset)) {
                    consumer.accept(
                            session == REPORTS ? ReportBatch.getSession(chunk.array, offset) : session,
                            frame.wrap(chunk.buffer, offset));
                }
            }
        }
    }

    private void addRecord(long position, int session, DirectBuffer frames, int offset, int length) {
        if (newestChunk.length + FRAMES_OFFSET + length > CHUNK_LENGTH) {
            startChunk();
        }
        Chunk chunk = newestChunk;
        chunk.buffer.putLong(chunk.length, position);
        chunk.buffer.putInt(chunk.length + SESSION_OFFSET, session);
        chunk.buffer.putInt(chunk.length + LENGTH_OFFSET, length);
        chunk.buffer.putBytes(chunk.length + FRAMES_OFFSET, frames, offset, length);
        chunk.length += FRAMES_OFFSET + length;
        chunk.lastPosition = position;
    }

    private void setLastPosition(int session, long position) {
        if (session >= lastPositionsBySession.length) {
            lastPositionsBySession = Arrays.copyOf(lastPositionsBySession, 2 * session + 1);
        }
        lastPositionsBySession[session] = position;
    }

    private void startChunk() {
        if (chunks.size() < MAX_CHUNK_COUNT) {
            newestChunk = new Chunk();
        } else {
            newestChunk = chunks.remove();
            newestChunk.length = 0;
            cachedPosition = newestChunk.lastPosition + 1;
        }
        chunks.add(newestChunk);
        unloggedChunks.add(newestChunk);
        while (unloggedChunks.size() > MAX_UNLOGGED_CHUNK_COUNT) {
            logBatch();
        }
    }
}
