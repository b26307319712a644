package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import org.agrona.DirectBuffer;

/** Where a state machine stores results that are too large to keep in memory. */
@FunctionalInterface
public interface OutputAppender {
    /** Appends one record of at most {@code LogRecord.MAX_PAYLOAD_LENGTH} bytes and returns its position. */
    long append(DirectBuffer payload, int offset, int length);

    /** Assigns the positions of the output log without writing, for a replay of entries whose records are written. */
    final class PositionCounter implements OutputAppender {
        private long position;

        public PositionCounter(long position) {
            this.position = position;
        }

        public long getPosition() {
            return position;
        }

        @Override
        public long append(DirectBuffer payload, int offset, int length) {
            long recordPosition = position;
            position += LogRecord.HEADER_LENGTH + length;
            return recordPosition;
        }
    }
}
