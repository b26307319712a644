package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.agrona.DirectBuffer;

/** The sequenced inputs of a replica. An entry is written to its file before this class makes it visible. */
public final class Journal extends CachedLog {
    private final SegmentPreallocator preallocator;
    private final LogRecord receivedEntry = new LogRecord();
    private JournalIndex index;
    private int openPayloadLength;
    private long lastTimestampNs;

    /** Opens the journal, extending {@code index} with the intact entries on disk that follow it. */
    public Journal(EventLoop loop, Disk disk, LogSizes sizes, Worker ioWorker, JournalIndex index) {
        super(disk, LogKind.JOURNAL, sizes, ioWorker);
        this.index = index;
        try (JournalReader reader = new JournalReader(openFiles(), index)) {
            for (LogRecord entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                lastTimestampNs = entry.getTimestampNs();
            }
        }
        resetEndPosition(index.getEndPosition());
        // After damage, the end can be in a compressed segment. Decompressing it must not wait for the first append.
        if (getDirectory().mayBeCompressed(getEndPosition())) {
            getDirectory()
                    .openWritable(getDirectory().getSegmentPosition(getEndPosition()))
                    .close();
        }
        preallocator = new SegmentPreallocator(loop, getDirectory(), getEndPosition());
    }

    /** Returns the exception that stops a replica whose unsaved entry at {@code position} is damaged. */
    public static UncheckedIOException createDamageException(long position) {
        return new UncheckedIOException(new IOException(
                "the journal entry at position " + position + " is damaged; restart this replica to repair it"));
    }

    public JournalIndex getIndex() {
        return index;
    }

    /** Returns how many more bytes of inputs fit in the open entry. */
    public int getRemainingEntryLength() {
        return LogRecord.MAX_PAYLOAD_LENGTH - openPayloadLength;
    }

    public boolean hasOpenEntry() {
        return openPayloadLength > 0;
    }

    /** Adds an input to the open entry, which must have room for it. */
    public void appendInput(DirectBuffer input, int offset, int length) {
        Objects.checkFromIndexSize(openPayloadLength, length, LogRecord.MAX_PAYLOAD_LENGTH);
        int payloadOffset = getCacheOffset(getEndPosition()) + LogRecord.HEADER_LENGTH;
        getCache().getBuffer().putBytes(payloadOffset + openPayloadLength, input, offset, length);
        openPayloadLength += length;
    }

    /** Writes the open entry, even if it is empty. */
    public void sealEntry(long epoch, long wallClockNs) {
        long position = getEndPosition();
        long timestampNs = Math.max(wallClockNs, lastTimestampNs);
        store(getCache()
                .seal(
                        getCacheOffset(position),
                        ProtocolVersion.CURRENT,
                        openPayloadLength,
                        position,
                        epoch,
                        timestampNs,
                        index.getLastChecksum()));
        openPayloadLength = 0;
    }

    public void discardOpenEntry() {
        openPayloadLength = 0;
    }

    /**
     * Writes entries received from the primary.
     *
     * @throws ProtocolException if an entry is damaged or does not continue this journal
     */
    public void appendEntries(DirectBuffer entries, int firstOffset, int totalLength) {
        int limit = firstOffset + totalLength;
        int offset = firstOffset;
        while (offset < limit) {
            int availableLength = Math.min(limit - offset, LogRecord.MAX_LENGTH);
            int length = availableLength < LogRecord.HEADER_LENGTH
                    ? availableLength
                    : Math.min(
                            availableLength, receivedEntry.wrap(entries, offset).getLength());
            int cacheOffset = getCacheOffset(getEndPosition());
            getCache().getBuffer().putBytes(cacheOffset, entries, offset, length);
            if (getCache().getValidLength(cacheOffset, length, getEndPosition()) == 0) {
                throw new ProtocolException("received a damaged entry for position " + getEndPosition());
            }
            store(getCache().getRecord(cacheOffset));
            offset += length;
        }
    }

    /** Removes the entries from {@code position}, which is the start of an entry. This blocks on the disk. */
    public void truncate(long position) {
        RecordBuffer removed = new RecordBuffer(LogRecord.MAX_LENGTH);
        if (removed.load(getLoopFiles(), position, getEndPosition()) == 0) {
            throw createDamageException(position);
        }
        index.removeFrom(removed.getRecord(0));
        getDirectory().truncate(position);
        resetEndPosition(position);
    }

    /** Continues from a snapshot's {@code laterIndex}. The entries in between are missing until they are repaired. */
    public void skipTo(JournalIndex laterIndex) {
        index = laterIndex;
        resetEndPosition(index.getEndPosition());
        preallocator.onAppended(getEndPosition());
    }

    private void store(LogRecord entry) {
        int length = entry.getLength();
        if (!index.add(entry)) {
            throw new ProtocolException("the entry at position " + entry.getPosition() + " follows a different entry");
        }
        lastTimestampNs = entry.getTimestampNs();
        getDirectory().supersedeCompressedSegments(entry.getPosition(), entry.getEndPosition());
        getCache().store(getLoopFiles(), entry.getOffset(), length);
        advanceEndPosition(length);
        preallocator.onAppended(getEndPosition());
    }
}
