package com.wakefield.wex.replication.log;

import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.DiskFile;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import java.nio.ByteBuffer;

/**
 * Prepares the journal's next segment in the background, so that appends neither create a file nor allocate page cache.
 * It recycles the raw file of a compressed segment, whose old records are invalid at any other position, or else
 * creates a sparse file. Filling that with zeros would double the journal's writes; see journal/disk-writes.md.
 */
final class SegmentPreallocator {
    private static final String SPARE_FILE_NAME = "spare-segment.tmp";
    private static final String RECYCLED_FILE_NAME = "recycled-segment.tmp";
    private static final int READ_LENGTH = 64 * 1024;

    private final Disk disk;
    private final SegmentDirectory directory;
    private final int segmentLength;
    private final Worker worker;
    private long endPosition;
    private long nextCheckPosition;

    SegmentPreallocator(EventLoop loop, SegmentDirectory directory, long endPosition) {
        this.disk = directory.getDisk();
        this.directory = directory;
        this.segmentLength = directory.getSegmentLength();
        this.worker = loop.createWorker("journal-preallocator");
        // A power loss can undo the renaming of a spare file that entries were then written to.
        disk.delete(SPARE_FILE_NAME);
        if (isMissing(endPosition)) {
            prepareSpareFile();
            renameSpareFile(endPosition);
        }
        onAppended(endPosition);
    }

    /** Takes the raw file {@code name} for recycling, unless another is waiting. This blocks on the disk. */
    static void offerFile(Disk disk, String name) {
        if (disk.exists(name) && !disk.exists(RECYCLED_FILE_NAME)) {
            disk.rename(name, RECYCLED_FILE_NAME);
        }
    }

    void onAppended(long newEndPosition) {
        endPosition = newEndPosition;
        if (endPosition >= nextCheckPosition) {
            nextCheckPosition = Long.MAX_VALUE;
            worker.execute(() -> evictSegmentsBefore(directory.getSegmentPosition(newEndPosition)));
            worker.execute(this::prepareSpareFile, this::onSpareFilePrepared);
        }
    }

    /** The spare file then reuses the pages of segments that wait for compression, and the page cache does not grow. */
    private void evictSegmentsBefore(long limitPosition) {
        directory
                .listRawSegments()
                .filter(position -> position < limitPosition)
                .mapToObj(directory::getRawName)
                .forEach(disk::evictFromCache);
    }

    private void prepareSpareFile() {
        if (disk.exists(RECYCLED_FILE_NAME)) {
            disk.rename(RECYCLED_FILE_NAME, SPARE_FILE_NAME);
            // A power loss must not restore the file's earlier name once it is overwritten.
            disk.syncDirectory();
        }
        try (DiskFile file = disk.open(SPARE_FILE_NAME)) {
            if (file.getSize() < segmentLength) {
                file.write(ByteBuffer.allocate(1), segmentLength - 1);
            }
            file.sync();
            loadPages(file);
        }
    }

    /**
     * An append to a page that is not cached would block the event loop on allocating or reading it. Reading backwards
     * avoids read-ahead, whose large pages an append waits twice as long for while a sync has them locked.
     */
    private void loadPages(DiskFile file) {
        ByteBuffer chunk = ByteBuffer.allocate(READ_LENGTH);
        for (int endOffset = segmentLength; endOffset > 0; endOffset -= READ_LENGTH) {
            file.read(chunk.clear(), Math.max(0, endOffset - READ_LENGTH));
        }
    }

    // The event loop renames, because it also creates a segment that it reaches before the spare file is ready.
    private void onSpareFilePrepared() {
        nextCheckPosition = endPosition - endPosition % segmentLength + segmentLength;
        renameSpareFile(nextCheckPosition);
    }

    private void renameSpareFile(long position) {
        if (isMissing(position)) {
            disk.rename(SPARE_FILE_NAME, directory.getRawName(position));
        }
    }

    private boolean isMissing(long position) {
        return !directory.mayBeCompressed(position) && !disk.exists(directory.getRawName(position));
    }
}
