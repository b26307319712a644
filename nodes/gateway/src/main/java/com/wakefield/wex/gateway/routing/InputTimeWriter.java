package com.wakefield.wex.gateway.routing;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.InputTimeEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.tcp.OutputBuffer;
import org.agrona.collections.LongArrayQueue;

/** Appends the {@code InputTime} messages of one connection, and completes each with its wait until it is written. */
public final class InputTimeWriter {
    private final EventLoop loop;
    private final Connection connection;
    private final InputTimeEncoder encoder = new InputTimeEncoder();

    /** For each unwritten message, its offset in the pending output and the time at which it was appended. */
    private final LongArrayQueue unwrittenMessages = new LongArrayQueue();

    public InputTimeWriter(EventLoop loop, Connection connection) {
        this.loop = loop;
        this.connection = connection;
        connection.setWriteListener(this::completeMessages);
    }

    /** Starts a batch of inputs at the event loop's time, which is {@code sentNs} on the primary's clock. */
    public void append(long sentNs) {
        int offset = connection.getPendingBytes();
        connection.append(encoder).sentNs(sentNs);
        if (connection.isOpen()) {
            unwrittenMessages.addLong(offset);
            unwrittenMessages.addLong(loop.getNowNs());
        }
    }

    public boolean hasUnwrittenBatch() {
        return !unwrittenMessages.isEmpty();
    }

    private void completeMessages(OutputBuffer output) {
        while (!unwrittenMessages.isEmpty()) {
            int offset = output.getStartOffset() + (int) unwrittenMessages.removeLong();
            encoder.wrap(output.getBuffer(), offset + Frame.HEADER_LENGTH)
                    .queuedNs(loop.getRunningClock().measureSinceNs(unwrittenMessages.removeLong()));
        }
    }
}
