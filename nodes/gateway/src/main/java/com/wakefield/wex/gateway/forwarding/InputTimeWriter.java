package com.wakefield.wex.gateway.forwarding;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.InputTimeEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.OutputBuffer;
import org.agrona.collections.LongArrayQueue;

/**
 * Appends the {@code InputTime} messages of one connection, and completes each with its wait until it is written. The
 * flush interval does not grow with a backlog, so it is no queue, and counts only toward deadlines.
 */
public final class InputTimeWriter {
    private final EventLoop loop;
    private final Connection connection;
    private final InputTimeEncoder encoder = new InputTimeEncoder();

    /** For each unwritten message, its offset in the pending output, and its time on both clocks. */
    private final LongArrayQueue unwrittenMessages = new LongArrayQueue();

    public InputTimeWriter(EventLoop loop, Connection connection) {
        this.loop = loop;
        this.connection = connection;
        connection.setWriteListener(this::completeMessages);
    }

    /** Starts a batch of inputs at the event loop's time, which is {@code sentNs} on the primary's clock. */
    public void append(long sentNs) {
        int offset = connection.getPendingBytes();
        connection.append(encoder);
        if (connection.isOpen()) {
            unwrittenMessages.addLong(offset);
            unwrittenMessages.addLong(loop.getNowNs());
            unwrittenMessages.addLong(sentNs);
        }
    }

    public boolean hasUnwrittenBatch() {
        return !unwrittenMessages.isEmpty();
    }

    private void completeMessages(OutputBuffer output) {
        long dueNs = Math.min(connection.computeFlushTimeNs(), loop.getNowNs());
        while (!unwrittenMessages.isEmpty()) {
            int offset = output.getStartOffset() + (int) unwrittenMessages.removeLong();
            long appendNs = unwrittenMessages.removeLong();
            long waitStartNs = Math.max(appendNs, dueNs);
            encoder.wrap(output.getBuffer(), offset + Frame.HEADER_LENGTH)
                    .sentNs(unwrittenMessages.removeLong() + waitStartNs - appendNs)
                    .queuedNs(loop.getRunningClock().measureSinceNs(waitStartNs));
        }
    }
}
