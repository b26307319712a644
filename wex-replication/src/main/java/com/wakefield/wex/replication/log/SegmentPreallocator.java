package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.DiskFile;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import java.nio.ByteBuffer;

/**
 * Fills the journal's next segment with zeros in the background. Appends then allocate neither disk blocks nor page
 * cache, and a sync has no metadata to write.
 */
final class SegmentPreallocator {
    private static final String SPARE_FILE_NAME = "spare-segment.tmp";
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(64 * 1024);

    private final Disk disk;
    private final SegmentFiles files;
    private final int segmentLength;
    private final Worker worker;
    private long endPosition;
    private long nextCheckPosition;

    SegmentPreallocator(EventLoop loop, Disk disk, LogSizes sizes, long endPosition) {
        this.disk = disk;
        this.files = new SegmentFiles(disk, LogKind.JOURNAL, sizes);
        this.segmentLength = sizes.segmentLength();
        this.worker = loop.createWorker("journal-preallocator");
        if (!disk.exists(files.getFileName(endPosition))) {
            writeSpareFile();
            renameSpareFile(endPosition);
        }
        onAppended(endPosition);
    }

    void onAppended(long newEndPosition) {
        endPosition = newEndPosition;
        if (endPosition >= nextCheckPosition) {
            nextCheckPosition = Long.MAX_VALUE;
            worker.execute(this::writeSpareFile, this::onSpareFileWritten);
        }
    }

    private void writeSpareFile() {
        ByteBuffer zeros = ZEROS.duplicate();
        try (DiskFile file = disk.open(SPARE_FILE_NAME)) {
            for (int fileOffset = 0; fileOffset < segmentLength; fileOffset += zeros.capacity()) {
                file.write(zeros.position(0).limit(Math.min(zeros.capacity(), segmentLength - fileOffset)), fileOffset);
            }
            file.sync();
        }
    }

    // The event loop renames, because it also creates a segment that it reaches before the spare file is ready.
    private void onSpareFileWritten() {
        nextCheckPosition = endPosition - endPosition % segmentLength + segmentLength;
        renameSpareFile(nextCheckPosition);
    }

    private void renameSpareFile(long position) {
        String name = files.getFileName(position);
        if (!disk.exists(name)) {
            disk.rename(SPARE_FILE_NAME, name);
        }
    }
}
