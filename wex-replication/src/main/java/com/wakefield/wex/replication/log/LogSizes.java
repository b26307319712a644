package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import org.agrona.BitUtil;

/**
 * The sizes of a log's parts. Only tests use other values than {@link #DEFAULTS}: the segment length is part of the
 * stored format.
 *
 * @param segmentLength bytes per file
 * @param cacheLength bytes of the log's end that stay in memory; a power of two of at least 64 KiB
 */
public record LogSizes(int segmentLength, int cacheLength) {
    public static final LogSizes DEFAULTS = new LogSizes(64 << 20, 16 << 20);

    public LogSizes {
        if (segmentLength <= 0 || !BitUtil.isPowerOfTwo(cacheLength) || cacheLength < 2 * LogRecord.MAX_LENGTH) {
            throw new IllegalArgumentException("segmentLength " + segmentLength + " must be positive, and cacheLength "
                    + cacheLength + " a power of two of at least " + 2 * LogRecord.MAX_LENGTH);
        }
    }
}
