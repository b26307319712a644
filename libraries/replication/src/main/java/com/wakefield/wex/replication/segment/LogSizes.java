package com.wakefield.wex.replication.segment;

import com.wakefield.wex.protocol.LogRecord;
import org.agrona.BitUtil;

/**
 * The sizes of a log's parts. Apart from {@code deferredOutputLength}, only tests use other values than
 * {@link #DEFAULTS}: the segment length is part of the stored format.
 *
 * @param segmentLength bytes per file
 * @param cacheLength bytes of the log's end that are read from memory; a power of two of at least 64 KiB
 * @param ringLength bytes of the journal's end that may be unwritten; a power of two of at least {@code cacheLength}
 * @param outputBacklogLength bytes of the output log's end that may wait for a slow disk; at least {@code ringLength}
 * @param deferredOutputLength further bytes of the output log's end, which stay unwritten throughout a surge
 */
public record LogSizes(
        int segmentLength, int cacheLength, int ringLength, int outputBacklogLength, long deferredOutputLength) {
    public static final LogSizes DEFAULTS = new LogSizes(64 << 20, 16 << 20, 16 << 20, 512 << 20);

    private static final int MIN_DEFAULT_RING_LENGTH = 512 * 1024;

    public LogSizes {
        if (segmentLength <= 0 || !BitUtil.isPowerOfTwo(cacheLength) || cacheLength < 2 * LogRecord.MAX_LENGTH) {
            throw new IllegalArgumentException("segmentLength " + segmentLength + " must be positive, and cacheLength "
                    + cacheLength + " a power of two of at least " + 2 * LogRecord.MAX_LENGTH);
        }
        if (!BitUtil.isPowerOfTwo(ringLength) || ringLength < cacheLength) {
            throw new IllegalArgumentException(
                    "ringLength " + ringLength + " must be a power of two of at least cacheLength " + cacheLength);
        }
        if (outputBacklogLength < ringLength) {
            throw new IllegalArgumentException(
                    "outputBacklogLength " + outputBacklogLength + " must be at least ringLength " + ringLength);
        }
    }

    public LogSizes(int segmentLength, int cacheLength, int ringLength, int outputBacklogLength) {
        this(segmentLength, cacheLength, ringLength, outputBacklogLength, 0);
    }

    public LogSizes(int segmentLength, int cacheLength, int ringLength) {
        this(segmentLength, cacheLength, ringLength, ringLength);
    }

    public LogSizes(int segmentLength, int cacheLength) {
        this(segmentLength, cacheLength, Math.max(cacheLength, MIN_DEFAULT_RING_LENGTH));
    }

    public LogSizes withDeferredOutputLength(long length) {
        return new LogSizes(segmentLength, cacheLength, ringLength, outputBacklogLength, length);
    }
}
