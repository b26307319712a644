package com.wakefield.wex.replication.segment;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.disk.DiskFile.WriteMode;
import com.wakefield.wex.transport.disk.WriteBackException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.function.IntSupplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * One thread's access to a log on disk: a byte stream cut into segments of equal length, each named after its first
 * position. A record can span two segments. Any range can be missing, and can be written later in place. Whether a
 * segment is raw, compressed or archived is transparent, even while another thread or process changes that.
 */
public final class SegmentFiles implements AutoCloseable {
    static final long NO_RECORD = -1;
    private static final long NO_SEGMENT = -1;

    private final SegmentDirectory directory;
    private final int segmentLength;
    private @Nullable DiskFile rawFile;
    private @Nullable CompressedSegment compressedSegment;
    private @Nullable SegmentFiles tailFiles;
    private UnwrittenRecords unwrittenRecords = (destination, position) -> false;
    private long tailPosition;
    private WriteMode writeMode = WriteMode.BUFFERED;
    private boolean writable;
    private boolean prefersCompressed;
    private boolean reopened;
    private long openSegmentPosition = NO_SEGMENT;
    private long transitionCountAtOpen;
    private long linkedSegmentPosition = NO_SEGMENT;
    private long unreadPosition = NO_RECORD;

    /** The end of a log that is only in memory. */
    @FunctionalInterface
    public interface UnwrittenRecords {
        /** Like {@link SegmentFiles#read}, or returns false if the files have the record at {@code position}. */
        boolean tryRead(ByteBuffer destination, long position);
    }

    /** Opens a log for reading. The replica that owns it may be running. */
    public SegmentFiles(Disk disk, LogKind kind, LogSizes sizes) {
        this(new SegmentDirectory(disk, kind, sizes));
    }

    /** Opens a journal for reading only the entries that agree with {@code epochs}. */
    public SegmentFiles(Disk disk, LogSizes sizes, JournalEpochs epochs) {
        this(disk, LogKind.JOURNAL, sizes);
        directory.setEpochs(epochs);
    }

    public SegmentFiles(SegmentDirectory directory) {
        this.directory = directory;
        this.segmentLength = directory.getSegmentLength();
    }

    /** Returns the position of the last {@link RecordBuffer#load} from these files, if it found no record or threw. */
    public OptionalLong findUnreadPosition() {
        return unreadPosition == NO_RECORD ? OptionalLong.empty() : OptionalLong.of(unreadPosition);
    }

    void setUnreadPosition(long position) {
        unreadPosition = position;
    }

    /** Reads the records from {@code position} on from {@code files}, and closes those with these. */
    public void setTail(long position, SegmentFiles files) {
        tailPosition = position;
        tailFiles = files;
    }

    public void setUnwrittenRecords(UnwrittenRecords records) {
        unwrittenRecords = records;
    }

    JournalEpochs getEpochs() {
        return directory.getEpochs();
    }

    /**
     * Fills {@code destination} from {@code position}, up to the first byte that no file holds. An open raw file can be
     * recycled as another segment, so a caller that gets invalid records must {@link #close} and read once more. After
     * a read error, {@code destination} has the bytes before it.
     */
    void read(ByteBuffer destination, long position) {
        if (unwrittenRecords.tryRead(destination, position)) {
            return;
        }
        if (tailFiles != null && position >= tailPosition) {
            tailFiles.read(destination, position);
            return;
        }
        long nextPosition = position;
        while (destination.hasRemaining()) {
            int limit = limitToSegment(destination, nextPosition);
            int expectedLength = destination.remaining();
            int length = readSegment(destination, nextPosition);
            destination.limit(limit);
            if (length < expectedLength) {
                return;
            }
            nextPosition += length;
        }
    }

    /**
     * Runs {@code reader} on the compressed form of each segment that has one, or returns 0 if there is none from
     * {@code position} on. A raw file can lack records that the compressed one has, as after an interrupted repair.
     */
    int readCompressedFirst(long position, IntSupplier reader) {
        if (!directory.mayHaveCompressedForm(position)) {
            return 0;
        }
        close();
        prefersCompressed = true;
        try {
            return reader.getAsInt();
        } finally {
            prefersCompressed = false;
            close();
        }
    }

    public void write(ByteBuffer source, long position) {
        long nextPosition = position;
        while (source.hasRemaining()) {
            if (!isOpen(nextPosition) || !writable) {
                selectSegment(nextPosition);
                rawFile = directory.openWritable(openSegmentPosition);
                writable = true;
                rawFile.trySetWriteMode(writeMode);
            }
            int limit = limitToSegment(source, nextPosition);
            int length = source.remaining();
            writeRawFile(requireNonNull(rawFile), source, nextPosition % segmentLength);
            source.limit(limit);
            nextPosition += length;
        }
    }

    /** Writes the bytes of a range that {@code source} has, whether or not records start at its ends. */
    public void copyRange(SegmentFiles source, long startPosition, long endPosition) {
        ByteBuffer bytes = ByteBuffer.allocate(RecordBuffer.BATCH_LENGTH);
        for (long position = startPosition; position < endPosition; position += bytes.capacity()) {
            source.read(bytes.clear().limit((int) Math.min(bytes.capacity(), endPosition - position)), position);
            write(bytes.flip(), position);
        }
    }

    /**
     * Makes the raw files of a range, and their directory entries, survive a power loss. Compressed files already do.
     */
    public void sync(long startPosition, long endPosition) {
        boolean needsDirectorySync = false;
        long lastSegmentPosition = linkedSegmentPosition;
        for (long position = directory.getSegmentPosition(startPosition);
                position < endPosition;
                position += segmentLength) {
            if (!isOpen(position) || rawFile == null) {
                openRawFile(position);
            }
            if (rawFile != null) {
                syncRawFile(rawFile);
                needsDirectorySync |= position != linkedSegmentPosition && !directory.isDurablyInstalled(position);
                lastSegmentPosition = position;
            } else if (startPosition < endPosition && directory.isMissing(position)) {
                throw new DataDeletedException(directory.getDisk(), directory.getRawName(position));
            } else {
                // If the removal of an unsynced raw file were undone, that file would hide the compressed one.
                needsDirectorySync = true;
            }
        }
        if (needsDirectorySync) {
            directory.getDisk().syncDirectory();
        }
        linkedSegmentPosition = lastSegmentPosition;
    }

    /**
     * Like {@link #sync}, but also throws if another thread's sync of these segments has failed. That sync may have
     * consumed the error for the appended bytes, which no later sync writes.
     */
    public void syncAppended(long startPosition, long endPosition) {
        sync(startPosition, endPosition);
        // A descriptor that was open during that sync gets the error itself, so most syncs wait for no other thread.
        if (reopened) {
            reopened = false;
            directory.getBackgroundSyncs().awaitCalls(startPosition);
        }
        long failedEndPosition = directory.getBackgroundSyncs().getFailedEndPosition();
        if (startPosition < failedEndPosition) {
            throw new UncheckedIOException(new IOException("Input/output error in another thread's sync of "
                    + directory.getRawName(failedEndPosition - 1) + " in " + directory.getDisk()));
        }
    }

    /** Applies to the files that are opened from now on, where the file system supports {@code mode}. */
    public void setWriteMode(WriteMode mode) {
        writeMode = mode;
    }

    /** Returns a handle for another thread, which does not repeat the last directory sync of this one. */
    public SegmentFiles createSibling() {
        SegmentFiles sibling = new SegmentFiles(directory);
        sibling.linkedSegmentPosition = linkedSegmentPosition;
        return sibling;
    }

    /** Closes the open file. A later access opens it again. */
    @Override
    public void close() {
        CloseHelper.closeAll(rawFile, compressedSegment, tailFiles);
        rawFile = null;
        compressedSegment = null;
        writable = false;
    }

    private void writeRawFile(DiskFile file, ByteBuffer source, long segmentOffset) {
        boolean failed = false;
        beginCall();
        try {
            file.write(source, segmentOffset);
        } catch (WriteBackException e) {
            failed = true;
            throw e;
        } finally {
            endCall(failed);
        }
    }

    private void syncRawFile(DiskFile file) {
        boolean failed = true;
        beginCall();
        try {
            file.sync();
            failed = false;
        } finally {
            endCall(failed);
        }
    }

    private void beginCall() {
        if (directory.isPaced()) {
            directory.getBackgroundSyncs().beginCall(openSegmentPosition + segmentLength);
        }
    }

    private void endCall(boolean failed) {
        if (directory.isPaced()) {
            directory.getBackgroundSyncs().endCall(openSegmentPosition + segmentLength, failed);
        }
    }

    private int readSegment(ByteBuffer destination, long position) {
        if (!isOpen(position)) {
            openRawFile(position);
            compressedSegment =
                    rawFile == null || prefersCompressed ? directory.openCompressed(openSegmentPosition) : null;
        }
        int segmentOffset = (int) (position - openSegmentPosition);
        if (compressedSegment != null) {
            return compressedSegment.read(destination, segmentOffset);
        }
        return rawFile == null ? 0 : rawFile.read(destination, segmentOffset);
    }

    /** Lowers the limit of {@code buffer} to the end of the segment, and returns the previous limit. */
    private int limitToSegment(ByteBuffer buffer, long position) {
        int limit = buffer.limit();
        buffer.limit((int) Math.min(limit, buffer.position() + (segmentLength - position % segmentLength)));
        return limit;
    }

    private boolean isOpen(long position) {
        return (rawFile != null || compressedSegment != null)
                && openSegmentPosition == directory.getSegmentPosition(position)
                && (!directory.mayBeCompressed(position) || transitionCountAtOpen == directory.getTransitionCount());
    }

    private void selectSegment(long position) {
        close();
        reopened = true;
        openSegmentPosition = directory.getSegmentPosition(position);
        transitionCountAtOpen = directory.getTransitionCount();
    }

    private void openRawFile(long position) {
        selectSegment(position);
        rawFile = directory.openRawReadOnly(position).orElse(null);
    }
}
