package com.wakefield.wex.replication.repair;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.SegmentChunkDecoder;
import com.wakefield.wex.protocol.codec.SegmentChunkEncoder;
import com.wakefield.wex.protocol.codec.SegmentRequestDecoder;
import com.wakefield.wex.protocol.codec.SegmentRequestEncoder;
import com.wakefield.wex.replication.BufferPool;
import com.wakefield.wex.replication.log.CachedLog;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies missing segments of one log from peers in their compressed form, and serves such copies. It tries each peer
 * once per segment, and leaves what it does not get to the {@link LogRepairer}.
 */
final class SegmentFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentFetcher.class);
    private static final int CHUNK_LENGTH = RecordBuffer.BATCH_LENGTH;

    /** A segment moves to the archive only after its verification, so few may wait for that. */
    private static final int MAX_SEGMENTS_PER_RUN = 8;

    private static final long DISK_ACCESS_PENDING = Long.MAX_VALUE;

    private final EventLoop loop;
    private final CachedLog log;
    private final CompressedFiles files;
    private final List<RepairSource> peers;
    private final BufferPool<UnsafeBuffer> chunkBuffers =
            new BufferPool<>(() -> new UnsafeBuffer(new byte[CHUNK_LENGTH]));
    private final Queue<Long> missingPositions = new ArrayDeque<>();

    /** The connection from which a chunk is expected. */
    private @Nullable Connection source;

    private long lastRunPosition = -1;
    private long fileOffset;
    private long nextStepNs;
    private long lastRequestNs;
    private int peerIndex;
    private int failedPeerCount;

    SegmentFetcher(EventLoop loop, CachedLog log, List<RepairSource> peers) {
        this.loop = loop;
        this.log = log;
        this.files = new CompressedFiles(log.getPacedDirectory());
        this.peers = peers;
    }

    boolean isRunning() {
        return nextStepNs == DISK_ACCESS_PENDING || !missingPositions.isEmpty();
    }

    /**
     * Starts to fetch the next missing segments from {@code position} that end by {@code limitPosition}, unless the
     * last run started in the same segment.
     */
    boolean tryStartRun(long position, long limitPosition) {
        long segmentPosition = files.directory().getSegmentPosition(position);
        if (segmentPosition == lastRunPosition) {
            return false;
        }
        lastRunPosition = segmentPosition;
        nextStepNs = DISK_ACCESS_PENDING;
        log.readFiles(
                unused -> files.listMissingSegments(position, MAX_SEGMENTS_PER_RUN, limitPosition),
                List.<Long>of(),
                positions -> {
                    missingPositions.addAll(positions);
                    nextStepNs = 0;
                });
        return true;
    }

    /** Requests the next chunk if the previous request is at least {@code minIntervalNs} old. */
    void poll(long nowNs, long minIntervalNs) {
        if (missingPositions.isEmpty() || nowNs < nextStepNs || nowNs - lastRequestNs < minIntervalNs) {
            return;
        }
        // An earlier request has timed out unless source is null.
        source = source == null ? peers.get(peerIndex).findConnection() : null;
        if (source == null) {
            selectOtherPeer();
            return;
        }
        lastRequestNs = nowNs;
        nextStepNs = nowNs + LogRepairer.RESPONSE_TIMEOUT_NS;
        source.append(new SegmentRequestEncoder())
                .position(missingPositions.element())
                .fileOffset(fileOffset)
                .log(log.getKind());
    }

    /** {@code finalPosition} is the end of the records that can never change. */
    void onRequest(Connection connection, SegmentRequestDecoder request, long finalPosition) {
        long position = request.position();
        long offset = request.fileOffset();
        int segmentLength = files.directory().getSegmentLength();
        if (position < 0 || position % segmentLength != 0 || offset < 0 || offset > 2L * segmentLength + CHUNK_LENGTH) {
            throw new ProtocolException("no segment has position " + position + " and fileOffset " + offset);
        }
        UnsafeBuffer chunk = chunkBuffers.acquireBuffer();
        boolean isFinal = position <= finalPosition - segmentLength;
        log.readFiles(
                unused -> isFinal ? files.readChunk(position, offset, ByteBuffer.wrap(chunk.byteArray())) : 0,
                0,
                length -> {
                    connection
                            .append(new SegmentChunkEncoder(), chunk, 0, length)
                            .position(position)
                            .fileOffset(offset)
                            .log(log.getKind());
                    chunkBuffers.releaseBuffer(chunk);
                });
    }

    void onChunk(Connection connection, Frame frame, SegmentChunkDecoder message) {
        long position = message.position();
        long offset = message.fileOffset();
        if (connection != source || position != missingPositions.element() || offset != fileOffset) {
            return;
        }
        source = null;
        int length = Math.min(frame.getPayloadLength(message), CHUNK_LENGTH);
        if (offset + length == 0) {
            selectOtherPeer();
            return;
        }
        UnsafeBuffer chunk = chunkBuffers.acquireBuffer();
        chunk.putBytes(0, frame.getBuffer(), frame.getPayloadOffset(message), length);
        boolean isLast = length < CHUNK_LENGTH;
        nextStepNs = DISK_ACCESS_PENDING;
        // The I/O thread is the only writer of closed segments.
        log.readFiles(
                unused -> {
                    files.writeChunk(ByteBuffer.wrap(chunk.byteArray(), 0, length), offset);
                    return !isLast || files.tryInstallCopy(position);
                },
                false,
                isStored -> {
                    chunkBuffers.releaseBuffer(chunk);
                    onChunkStored(isStored, isLast);
                });
    }

    private void onChunkStored(boolean isStored, boolean isLast) {
        nextStepNs = 0;
        fileOffset += CHUNK_LENGTH;
        if (!isStored) {
            selectOtherPeer();
        } else if (isLast) {
            LOG.info("fetched the {} segment at position {}", log.getKind(), missingPositions.element());
            finishSegment();
        }
    }

    private void selectOtherPeer() {
        peerIndex = (peerIndex + 1) % peers.size();
        fileOffset = 0;
        nextStepNs = loop.getNowNs();
        if (++failedPeerCount == peers.size()) {
            finishSegment();
        }
    }

    private void finishSegment() {
        missingPositions.remove();
        fileOffset = 0;
        failedPeerCount = 0;
    }
}
