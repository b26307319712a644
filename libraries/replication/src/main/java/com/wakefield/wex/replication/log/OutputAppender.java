package com.wakefield.wex.replication.log;

import org.agrona.DirectBuffer;

/** Where a state machine stores results that are too large to keep in memory. */
@FunctionalInterface
public interface OutputAppender {
    /** Appends one record of at most {@code LogRecord.MAX_PAYLOAD_LENGTH} bytes and returns its position. */
    long append(DirectBuffer payload, int offset, int length);
}
