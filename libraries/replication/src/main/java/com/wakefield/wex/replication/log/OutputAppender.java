package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import org.agrona.DirectBuffer;

/** Where a state machine stores results that are too large to keep in memory. */
@FunctionalInterface
public interface OutputAppender {
    /** Appends one record of at most {@code LogRecord.MAX_PAYLOAD_LENGTH} bytes and returns its position. */
    long append(DirectBuffer payload, int offset, int length);

    /** Call this before {@code entry} is applied. If it starts an epoch, all earlier output must have been appended. */
    default void onEntry(LogRecord entry) {}

    /** Assigns the positions of the output log without writing, for a replay of entries whose records are written. */
    final class PositionCounter implements OutputAppender {
        private long position;
        private OutputEpochs epochs;

        public PositionCounter(long position, OutputEpochs epochs) {
            this.position = position;
            this.epochs = epochs;
        }

        public OutputEpochs getEpochs() {
            return epochs;
        }

        @Override
        public void onEntry(LogRecord entry) {
            if (epochs.isNewEpoch(entry)) {
                epochs = epochs.addEpoch(entry, position);
            }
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
