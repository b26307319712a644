package com.wakefield.wex.replication.segment;

import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.disk.WriteBackException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** A raw segment file without its {@link SegmentHeader}: offset 0 is the segment's first byte of the log. */
record RawSegmentFile(DiskFile file) implements DiskFile {
    /** If this throws, {@code destination} has the bytes before the first unreadable page. */
    @Override
    public int read(ByteBuffer destination, long segmentOffset) {
        int startIndex = destination.position();
        try {
            return file.read(destination, SegmentHeader.LENGTH + segmentOffset);
        } catch (UncheckedIOException e) {
            readPages(destination.position(startIndex), SegmentHeader.LENGTH + segmentOffset);
            return destination.position() - startIndex;
        }
    }

    /** Linux reads a page before it writes a part of it, so an unreadable last page is first overwritten as a whole. */
    @Override
    public void write(ByteBuffer source, long segmentOffset) {
        long fileOffset = SegmentHeader.LENGTH + segmentOffset;
        long lastPageOffset = (fileOffset + source.remaining() - 1) / PAGE_LENGTH * PAGE_LENGTH;
        int startIndex = source.position();
        try {
            file.write(source, fileOffset);
        } catch (WriteBackException e) {
            throw e;
        } catch (UncheckedIOException e) {
            if (lastPageOffset < fileOffset || file.tryRead(ByteBuffer.allocate(PAGE_LENGTH), lastPageOffset)) {
                throw e;
            }
            file.write(ByteBuffer.allocate(PAGE_LENGTH), lastPageOffset);
            file.write(source.position(startIndex), fileOffset);
        }
    }

    @Override
    public long getSize() {
        return Math.max(0, file.getSize() - SegmentHeader.LENGTH);
    }

    @Override
    public void truncate(long size) {
        file.truncate(SegmentHeader.LENGTH + size);
    }

    @Override
    public boolean isUnlinked() {
        return file.isUnlinked();
    }

    @Override
    public void sync() {
        file.sync();
    }

    @Override
    public void writeBack() {
        file.writeBack();
    }

    @Override
    public boolean trySetWriteMode(WriteMode mode) {
        return file.trySetWriteMode(mode);
    }

    @Override
    public void disableReadAhead() {
        file.disableReadAhead();
    }

    @Override
    public void close() {
        file.close();
    }

    private void readPages(ByteBuffer destination, long startOffset) {
        for (long fileOffset = startOffset; destination.hasRemaining(); ) {
            int maxLength = (int) Math.min(destination.remaining(), PAGE_LENGTH - fileOffset % PAGE_LENGTH);
            int length = file.read(destination.slice(destination.position(), maxLength), fileOffset);
            if (length == 0) {
                return;
            }
            destination.position(destination.position() + length);
            fileOffset += length;
        }
    }
}
