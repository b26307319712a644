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

    /** For each message that may be unwritten, its offset in the TCP stream and the time at which it was appended. */
    private final LongArrayQueue messages = new LongArrayQueue();

    /** The last of those, which no write has been offered yet. */
    private int newMessageCount;

    public InputTimeWriter(EventLoop loop, Connection connection) {
        this.loop = loop;
        this.connection = connection;
        connection.setWriteListener(this::completeMessages);
    }

    /** Starts a batch of inputs at the event loop's time, which is {@code sentNs} on the primary's clock. */
    public void append(long sentNs) {
        long streamOffset = connection.getOutputEndOffset();
        connection.append(encoder).sentNs(sentNs);
        if (connection.isOpen()) {
            messages.addLong(streamOffset);
            messages.addLong(loop.getNowNs());
            newMessageCount++;
        }
    }

    public boolean hasUnwrittenBatch() {
        return newMessageCount > 0;
    }

    /** A message that a full socket has left behind is completed again for each further write. */
    private void completeMessages(OutputBuffer output) {
        long writtenBytes = connection.getOutputEndOffset() - output.getPendingBytes();
        for (int remaining = messages.size() / 2; remaining > 0; remaining--) {
            long streamOffset = messages.removeLong();
            long appendNs = messages.removeLong();
            if (remaining <= newMessageCount || (connection.isWriteBlocked() && streamOffset >= writtenBytes)) {
                int offset = output.getStartOffset() + (int) (streamOffset - writtenBytes);
                encoder.wrap(output.getBuffer(), offset + Frame.HEADER_LENGTH)
                        .queuedNs(loop.getRunningClock().measureSinceNs(appendNs));
                if (!connection.mayCompress()) {
                    messages.addLong(streamOffset);
                    messages.addLong(appendNs);
                }
            }
        }
        newMessageCount = 0;
    }
}
