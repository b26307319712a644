package com.wakefield.wex.replication.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.transport.Worker;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compresses and archives the closed segments of one log on a background thread, oldest first. */
public final class SegmentCompressor {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentCompressor.class);
    private static final long DAMAGE_RETRY_DELAY_NS = MILLISECONDS.toNanos(20);

    /** How often to look for repaired segments and for a new archive directory while no segment closes. */
    private static final long SCAN_INTERVAL_NS = SECONDS.toNanos(5);

    /** A surge that lasts must not fill the disk, so deferred segments may take only a quarter of the free space. */
    private static final int FREE_SPACE_DIVISOR = 4;

    private final CachedLog log;
    private final SegmentDirectory directory;
    private final SegmentArchiver archiver;
    private final Worker worker;
    private @Nullable CompressionJob suspendedJob;
    private long closedPosition;
    private long lastJobPosition;
    private long maxDeferredBytes;
    private long lastStartNs;
    private long delayNs;
    private boolean running;

    public SegmentCompressor(CachedLog log, Worker worker) {
        this.log = log;
        this.directory = log.getDirectory();
        this.archiver = new SegmentArchiver(directory);
        this.worker = worker;
    }

    /**
     * Starts on the next segment, if one ends at or before {@code finalPosition}, the end of the immutable records.
     *
     * @param surging whether to defer that while the disk has space
     */
    public void poll(long nowNs, long finalPosition, boolean surging) {
        if (finalPosition - closedPosition >= directory.getSegmentLength()) {
            closedPosition = directory.getSegmentPosition(finalPosition);
            maxDeferredBytes = directory.getDisk().getFreeBytes() / FREE_SPACE_DIVISOR;
            delayNs = 0;
        }
        boolean deferred = surging && closedPosition - lastJobPosition < maxDeferredBytes;
        if (running || deferred || nowNs - lastStartNs < delayNs) {
            return;
        }
        long limitPosition = closedPosition;
        running = true;
        lastStartNs = nowNs;
        delayNs = SCAN_INTERVAL_NS;
        // Passing through the I/O thread waits for the writes that are already submitted.
        log.accessFiles(files -> limitPosition, this::selectJob);
    }

    private void selectJob(long limitPosition) {
        if (suspendedJob != null) {
            runJob(suspendedJob);
        } else {
            worker.submit(
                    () -> createJob(limitPosition), job -> job.ifPresentOrElse(this::runJob, this::archiveSegment));
        }
    }

    /** A segment's first record is known from its predecessor's index, so a predecessor without one goes first. */
    private Optional<CompressionJob> createJob(long limitPosition) {
        long segmentPosition = directory.listRawSegments().findFirst().orElse(limitPosition);
        if (segmentPosition >= limitPosition) {
            return Optional.empty();
        }
        for (; segmentPosition > 0; segmentPosition -= directory.getSegmentLength()) {
            try (CompressedSegment previous =
                    directory.openCompressed(segmentPosition - directory.getSegmentLength())) {
                if (previous != null) {
                    return Optional.of(
                            new CompressionJob(directory, segmentPosition, previous.getNextRecordPosition()));
                }
            }
        }
        return Optional.of(new CompressionJob(directory, 0, 0));
    }

    private void runJob(CompressionJob job) {
        suspendedJob = null;
        lastJobPosition = job.getSegmentPosition();
        worker.submit(job::compressRecords, complete -> {
            if (complete) {
                log.accessFiles(files -> detachRawFile(job.getSegmentPosition()), this::releaseRawFile);
            } else {
                log.reportDamage(job.getRecordPosition());
                suspendedJob = job;
                delayNs = DAMAGE_RETRY_DELAY_NS;
                running = false;
            }
        });
    }

    /** Runs on the I/O thread, the only writer of closed segments, so that no repair writes to a recycled file. */
    private String detachRawFile(long segmentPosition) {
        String rawName = directory.getRawName(segmentPosition);
        String detachedName = directory.getTemporaryName("detached");
        if (directory.getDisk().exists(rawName)) {
            directory.getDisk().rename(rawName, detachedName);
        }
        directory.recordTransition(segmentPosition);
        LOG.debug("compressed {}", rawName);
        return detachedName;
    }

    private void releaseRawFile(String name) {
        delayNs = 0;
        worker.execute(
                () -> {
                    if (log.getKind() == LogKind.JOURNAL) {
                        SegmentPreallocator.offerFile(directory.getDisk(), name);
                    }
                    directory.getDisk().delete(name);
                },
                this::archiveSegment);
    }

    private void archiveSegment() {
        long limitPosition = closedPosition;
        worker.submit(() -> archiver.moveSegment(limitPosition), moved -> {
            delayNs = moved ? 0 : delayNs;
            running = false;
        });
    }
}
