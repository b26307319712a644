package com.wakefield.wex.replication.log;

import com.wakefield.wex.transport.BackgroundFailures;
import com.wakefield.wex.transport.BackgroundFailures.Job;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.DiskFile;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import java.nio.ByteBuffer;

/**
 * Prepares the journal's next segment in the background. Appends then allocate neither disk blocks nor page cache, and
 * a sync has no metadata to write. It recycles the raw file of a compressed segment, whose old records are invalid at
 * any other position, or else fills a new file with zeros.
 *
 * <p>The zeros double the journal's writes, so they get only the bandwidth that the disk can spare. The file stays
 * sparse in a surge, as does what is not filled after three quarters of the current segment. See journal/disk-writes.md
 * and journal/compact-journal.md.
 */
final class SegmentPreallocator {
    private static final String SPARE_FILE_NAME = "spare-segment.tmp";
    private static final String RECYCLED_FILE_NAME = "recycled-segment.tmp";
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(64 * 1024);

    private final Disk disk;
    private final SegmentDirectory directory;
    private final BackgroundFailures failures;
    private final int segmentLength;
    private final Worker worker;
    private long endPosition;
    private long nextCheckPosition;
    private long fillDeadlinePosition = Long.MAX_VALUE;
    private volatile boolean fillOverdue;
    private volatile boolean surging;

    SegmentPreallocator(EventLoop loop, CachedLog journal) {
        this.directory = journal.getPacedDirectory();
        this.disk = directory.getDisk();
        this.failures = journal.getFailures();
        this.segmentLength = directory.getSegmentLength();
        this.worker = loop.createWorker("journal-preallocator");
        // A power loss can undo the renaming of a spare file that entries were then written to.
        disk.delete(SPARE_FILE_NAME);
        if (directory.isMissing(journal.getEndPosition())) {
            writeSpareFile(journal.getDirectory());
            directory.installSegment(SPARE_FILE_NAME, journal.getEndPosition());
        }
        onAppended(journal.getEndPosition());
    }

    /** Takes the raw file {@code name} for recycling, unless another is waiting. This blocks on the disk. */
    static void offerFile(Disk disk, String name) {
        if (disk.exists(name) && !disk.exists(RECYCLED_FILE_NAME)) {
            disk.rename(name, RECYCLED_FILE_NAME);
        }
    }

    void setSurging(boolean surging) {
        // The event loop calls this in every iteration, and a volatile write costs a fence.
        if (this.surging != surging) {
            this.surging = surging;
        }
    }

    void onAppended(long newEndPosition) {
        endPosition = newEndPosition;
        if (endPosition >= nextCheckPosition) {
            nextCheckPosition = Long.MAX_VALUE;
            fillDeadlinePosition = endPosition + segmentLength / 4 * 3L;
            fillOverdue = false;
            Runnable task = () -> {
                evictSegmentsBefore(directory.getSegmentPosition(newEndPosition));
                writeSpareFile(directory);
            };
            failures.execute(Job.PREALLOCATION, worker, task, this::installSpareFile, this::awaitNextSegment);
        } else if (endPosition >= fillDeadlinePosition) {
            fillDeadlinePosition = Long.MAX_VALUE;
            fillOverdue = true;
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

    private void writeSpareFile(SegmentDirectory target) {
        if (disk.exists(RECYCLED_FILE_NAME)) {
            disk.rename(RECYCLED_FILE_NAME, SPARE_FILE_NAME);
            // A power loss must not restore the file's earlier name once it is overwritten.
            disk.syncDirectory();
            loadSpareFile(target.getDisk());
        }
        try (DiskFile file = target.openRawFile(SPARE_FILE_NAME)) {
            fillWithZeros(file);
            if (file.getSize() < segmentLength) {
                file.write(ByteBuffer.allocate(1), segmentLength - 1);
            }
            file.sync();
        }
    }

    private void fillWithZeros(DiskFile file) {
        ByteBuffer zeros = ZEROS.duplicate();
        int fileOffset = (int) file.getSize();
        while (fileOffset < segmentLength && !fillOverdue && !surging) {
            int length = Math.min(zeros.capacity(), segmentLength - fileOffset);
            file.write(zeros.position(0).limit(length), fileOffset);
            fileOffset += length;
        }
    }

    /** An append to a page that has been evicted would have to wait for reading it. */
    private void loadSpareFile(Disk source) {
        ByteBuffer chunk = ByteBuffer.allocate(ZEROS.capacity());
        try (DiskFile file = source.open(SPARE_FILE_NAME)) {
            for (int fileOffset = 0; fileOffset < file.getSize(); fileOffset += chunk.capacity()) {
                file.read(chunk.clear(), fileOffset);
            }
        }
    }

    private void installSpareFile() {
        awaitNextSegment();
        long position = nextCheckPosition;
        failures.execute(
                Job.PREALLOCATION,
                worker,
                () -> directory.installSegment(SPARE_FILE_NAME, position),
                () -> {},
                () -> {});
    }

    /** Without a spare file, the journal's writer creates the segment. */
    private void awaitNextSegment() {
        nextCheckPosition = directory.getSegmentPosition(endPosition) + segmentLength;
    }
}
