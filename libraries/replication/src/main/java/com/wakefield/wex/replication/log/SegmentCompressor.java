package com.wakefield.wex.replication.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.github.luben.zstd.util.Native;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.segment.CompressedSegment;
import com.wakefield.wex.replication.segment.CompressionJob;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import com.wakefield.wex.replication.segment.SegmentDirectory;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.node.BackgroundFailures;
import com.wakefield.wex.transport.node.BackgroundFailures.Job;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compresses and archives the closed segments of one log, oldest first. */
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
    private @Nullable CompressionJob completedJob;
    private long closedPosition;
    private long lastJobPosition;
    private long maxDeferredBytes;
    private long lastStartNs;
    private long delayNs;
    private boolean running;

    /** {@code archiveWorker} is separate, so that an archive that hangs does not stop the compression. */
    public SegmentCompressor(CachedLog log, Worker worker, Worker archiveWorker) {
        // If the library is unusable, the start fails, rather than all three replicas at their first full segment.
        Native.load();
        this.log = log;
        this.directory = log.getPacedDirectory();
        this.archiver = new SegmentArchiver(directory, log.getSizes(), archiveWorker, log.getFailures());
        this.worker = worker;
        this.maxDeferredBytes = computeMaxDeferredBytes();
    }

    /**
     * Starts on the next segment, if one ends at or before {@code finalPosition}, the end of the immutable records.
     *
     * @param surging whether to defer that while the disk has space
     */
    public void poll(long nowNs, long finalPosition, boolean surging) {
        if (finalPosition - closedPosition >= directory.getSegmentLength()) {
            closedPosition = directory.getSegmentPosition(finalPosition);
            delayNs = 0;
            worker.submit(this::computeMaxDeferredBytes, byteCount -> maxDeferredBytes = byteCount);
        }
        boolean deferred = surging && closedPosition - lastJobPosition < maxDeferredBytes;
        if (running || deferred || nowNs - lastStartNs < delayNs) {
            return;
        }
        running = true;
        lastStartNs = nowNs;
        delayNs = SCAN_INTERVAL_NS;
        archiver.moveSegments(closedPosition);
        if (suspendedJob != null) {
            runJob(suspendedJob);
        } else {
            long limitPosition = closedPosition;
            submit(
                    worker,
                    () -> createJob(limitPosition),
                    job -> job.ifPresentOrElse(this::runJob, () -> onNothingToCompress(limitPosition)));
        }
    }

    /** Returns whether the raw segments that wait for compression have used up their share of the disk. */
    public boolean isBacklogFull() {
        return closedPosition - lastJobPosition > Math.max(maxDeferredBytes, directory.getSegmentLength());
    }

    private void onNothingToCompress(long limitPosition) {
        lastJobPosition = limitPosition;
        finishRun();
    }

    private long computeMaxDeferredBytes() {
        return directory.getDisk().getFreeBytes() / FREE_SPACE_DIVISOR;
    }

    /** A segment's first record is known from its predecessor's index, so a predecessor without one goes first. */
    private Optional<CompressionJob> createJob(long limitPosition) {
        long segmentPosition = directory.listRawSegments().findFirst().orElse(limitPosition);
        if (segmentPosition >= limitPosition) {
            return Optional.empty();
        }
        if (completedJob != null
                && completedJob.getSegmentPosition() + directory.getSegmentLength() == segmentPosition) {
            return Optional.of(completedJob.createSuccessor());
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
        submit(worker, () -> compressRecords(job), complete -> {
            if (complete) {
                completedJob = job;
                submit(log.getIoWorker(), () -> detachRawFile(job.getSegmentPosition()), this::releaseRawFile);
            } else {
                log.reportDamage(job.getRecordPosition());
                suspendedJob = job;
                delayNs = DAMAGE_RETRY_DELAY_NS;
                finishRun();
            }
        });
    }

    private static boolean compressRecords(CompressionJob job) {
        try {
            return job.compressRecords();
        } catch (RuntimeException e) {
            job.deleteTemporaryFile();
            throw e;
        }
    }

    /** Runs on the I/O thread, the only writer of closed segments, so that no repair writes to a recycled file. */
    private String detachRawFile(long segmentPosition) {
        String rawName = directory.getRawName(segmentPosition);
        String detachedName = directory.getTemporaryName("detached");
        // The first transition keeps the segment from seeming missing, and the second closes the handles on its raw
        // file.
        directory.recordTransition(segmentPosition);
        directory.getCurrentSegment().releaseFile(rawName);
        if (directory.getDisk().exists(rawName)) {
            directory.getDisk().rename(rawName, detachedName);
        }
        directory.recordTransition(segmentPosition);
        LOG.debug("compressed {}", rawName);
        return detachedName;
    }

    private void releaseRawFile(String name) {
        Runnable task = () -> {
            if (log.getKind() == LogKind.JOURNAL) {
                SegmentPreallocator.offerFile(directory.getDisk(), name);
            }
            directory.getDisk().delete(name);
        };
        delayNs = 0;
        log.getFailures().execute(Job.COMPRESSION, worker, task, this::finishRun, this::onFailure);
    }

    private <T> void submit(Worker taskWorker, Supplier<T> task, Consumer<T> onComplete) {
        log.getFailures().submit(Job.COMPRESSION, taskWorker, task, onComplete, this::onFailure);
    }

    private void onFailure() {
        delayNs = BackgroundFailures.RETRY_DELAY_NS;
        finishRun();
    }

    private void finishRun() {
        running = false;
    }
}
