package com.wakefield.wex.replication.repair;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.RepairRequestDecoder;
import com.wakefield.wex.protocol.codec.RepairRequestEncoder;
import com.wakefield.wex.protocol.codec.RepairResponseDecoder;
import com.wakefield.wex.protocol.codec.RepairResponseEncoder;
import com.wakefield.wex.protocol.codec.SegmentChunkDecoder;
import com.wakefield.wex.protocol.codec.SegmentRequestDecoder;
import com.wakefield.wex.replication.BufferPool;
import com.wakefield.wex.replication.log.CachedLog;
import com.wakefield.wex.replication.log.Journal;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.node.BackgroundFailures;
import com.wakefield.wex.transport.node.BackgroundFailures.Job;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces missing or damaged records of one log with a peer's, which are identical. It verifies everything before the
 * snapshot that the replica started from, and the whole log when a reader, a peer's request or the
 * {@link SegmentMonitor} has met damage, which may be only a part of it. Backfilling the history of an empty disk is
 * the case where every record is missing.
 *
 * <p>A start first skips the compressed segments, which were verified when they were written, and <i>scrubs</i> them
 * last.
 */
public final class LogRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(LogRepairer.class);
    static final long RESPONSE_TIMEOUT_NS = MILLISECONDS.toNanos(500);
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(10);
    /** Limits verification and backfill to 32 MiB/s. */
    private static final long SURGE_BATCH_INTERVAL_NS = MILLISECONDS.toNanos(4);

    private static final long NO_REQUEST = -1;
    private static final long NO_DAMAGE = Long.MAX_VALUE;
    private static final int DAMAGED = -1;
    private static final long DISK_ACCESS_PENDING = Long.MAX_VALUE;

    private final EventLoop loop;
    private final CachedLog log;
    private final List<RepairSource> peers;
    private final LongSupplier finalPosition;
    private final SegmentFetcher fetcher;
    private final Worker worker;
    private final SegmentMonitor monitor;
    private final RecordBuffer batch = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
    private final BufferPool<RecordBuffer> responseBuffers =
            new BufferPool<>(() -> new RecordBuffer(RecordBuffer.BATCH_LENGTH));
    private long verifiedPosition;
    private int verifiedChecksum;
    private long maxVerifiedPosition;
    private long firstDamagedPosition = NO_DAMAGE;
    private long syncedPosition;

    private long requestedPosition = NO_REQUEST;
    private long nextStepNs;
    private long lastVerificationNs;
    private long repairedEndPosition = -1;
    private long requiredPosition;
    private long failedSyncEndPosition;
    private long scrubPosition;
    private int scrubChecksum;
    private long scrubEndPosition;
    private boolean hasSkippedPrefix;
    private int peerIndex;
    private int readerRequestCount;

    /** {@code finalPosition} gives the end of the records that are on disk and can never change. */
    public LogRepairer(
            EventLoop loop, CachedLog log, List<RepairSource> peers, LongSupplier finalPosition, Worker monitorWorker) {
        this.loop = loop;
        this.log = log;
        this.peers = peers;
        this.finalPosition = finalPosition;
        this.fetcher = new SegmentFetcher(loop, log, peers);
        this.monitor = new SegmentMonitor(log, monitorWorker, this::onMissingSegment);
        this.worker = loop.createWorker("repair-sync");
    }

    /** Returns whether every record up to {@code position} has been read, or copied, by this process. */
    public boolean isVerifiedUpTo(long position) {
        return isCompleteUpTo(position) && scrubPosition >= scrubEndPosition;
    }

    /** Returns whether the log is durable and readable from its start up to {@code position}, without known damage. */
    public boolean isCompleteUpTo(long position) {
        return isRepairedUpTo(position) && monitor.isReadable();
    }

    /** Returns the end of the immutable records that await no backfill up to {@code restoredPosition}. */
    public long getIntactPosition(long restoredPosition) {
        return maxVerifiedPosition < restoredPosition ? maxVerifiedPosition : finalPosition.getAsLong();
    }

    /**
     * Takes the next step toward a log that is intact up to {@code restoredPosition}.
     *
     * @param paused whether to repair only what readers report, because a backfill writes raw segments
     * @param catchingUp whether the scrub has to leave the disk to the replay of the journal
     */
    public void poll(long nowNs, long restoredPosition, boolean surging, boolean paused, boolean catchingUp) {
        long minIntervalNs = surging ? SURGE_BATCH_INTERVAL_NS : 0;
        fetcher.poll(nowNs, minIntervalNs);
        if (hasSkippedPrefix && isRepairedUpTo(restoredPosition)) {
            monitor.poll(nowNs, finalPosition.getAsLong());
        }
        if (nowNs < nextStepNs) {
            return;
        }

        if (requestedPosition != NO_REQUEST) {
            selectOtherPeer();
        }
        // Once each peer has been asked, a reader's damage that none can repair must not starve the other steps.
        long damagedPosition = readerRequestCount < peers.size() ? log.takeDamagedPosition() : -1;
        readerRequestCount = damagedPosition < 0 ? 0 : readerRequestCount + 1;
        if (log.getKind() == LogKind.JOURNAL
                && damagedPosition >= finalPosition.getAsLong()
                && !log.mayLastDamageBeTransient()) {
            // Perhaps no peer has this entry, and a primary that cannot send it can save nothing after it.
            throw Journal.createDamageException(damagedPosition);
        }
        if (damagedPosition >= 0) {
            recordDamage(damagedPosition);
        }
        if (firstDamagedPosition != NO_DAMAGE) {
            requireVerification(firstDamagedPosition);
            firstDamagedPosition = NO_DAMAGE;
        }
        long limitPosition = Math.max(restoredPosition, requiredPosition);
        boolean mayVerify = nowNs - lastVerificationNs >= minIntervalNs;
        if (damagedPosition >= 0) {
            requestRecords(damagedPosition);
        } else if (!hasSkippedPrefix) {
            skipCompressedPrefix(restoredPosition);
        } else if (verifiedPosition < limitPosition) {
            if (!paused && mayVerify && !fetcher.isRunning()) {
                verifyBatch(verifiedPosition, limitPosition);
            }
        } else if (syncedPosition < verifiedPosition) {
            syncRange(syncedPosition, verifiedPosition);
        } else if (scrubPosition < scrubEndPosition && mayVerify && !catchingUp) {
            scrubBatch(scrubPosition, scrubEndPosition);
        }
    }

    public void onRequest(Connection connection, RepairRequestDecoder request) {
        long position = request.position();
        long storedPosition = finalPosition.getAsLong();
        long limitPosition = Math.min(
                request.limitPosition(), position < storedPosition ? storedPosition : log.getUnwrittenEndPosition());
        if (position < 0) {
            throw new ProtocolException("position " + position + " is negative");
        }
        RecordBuffer records = responseBuffers.acquireBuffer();
        Function<SegmentFiles, Integer> task = files -> {
            int length = records.load(files, position, limitPosition);
            boolean isDamaged = length == 0
                    && position < Math.min(limitPosition, storedPosition)
                    && !records.isInsideRecord(files, position, limitPosition);
            return isDamaged ? DAMAGED : length;
        };
        log.readFiles(task, DAMAGED, length -> {
            if (length == DAMAGED) {
                recordDamage(position);
            }
            connection
                    .append(new RepairResponseEncoder(), records.getBuffer(), 0, Math.max(0, length))
                    .position(position)
                    .log(log.getKind());
            responseBuffers.releaseBuffer(records);
        });
    }

    public void onSegmentRequest(Connection connection, SegmentRequestDecoder request) {
        fetcher.onRequest(connection, request, finalPosition.getAsLong());
    }

    public void onSegmentChunk(Connection connection, Frame frame, SegmentChunkDecoder chunk) {
        fetcher.onChunk(connection, frame, chunk);
    }

    public void onResponse(Frame frame, RepairResponseDecoder response) {
        long position = requestedPosition;
        if (position == NO_REQUEST || response.position() != position) {
            return;
        }
        int length = Math.min(frame.getPayloadLength(response), RecordBuffer.BATCH_LENGTH);
        batch.getBuffer().putBytes(0, frame.getBuffer(), frame.getPayloadOffset(response), length);
        int intactLength = batch.getValidLength(
                0, length, position, log.getPacedDirectory().getEpochs());
        int previousChecksum = position == verifiedPosition ? verifiedChecksum : RecordBuffer.UNKNOWN_CHECKSUM;
        int validLength = limitToSegment(position, batch.getChainedLength(intactLength, previousChecksum));
        if (validLength == 0) {
            if (scrubPosition < scrubEndPosition) {
                // The position derives from the index of a skipped segment, which may be of another history.
                recordDamage(0);
            }
            selectOtherPeer();
            nextStepNs = loop.getNowNs() + RETRY_DELAY_NS;
            return;
        }
        if (position != repairedEndPosition) {
            LOG.warn("{} log is missing or damaged at position {}; copying it from a peer", log.getKind(), position);
        }
        repairedEndPosition = position + validLength;
        requestedPosition = NO_REQUEST;
        nextStepNs = DISK_ACCESS_PENDING;
        log.repairRecords(
                batch,
                validLength,
                damagedPosition -> {
                    nextStepNs = 0;
                    requireVerification(damagedPosition);
                },
                this::retryLater);
    }

    /** Leaves out the records of {@link #batch} that start in a later segment, which can be fetched as a whole. */
    private int limitToSegment(long position, int validLength) {
        int segmentLength = log.getPacedDirectory().getSegmentLength();
        int length = 0;
        while (length < validLength && position % segmentLength + length < segmentLength) {
            length += batch.getRecord(length).getLength();
        }
        return length;
    }

    private void skipCompressedPrefix(long limitPosition) {
        hasSkippedPrefix = true;
        nextStepNs = DISK_ACCESS_PENDING;
        CompressedFiles files = new CompressedFiles(log.getPacedDirectory());
        // A repair that has already run has asked for a whole verification.
        boolean maySkip = requiredPosition == 0;
        log.readFiles(unused -> maySkip ? files.findPrefix(limitPosition).recordPosition() : 0L, 0L, position -> {
            nextStepNs = 0;
            setVerifiedPosition(position, RecordBuffer.UNKNOWN_CHECKSUM);
            syncedPosition = position;
            scrubEndPosition = position;
        });
    }

    private void scrubBatch(long position, long limitPosition) {
        nextStepNs = DISK_ACCESS_PENDING;
        int previousChecksum = scrubChecksum;
        log.readFiles(files -> batch.loadChained(files, position, limitPosition, previousChecksum), 0, length -> {
            nextStepNs = 0;
            lastVerificationNs = loop.getNowNs();
            if (length == 0) {
                restartVerification(position, previousChecksum);
                return;
            }
            scrubPosition += length;
            scrubChecksum = batch.getLastChecksum(length);
            if (scrubPosition == limitPosition) {
                LOG.info("{} log is intact in its compressed segments", log.getKind());
            }
        });
    }

    private boolean isRepairedUpTo(long position) {
        return syncedPosition >= Math.max(position, requiredPosition) && firstDamagedPosition == NO_DAMAGE;
    }

    private void setVerifiedPosition(long position, int lastChecksum) {
        verifiedPosition = position;
        verifiedChecksum = lastChecksum;
        maxVerifiedPosition = Math.max(maxVerifiedPosition, position);
    }

    private void restartVerification(long position, int previousChecksum) {
        setVerifiedPosition(position, previousChecksum);
        syncedPosition = position;
        scrubEndPosition = 0;
    }

    /** Leaves the verification to the next step, because one that is under way would continue from its old position. */
    private void recordDamage(long position) {
        firstDamagedPosition = Math.min(firstDamagedPosition, position);
    }

    private void onMissingSegment() {
        LOG.error("a segment of the {} log has been deleted or damaged; verifying the whole log", log.getKind());
        recordDamage(0);
    }

    /**
     * Verifies and syncs the log from {@code damagedPosition} or earlier. Only 0 is known to be the start of a record.
     */
    private void requireVerification(long damagedPosition) {
        requiredPosition = finalPosition.getAsLong();
        if (damagedPosition < verifiedPosition) {
            restartVerification(0, RecordBuffer.UNKNOWN_CHECKSUM);
        }
    }

    private void verifyBatch(long position, long limitPosition) {
        nextStepNs = DISK_ACCESS_PENDING;
        boolean needsRewrite = position < failedSyncEndPosition;
        int previousChecksum = verifiedChecksum;
        log.readFiles(files -> loadBatch(files, position, limitPosition, previousChecksum, needsRewrite), 0, length -> {
            nextStepNs = 0;
            if (length > 0) {
                setVerifiedPosition(position + length, batch.getLastChecksum(length));
                lastVerificationNs = loop.getNowNs();
            } else if (!fetcher.tryStartRun(position, limitPosition)) {
                requestRecords(position);
            }
        });
    }

    /**
     * Linux may keep the pages that a failed sync has not written readable, and writes them only if they are modified.
     */
    private int loadBatch(
            SegmentFiles files, long position, long limitPosition, int previousChecksum, boolean needsRewrite) {
        if (position == 0) {
            // The open file may have been deleted.
            files.close();
        }
        int length = batch.loadChained(files, position, limitPosition, previousChecksum);
        if (needsRewrite && length > 0 && log.hasRawFile(position, position + length)) {
            batch.store(files, 0, length);
        }
        return length;
    }

    private void syncRange(long startPosition, long endPosition) {
        nextStepNs = DISK_ACCESS_PENDING;
        log.getFailures()
                .execute(
                        Job.REPAIR,
                        worker,
                        () -> {
                            try (SegmentFiles files = log.openFiles()) {
                                files.sync(startPosition, endPosition);
                            }
                        },
                        () -> {
                            LOG.info("{} log is intact up to position {}", log.getKind(), endPosition);
                            syncedPosition = endPosition;
                            failedSyncEndPosition = 0;
                            nextStepNs = 0;
                        },
                        () -> {
                            failedSyncEndPosition = Math.max(failedSyncEndPosition, endPosition);
                            retryLater();
                        });
    }

    /** A failed write or sync can have lost repaired records that were already verified. */
    private void retryLater() {
        setVerifiedPosition(syncedPosition, RecordBuffer.UNKNOWN_CHECKSUM);
        nextStepNs = loop.getNowNs() + BackgroundFailures.RETRY_DELAY_NS;
    }

    private void requestRecords(long position) {
        Connection connection = peers.get(peerIndex).findConnection();
        requestedPosition = position;
        nextStepNs = loop.getNowNs() + (connection != null ? RESPONSE_TIMEOUT_NS : RETRY_DELAY_NS);
        if (connection != null) {
            connection
                    .append(new RepairRequestEncoder())
                    .position(position)
                    .limitPosition(finalPosition.getAsLong())
                    .log(log.getKind());
        }
    }

    private void selectOtherPeer() {
        requestedPosition = NO_REQUEST;
        peerIndex = (peerIndex + 1) % peers.size();
    }
}
