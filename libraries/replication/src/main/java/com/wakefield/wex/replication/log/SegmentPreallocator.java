package com.wakefield.wex.replication.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.replication.segment.SegmentDirectory;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.disk.DiskFile.WriteMode;
import com.wakefield.wex.transport.disk.IoScheduler;
import com.wakefield.wex.transport.node.BackgroundFailures;
import com.wakefield.wex.transport.node.BackgroundFailures.Job;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Prepares the journal's next segment in the background. Appends then allocate neither disk blocks nor page cache, and
 * a sync has no metadata to write. It recycles the raw file of a compressed segment, whose old records are invalid at
 * any other position, or else fills a new file with zeros.
 *
 * <p>The zeros double the journal's writes, so they are spread over the time in which the journal uses the current
 * segment. What is not filled after three quarters of it stays sparse. Without direct I/O, so does the whole file in a
 * surge. See journal/direct-appends.md and journal/disk-writes.md.
 */
final class SegmentPreallocator {
    private static final String SPARE_FILE_NAME = "spare-segment.tmp";
    private static final String RECYCLED_FILE_NAME = "recycled-segment.tmp";
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(IoScheduler.CHUNK_LENGTH);
    private static final long FILL_INTERVAL_NS = MILLISECONDS.toNanos(8);

    /**
     * In a surge, the zeros get at most this fraction of the time, so they yield only to a saturated disk. A sync of
     * sparse space takes twice as long. See journal/sync-latency.md.
     */
    private static final int SURGE_TIME_DIVISOR = 4;

    private final Disk disk;
    private final SegmentDirectory directory;
    private final BackgroundFailures failures;
    private final int segmentLength;
    private final boolean prefersDirectAppends;
    private final Worker worker;
    private final Clock clock;
    private final AtomicLong endPosition = new AtomicLong();
    private long nextCheckPosition;
    private volatile boolean surging;

    SegmentPreallocator(EventLoop loop, Journal journal) {
        this.prefersDirectAppends = journal.isSyncedBeforeAck();
        this.clock = loop.getClock();
        this.directory = journal.getPacedDirectory();
        this.disk = directory.getDisk();
        this.failures = journal.getFailures();
        this.segmentLength = directory.getSegmentLength();
        this.worker = loop.createWorker("journal-preallocator");
        // A power loss can undo the renaming of a spare file that entries were then written to.
        disk.delete(SPARE_FILE_NAME);
        if (directory.isMissing(journal.getEndPosition())) {
            writeSpareFile(journal.getDirectory(), 0);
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
        endPosition.setRelease(newEndPosition);
        if (newEndPosition >= nextCheckPosition) {
            nextCheckPosition = Long.MAX_VALUE;
            Runnable task = () -> {
                evictSegmentsBefore(directory.getSegmentPosition(newEndPosition));
                writeSpareFile(directory, newEndPosition);
            };
            failures.execute(Job.PREALLOCATION, worker, task, this::installSpareFile, this::awaitNextSegment);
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

    private void writeSpareFile(SegmentDirectory target, long startPosition) {
        boolean isRecycled = disk.exists(RECYCLED_FILE_NAME);
        if (isRecycled) {
            disk.rename(RECYCLED_FILE_NAME, SPARE_FILE_NAME);
            // A power loss must not restore the file's earlier name once it is overwritten.
            disk.syncDirectory();
        }
        try (DiskFile file = target.openRawFile(SPARE_FILE_NAME)) {
            boolean isDirect = prefersDirectAppends && file.trySetWriteMode(WriteMode.DIRECT);
            if (isRecycled && !isDirect) {
                loadSpareFile(target.getDisk());
            }
            fillWithZeros(file, isDirect, startPosition);
            if (file.getSize() < segmentLength) {
                file.write(ByteBuffer.allocate(1), segmentLength - 1);
            }
            file.sync();
        }
    }

    private void fillWithZeros(DiskFile file, boolean isDirect, long startPosition) {
        ByteBuffer zeros = ZEROS.duplicate();
        long previousUsedLength = endPosition.get() - startPosition;
        for (long fileOffset = file.getSize(); fileOffset < segmentLength; fileOffset += zeros.limit()) {
            long usedLength = endPosition.get() - startPosition;
            if (usedLength >= segmentLength / 4 * 3L || (surging && !isDirect)) {
                return;
            }
            // A burst of zeros would delay the syncs. While the journal is idle there are none.
            if (usedLength > previousUsedLength && fileOffset > usedLength * 3 / 2) {
                clock.sleepUntil(clock.getMonotonicNs() + FILL_INTERVAL_NS);
            }
            previousUsedLength = usedLength;
            long startNs = clock.getMonotonicNs();
            file.write(zeros.clear().limit((int) Math.min(zeros.capacity(), segmentLength - fileOffset)), fileOffset);
            if (surging) {
                clock.sleepUntil(startNs + SURGE_TIME_DIVISOR * (clock.getMonotonicNs() - startNs));
            }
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
        nextCheckPosition = directory.getSegmentPosition(endPosition.get()) + segmentLength;
    }
}
