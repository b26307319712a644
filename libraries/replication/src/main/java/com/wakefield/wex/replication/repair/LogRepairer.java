package com.wakefield.wex.replication.repair;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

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
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces missing or damaged records of one log with a peer's, which are identical. It verifies everything before the
 * snapshot that the replica started from, and again when a segment has been deleted. It also repairs what readers
 * report, and then verifies the log again, because a reader may have met only a part of the damage. Backfilling the
 * history of an empty disk is the case where every record is missing.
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

    private static final long LISTING_INTERVAL_NS = SECONDS.toNanos(5);

    private static final long NO_REQUEST = -1;
    private static final long DISK_ACCESS_PENDING = Long.MAX_VALUE;

    private final EventLoop loop;
    private final CachedLog log;
    private final List<RepairSource> peers;
    private final LongSupplier finalPosition;
    private final SegmentFetcher fetcher;
    private final Worker worker;
    private final Worker listingWorker;
    private final RecordBuffer batch = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
    private final BufferPool<RecordBuffer> responseBuffers =
            new BufferPool<>(() -> new RecordBuffer(RecordBuffer.BATCH_LENGTH));
    private long verifiedPosition;
    private long syncedPosition;

    private long requestedPosition = NO_REQUEST;
    private long nextStepNs;
    private long lastVerificationNs;
    private long repairedEndPosition = -1;
    private long requiredPosition;
    private long failedSyncEndPosition;
    private long nextListingNs;
    private long scrubPosition;
    private long scrubEndPosition;
    private boolean hasSkippedPrefix;
    private int peerIndex;

    /** {@code finalPosition} gives the end of the records that are on disk and can never change. */
    public LogRepairer(
            EventLoop loop, CachedLog log, List<RepairSource> peers, LongSupplier finalPosition, Worker listingWorker) {
        this.listingWorker = listingWorker;
        this.loop = loop;
        this.log = log;
        this.peers = peers;
        this.finalPosition = finalPosition;
        this.fetcher = new SegmentFetcher(loop, log, peers);
        this.worker = loop.createWorker("repair-sync");
    }

    /** Returns whether every record up to {@code position} has been read, or copied, by this process. */
    public boolean isVerifiedUpTo(long position) {
        return isCompleteUpTo(position) && scrubPosition >= scrubEndPosition;
    }

    /** Returns whether the log is durable from its start up to {@code position}, without known damage. */
    public boolean isCompleteUpTo(long position) {
        return syncedPosition >= Math.max(position, requiredPosition);
    }

    /** Returns the end of the immutable records that await no verification, for the limit given to {@link #poll}. */
    public long getIntactPosition(long limitPosition) {
        return verifiedPosition < Math.max(limitPosition, requiredPosition)
                ? verifiedPosition
                : finalPosition.getAsLong();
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
        if (nowNs < nextStepNs) {
            return;
        }

        if (requestedPosition != NO_REQUEST) {
            selectOtherPeer();
        }
        long limitPosition = Math.max(restoredPosition, requiredPosition);
        long damagedPosition = log.takeDamagedPosition();
        if (log.getKind() == LogKind.JOURNAL
                && damagedPosition >= finalPosition.getAsLong()
                && !log.mayLastDamageBeTransient()) {
            // Perhaps no peer has this entry, and a primary that cannot send it can save nothing after it.
            throw Journal.createDamageException(damagedPosition);
        }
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
        } else if (nowNs >= nextListingNs) {
            listSegments(finalPosition.getAsLong());
        }
    }

    public void onRequest(Connection connection, RepairRequestDecoder request) {
        long position = request.position();
        long limitPosition = Math.min(request.limitPosition(), finalPosition.getAsLong());
        if (position < 0) {
            throw new ProtocolException("position " + position + " is negative");
        }
        RecordBuffer records = responseBuffers.acquireBuffer();
        log.readFiles(files -> records.load(files, position, limitPosition), 0, length -> {
            connection
                    .append(new RepairResponseEncoder(), records.getBuffer(), 0, length)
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
        int validLength = limitToSegment(position, batch.getValidLength(0, length, position));
        if (validLength == 0) {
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
            verifiedPosition = position;
            syncedPosition = position;
            scrubEndPosition = position;
        });
    }

    private void scrubBatch(long position, long limitPosition) {
        nextStepNs = DISK_ACCESS_PENDING;
        log.readFiles(files -> batch.load(files, position, limitPosition), 0, length -> {
            nextStepNs = 0;
            lastVerificationNs = loop.getNowNs();
            scrubPosition += length;
            if (length == 0) {
                restartVerification(position);
            } else if (scrubPosition == limitPosition) {
                LOG.info("{} log is intact in its compressed segments", log.getKind());
            }
        });
    }

    private void restartVerification(long position) {
        verifiedPosition = position;
        syncedPosition = position;
        scrubEndPosition = 0;
    }

    /**
     * Verifies and syncs the log from {@code damagedPosition} or earlier. Only 0 is known to be the start of a record.
     */
    private void requireVerification(long damagedPosition) {
        requiredPosition = finalPosition.getAsLong();
        if (damagedPosition < verifiedPosition) {
            restartVerification(0);
        }
    }

    private void listSegments(long endPosition) {
        nextListingNs = Long.MAX_VALUE;
        Runnable scheduleListing = () -> nextListingNs = loop.getNowNs() + LISTING_INTERVAL_NS;
        Consumer<Boolean> onListed = hasMissingSegment -> {
            scheduleListing.run();
            // A step that is under way would continue from its old position. The next listing follows it.
            if (hasMissingSegment && nextStepNs != DISK_ACCESS_PENDING) {
                LOG.error("a segment of the {} log has been deleted; verifying the whole log", log.getKind());
                requireVerification(0);
            }
        };
        log.getFailures()
                .submit(Job.READ, listingWorker, () -> log.hasMissingSegment(endPosition), onListed, scheduleListing);
    }

    private void verifyBatch(long position, long limitPosition) {
        nextStepNs = DISK_ACCESS_PENDING;
        boolean needsRewrite = position < failedSyncEndPosition;
        log.readFiles(files -> loadBatch(files, position, limitPosition, needsRewrite), 0, length -> {
            nextStepNs = 0;
            verifiedPosition += length;
            if (length > 0) {
                lastVerificationNs = loop.getNowNs();
            } else if (!fetcher.tryStartRun(position, limitPosition)) {
                requestRecords(position);
            }
        });
    }

    /**
     * Linux may keep the pages that a failed sync has not written readable, and writes them only if they are modified.
     */
    private int loadBatch(SegmentFiles files, long position, long limitPosition, boolean needsRewrite) {
        if (position == 0) {
            // The open file may have been deleted.
            files.close();
        }
        int length = batch.load(files, position, limitPosition);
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
        verifiedPosition = syncedPosition;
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
