package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.BackgroundFailures;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sequenced inputs of a replica. An entry is part of the journal as soon as it is in the ring buffer. The
 * {@link JournalWriter} follows, so a stalled disk does not block the event loop.
 */
public final class Journal extends CachedLog {
    private static final Logger LOG = LoggerFactory.getLogger(Journal.class);

    private final RecordBuffer ring;
    private final SegmentPreallocator preallocator;
    private final JournalWriter writer;
    private final boolean syncBeforeAck;
    private final int maxBacklog;
    private final LogRecord receivedEntry = new LogRecord();
    private JournalIndex index;
    private int openPayloadLength;
    private long lastTimestampNs;
    private Optional<ReadError> readError = Optional.empty();

    /**
     * Opens the journal, extending {@code index} with the intact entries on disk that follow it.
     *
     * @param syncBeforeAck false to write each entry on the event loop, which then counts as a copy at once
     */
    public Journal(
            EventLoop loop,
            Disk disk,
            LogSizes sizes,
            BackgroundFailures failures,
            JournalIndex index,
            boolean syncBeforeAck) {
        super(loop, disk, LogKind.JOURNAL, sizes, failures, new RecordCache.Ring(sizes.ringLength()));
        this.ring = getChunk(0);
        this.index = index;
        this.syncBeforeAck = syncBeforeAck;
        this.maxBacklog = sizes.ringLength() - LogRecord.MAX_LENGTH;
        long snapshotPosition = index.getEndPosition();
        long lastSyncPosition = JournalSyncer.readLastSyncPosition(disk);
        long durablePosition = snapshotPosition;
        try (JournalReader reader = new JournalReader(new SegmentFiles(getDirectory()), index)) {
            for (LogRecord entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                lastTimestampNs = entry.getTimestampNs();
                if (entry.getEndPosition() <= lastSyncPosition || getDirectory().mayBeCompressed(entry.getPosition())) {
                    durablePosition = entry.getEndPosition();
                }
            }
        } catch (UncheckedIOException e) {
            LOG.warn("the journal is unreadable from position {}: {}", index.getEndPosition(), e.getMessage());
            readError = Optional.of(ReadError.classifyError(e, getDirectory(), index.getEndPosition()));
        }
        resetEndPosition(index.getEndPosition());
        publishEpochs();
        rewriteEntries(durablePosition);
        // After damage, the end can be in a compressed segment. Decompressing it must not wait for the first append.
        if (getDirectory().mayBeCompressed(getEndPosition())) {
            getDirectory()
                    .openWritable(getDirectory().getSegmentPosition(getEndPosition()))
                    .close();
        }
        writer = new JournalWriter(loop, getDirectory(), ring, sizes.ringLength(), syncBeforeAck);
        writer.resetPositions(snapshotPosition, getEndPosition());
        preallocator = new SegmentPreallocator(loop, this);
        getDirectory().resetCurrentSegment(getEndPosition());
    }

    /** Returns the exception that ends a replica whose unsaved entry at {@code position} is damaged. */
    public static DataDeletedException createDamageException(long position) {
        return new DataDeletedException(
                "the journal entry at position " + position + " is damaged; restarting repairs it");
    }

    /** Returns the error, if any, after which entries may follow those that were readable at the start. */
    public Optional<ReadError> findReadError() {
        return readError;
    }

    /**
     * Throws a {@link DataDeletedException} if a read at {@code endPosition} succeeds, so that a new replica reads on.
     */
    public void retryFailedRead(long endPosition) {
        try (SegmentFiles files = openFiles()) {
            ReadError.repeatRead(files, endPosition);
        }
        throw new DataDeletedException("the journal was loaded only up to an error that has ended: "
                + readError.orElseThrow().message());
    }

    public JournalIndex getIndex() {
        return index;
    }

    public boolean isSyncedBeforeAck() {
        return syncBeforeAck;
    }

    @Override
    public long getWrittenPosition() {
        return writer.getWrittenPosition();
    }

    /** Returns whether unwritten entries fill the ring buffer. Nothing may be appended while they do. */
    public boolean isBacklogFull() {
        return getEndPosition() - getWrittenPosition() > maxBacklog;
    }

    /** Returns whether unwritten entries fill half of the ring buffer. */
    public boolean isBacklogHalfFull() {
        return getEndPosition() - getWrittenPosition() > maxBacklog / 2;
    }

    /** Returns the unwritten length as a fraction of that at which {@link #isBacklogHalfFull} slows down a primary. */
    public double getBacklogRatio() {
        return 2.0 * (getEndPosition() - getWrittenPosition()) / maxBacklog;
    }

    /** Returns the timestamp of the last entry, or 0 if that precedes the snapshot. */
    public long getLastTimestampNs() {
        return lastTimestampNs;
    }

    /** Returns how many more bytes of inputs fit in the open entry. */
    public int getRemainingEntryLength() {
        return LogRecord.MAX_PAYLOAD_LENGTH - openPayloadLength;
    }

    /** While {@code surging}, new segments are filled with zeros only by direct I/O. */
    public void setSurging(boolean surging) {
        preallocator.setSurging(surging);
    }

    public boolean hasOpenEntry() {
        return openPayloadLength > 0;
    }

    /** Adds an input to the open entry, which must have room for it. */
    public void appendInput(DirectBuffer input, int offset, int length) {
        Objects.checkFromIndexSize(openPayloadLength, length, LogRecord.MAX_PAYLOAD_LENGTH);
        int payloadOffset = getCacheOffset(getEndPosition()) + LogRecord.HEADER_LENGTH;
        ring.getBuffer().putBytes(payloadOffset + openPayloadLength, input, offset, length);
        openPayloadLength += length;
    }

    /** Appends the open entry, even if it is empty. */
    public void sealEntry(long epoch, long timestampNs) {
        long position = getEndPosition();
        store(ring.seal(
                getCacheOffset(position),
                ProtocolVersion.CURRENT,
                openPayloadLength,
                position,
                epoch,
                timestampNs,
                index.getLastChecksum()));
        openPayloadLength = 0;
        writeIfUnsynced();
    }

    /** Without {@code syncBeforeAck}, writes the entries that {@link #appendEntries} has collected, in one call. */
    public void writeIfUnsynced() {
        if (!syncBeforeAck) {
            writer.writeUpTo(getEndPosition(), getLoopFiles(), ring);
        }
    }

    public void discardOpenEntry() {
        openPayloadLength = 0;
    }

    /**
     * Appends entries received from the primary, until the {@linkplain #isBacklogFull backlog is full}. Returns whether
     * it appended all.
     *
     * @throws ProtocolException if an entry is damaged or does not continue this journal
     */
    public boolean appendEntries(DirectBuffer entries, int firstOffset, int totalLength) {
        int limit = firstOffset + totalLength;
        int offset = firstOffset;
        while (offset < limit && !isBacklogFull()) {
            int availableLength = Math.min(limit - offset, LogRecord.MAX_LENGTH);
            int length = availableLength < LogRecord.HEADER_LENGTH
                    ? availableLength
                    : Math.min(
                            availableLength, receivedEntry.wrap(entries, offset).getLength());
            int cacheOffset = getCacheOffset(getEndPosition());
            ring.getBuffer().putBytes(cacheOffset, entries, offset, length);
            if (ring.getValidLength(cacheOffset, length, getEndPosition()) == 0) {
                throw new ProtocolException("received a damaged entry for position " + getEndPosition());
            }
            store(ring.getRecord(cacheOffset));
            offset += length;
        }
        return offset == limit;
    }

    /**
     * Removes the entries from {@code position}, which is the start of an entry. This blocks on the disk, and requires
     * {@link JournalSyncer#isIdle}.
     */
    public void truncate(long position) {
        RecordBuffer removed = new RecordBuffer(LogRecord.MAX_LENGTH);
        if (removed.load(getLoopFiles(), position, getEndPosition()) == 0) {
            throw createDamageException(position);
        }
        writer.resetPositions(position, position);
        index.removeFrom(removed.getRecord(0));
        publishEpochs();
        getDirectory().truncate(position);
        resetEndPosition(position);
    }

    /**
     * Continues from a snapshot's {@code laterIndex}. The entries in between are missing until they are repaired.
     * Requires {@link JournalSyncer#isIdle}.
     */
    public void skipTo(JournalIndex laterIndex) {
        writer.resetPositions(laterIndex.getEndPosition(), laterIndex.getEndPosition());
        index = laterIndex;
        publishEpochs();
        resetEndPosition(index.getEndPosition());
        preallocator.onAppended(getEndPosition());
    }

    @Override
    public void close() {
        writer.close();
        super.close();
    }

    JournalWriter getWriter() {
        return writer;
    }

    /**
     * Linux marks pages clean when it fails to write them. After a failed sync, entries can therefore be readable
     * although they are not on the disk, and no later sync writes them unless they are modified.
     */
    private void rewriteEntries(long startPosition) {
        RecordBuffer batch = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
        for (long position = startPosition; position < getEndPosition(); ) {
            int length = batch.load(getLoopFiles(), position, getEndPosition());
            if (length == 0) {
                throw createDamageException(position);
            }
            batch.store(getLoopFiles(), 0, length);
            position += length;
        }
    }

    private void publishEpochs() {
        getDirectory().setEpochs(index.copyEpochs(Long.MAX_VALUE));
    }

    private void store(LogRecord entry) {
        int length = entry.getLength();
        boolean startsEpoch = entry.getEpoch() != index.getLastEpoch();
        if (!index.add(entry)) {
            throw new ProtocolException("the entry at position " + entry.getPosition() + " follows a different entry");
        }
        if (startsEpoch) {
            publishEpochs();
        }
        lastTimestampNs = entry.getTimestampNs();
        advanceEndPosition(length);
        writer.onAppended(getEndPosition());
        if (isBacklogFull()) {
            writeIfUnsynced();
        }
        preallocator.onAppended(getEndPosition());
    }
}
