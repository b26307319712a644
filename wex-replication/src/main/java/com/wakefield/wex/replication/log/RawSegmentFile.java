package com.wakefield.wex.replication.log;

import com.wakefield.wex.transport.DiskFile;
import java.nio.ByteBuffer;

/** A raw segment file without its {@link SegmentHeader}: offset 0 is the segment's first byte of the log. */
record RawSegmentFile(DiskFile file) implements DiskFile {
    @Override
    public int read(ByteBuffer destination, long segmentOffset) {
        return file.read(destination, SegmentHeader.LENGTH + segmentOffset);
    }

    @Override
    public void write(ByteBuffer source, long segmentOffset) {
        file.write(source, SegmentHeader.LENGTH + segmentOffset);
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
    public void sync() {
        file.sync();
    }

    @Override
    public void writeBack() {
        file.writeBack();
    }

    @Override
    public void disableReadAhead() {
        file.disableReadAhead();
    }

    @Override
    public void close() {
        file.close();
    }
}
