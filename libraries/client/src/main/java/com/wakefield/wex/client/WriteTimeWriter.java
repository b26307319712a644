package com.wakefield.wex.client;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.WriteTimeEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.tcp.OutputBuffer;
import java.util.function.LongSupplier;

/**
 * Precedes each batch of one connection's requests with a {@code WriteTime}. A busy gateway sees only roughly when
 * input has arrived, and would count the batch's wait in this process toward the queue limit.
 */
final class WriteTimeWriter {
    private static final int NO_OFFSET = -1;

    private final Connection connection;
    private final LongSupplier arrivalClock;
    private final WriteTimeEncoder encoder = new WriteTimeEncoder();

    /** The offset of the unwritten message in the pending output. */
    private int offset = NO_OFFSET;

    /** {@code arrivalClock} gives the gateway's time at the earliest arrival of what is written now. */
    WriteTimeWriter(Connection connection, LongSupplier arrivalClock) {
        this.connection = connection;
        this.arrivalClock = arrivalClock;
        connection.setWriteListener(this::completeMessage);
    }

    /**
     * Call this before appending a request. Behind a full socket it waits for the gateway, so it gets no later time.
     */
    void startBatchIfNone() {
        if (offset == NO_OFFSET && !connection.isWriteBlocked()) {
            offset = connection.getPendingBytes();
            connection.append(encoder);
        }
    }

    private void completeMessage(OutputBuffer output) {
        if (offset != NO_OFFSET) {
            encoder.wrap(output.getBuffer(), output.getStartOffset() + offset + Frame.HEADER_LENGTH)
                    .earliestArrivalNs(arrivalClock.getAsLong());
            offset = NO_OFFSET;
        }
    }
}
