package com.wakefield.wex.replication.log;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentDirectory;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.DiskFile.WriteMode;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The journal's thread. It writes the entries in the journal's ring buffer, syncs them, and repeats that without
 * involving the event loop until it has caught up. Whatever is appended during one sync forms the next batch.
 *
 * <p>Only the event loop sets {@code running}, and only the thread clears it. While it is clear, the loop owns every
 * field. The write and the sync are separate steps, so that the simulator can interleave other events with them.
 */
final class JournalWriter implements AutoCloseable {
    private enum Step {
        WRITE,
        SYNC,
        PUBLISH
    }

    private final EventLoop loop;
    private final Worker worker;
    private final Worker rolloverWorker;
    private final SegmentDirectory directory;
    private final SegmentFiles files;
    private final RecordBuffer ring;
    private final int ringLength;
    private final boolean syncBeforeAck;
    private final Runnable stepRunner;

    // Linking these at the first segment boundary would delay all replicas for milliseconds.
    private final Runnable earlierSyncTask = this::syncEarlierSegments;
    private final Runnable syncEndTask = this::onConcurrentSyncEnded;

    private final AtomicInteger pendingSyncCount = new AtomicInteger();
    private volatile long endPosition;
    private volatile long writtenPosition;
    private volatile long syncedPosition;
    private volatile boolean running;

    private long syncingPosition;
    private @Nullable SegmentFiles earlierFiles;
    private Step nextStep = Step.WRITE;

    /** Without {@code syncBeforeAck}, the event loop writes the entries, and each {@link #start} makes one sync. */
    JournalWriter(
            EventLoop loop, SegmentDirectory directory, RecordBuffer ring, int ringLength, boolean syncBeforeAck) {
        this.loop = loop;
        this.worker = loop.createWorker("journal-writer");
        this.rolloverWorker = loop.createWorker("journal-writer");
        this.stepRunner = worker.createRepeatingTask(this::runStep);
        this.directory = directory;
        this.files = new SegmentFiles(directory);
        this.ring = ring.createView();
        this.ringLength = ringLength;
        this.syncBeforeAck = syncBeforeAck;
        files.setWriteMode(WriteMode.DIRECT_PADDED);
    }

    long getWrittenPosition() {
        return writtenPosition;
    }

    long getSyncedPosition() {
        return syncedPosition;
    }

    boolean isRunning() {
        return running;
    }

    /** Announces that the ring buffer holds the entries up to {@code position}. */
    void onAppended(long position) {
        endPosition = position;
    }

    /** Requires that the thread is not {@linkplain #isRunning running}. */
    void start() {
        running = true;
        nextStep = syncBeforeAck ? Step.WRITE : Step.SYNC;
        stepRunner.run();
    }

    /** Moves to a journal that is written up to {@code newEndPosition} and synced up to {@code newSyncedPosition}. */
    void resetPositions(long newSyncedPosition, long newEndPosition) {
        if (running) {
            throw new IllegalStateException("cannot move the journal's end to " + newEndPosition + " during a sync");
        }
        // The handle remembers the bytes before the previous end.
        files.close();
        endPosition = newEndPosition;
        writtenPosition = newEndPosition;
        syncedPosition = newSyncedPosition;
    }

    @Override
    public void close() {
        files.close();
    }

    /** Returns whether the next step follows at once. */
    private boolean runStep() {
        return switch (nextStep) {
            case WRITE -> writeEntries();
            case SYNC -> syncEntries();
            case PUBLISH -> publishPosition() && writeEntries();
        };
    }

    private boolean writeEntries() {
        writeUpTo(endPosition, files, ring);
        nextStep = Step.SYNC;
        return true;
    }

    /** Writes on the calling thread, to which {@code target} and {@code source} belong. */
    void writeUpTo(long limitPosition, SegmentFiles target, RecordBuffer source) {
        for (long position = writtenPosition; position < limitPosition; position = writtenPosition) {
            int offset = (int) position & (ringLength - 1);
            int length = 0;
            // An entry that crosses the end of the ring continues in the margin, and its successor is at the start.
            while (position + length < limitPosition && offset + length < ringLength) {
                LogRecord entry = source.getRecord(offset + length);
                if (entry.getPosition() != position + length) {
                    throw new IllegalStateException(
                            "the unwritten entry at position " + (position + length) + " was overwritten");
                }
                length += entry.getLength();
            }
            directory.supersedeCompressedSegments(position, position + length);
            source.store(target, offset, length);
            writtenPosition = position + length;
        }
    }

    private boolean syncEntries() {
        nextStep = Step.PUBLISH;
        syncingPosition = writtenPosition;

        long startPosition = syncedPosition;
        long lastSegmentPosition = directory.getSegmentPosition(syncingPosition - 1);
        if (startPosition < lastSegmentPosition) {
            syncConcurrently(lastSegmentPosition);
            return false;
        }
        files.syncAppended(startPosition, syncingPosition);
        return true;
    }

    /** All replicas cross a segment boundary with the same entry, so two syncs in sequence would delay its commit. */
    private void syncConcurrently(long lastSegmentPosition) {
        earlierFiles = files.createSibling();
        pendingSyncCount.set(2);
        rolloverWorker.execute(earlierSyncTask);
        files.syncAppended(lastSegmentPosition, syncingPosition);
        worker.execute(syncEndTask);
    }

    private void syncEarlierSegments() {
        try (SegmentFiles sibling = requireNonNull(earlierFiles)) {
            sibling.syncAppended(syncedPosition, directory.getSegmentPosition(syncingPosition - 1));
        }
        rolloverWorker.execute(syncEndTask);
    }

    private void onConcurrentSyncEnded() {
        if (pendingSyncCount.decrementAndGet() == 0) {
            stepRunner.run();
        }
    }

    /**
     * Returns whether more entries wait. The event loop starts the thread again for an entry that it appends just after
     * the comparison.
     */
    private boolean publishPosition() {

        syncedPosition = syncingPosition;
        boolean hasMoreEntries = syncBeforeAck && endPosition > syncingPosition;
        running = hasMoreEntries;
        // The empty task wakes the event loop, which reads the position.
        loop.execute(() -> {});
        return hasMoreEntries;
    }
}
