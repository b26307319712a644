package com.wakefield.wex.replication.log;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.DiskFile;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * One thread's access to a log on disk: a byte stream cut into files of equal length, each named after its first
 * position. A record can span two files. Any range can be missing, and can be written later in place.
 */
public final class SegmentFiles implements AutoCloseable {
    private final Disk disk;
    private final LogKind kind;
    private final int segmentLength;
    private @Nullable DiskFile openFile;
    private long openFilePosition;
    private long linkedSegmentPosition = -1;

    public SegmentFiles(Disk disk, LogKind kind, LogSizes sizes) {
        this.disk = disk;
        this.kind = kind;
        this.segmentLength = sizes.segmentLength();
    }

    /** Returns the name of the file that holds {@code position}. */
    String getFileName(long position) {
        return getFilePrefix() + HexFormat.of().toHexDigits(getSegmentPosition(position)) + ".log";
    }

    /** Fills {@code destination} from {@code position}, up to the first byte that no file holds. */
    void read(ByteBuffer destination, long position) {
        long nextPosition = position;
        while (destination.hasRemaining() && (isOpen(nextPosition) || disk.exists(getFileName(nextPosition)))) {
            int limit = limitToSegment(destination, nextPosition);
            int expectedLength = destination.remaining();
            int length = open(nextPosition).read(destination, nextPosition % segmentLength);
            destination.limit(limit);
            if (length < expectedLength) {
                return;
            }
            nextPosition += length;
        }
    }

    void write(ByteBuffer source, long position) {
        long nextPosition = position;
        while (source.hasRemaining()) {
            int limit = limitToSegment(source, nextPosition);
            int length = source.remaining();
            open(nextPosition).write(source, nextPosition % segmentLength);
            source.limit(limit);
            nextPosition += length;
        }
    }

    /** Makes the existing files of a range, and their directory entries, survive a power loss. */
    public void sync(long startPosition, long endPosition) {
        long lastSegmentPosition = linkedSegmentPosition;
        for (long position = getSegmentPosition(startPosition); position < endPosition; position += segmentLength) {
            if (isOpen(position) || disk.exists(getFileName(position))) {
                open(position).sync();
                lastSegmentPosition = position;
            }
        }
        if (lastSegmentPosition != linkedSegmentPosition) {
            disk.syncDirectory();
            linkedSegmentPosition = lastSegmentPosition;
        }
    }

    /**
     * Durably removes all bytes from {@code position}. Files are emptied, not deleted: other threads may have them
     * open.
     */
    public void truncate(long position) {
        String firstName = getFileName(position);
        for (String name : disk.listFiles()) {
            if (name.startsWith(getFilePrefix()) && name.compareTo(firstName) >= 0) {
                try (DiskFile file = disk.open(name)) {
                    file.truncate(name.equals(firstName) ? position % segmentLength : 0);
                    file.sync();
                }
            }
        }
    }

    @Override
    public void close() {
        if (openFile != null) {
            openFile.close();
            openFile = null;
        }
    }

    private String getFilePrefix() {
        return kind == LogKind.JOURNAL ? "journal-" : "output-";
    }

    private long getSegmentPosition(long position) {
        return position - position % segmentLength;
    }

    /** Lowers the limit of {@code buffer} to the end of the segment, and returns the previous limit. */
    private int limitToSegment(ByteBuffer buffer, long position) {
        int limit = buffer.limit();
        buffer.limit((int) Math.min(limit, buffer.position() + (segmentLength - position % segmentLength)));
        return limit;
    }

    private boolean isOpen(long position) {
        return openFile != null && openFilePosition == getSegmentPosition(position);
    }

    private DiskFile open(long position) {
        if (!isOpen(position)) {
            close();
            openFile = disk.open(getFileName(position));
            openFilePosition = getSegmentPosition(position);
        }
        return requireNonNull(openFile);
    }
}
