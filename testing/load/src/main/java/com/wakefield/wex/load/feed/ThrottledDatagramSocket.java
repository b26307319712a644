package com.wakefield.wex.load.feed;

import static com.wakefield.wex.load.feed.ThrottledSocket.READS_PER_SECOND;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.datagram.DatagramBuffer;
import com.wakefield.wex.transport.datagram.DatagramSocket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Like a {@link ThrottledSocket}, it reads a fixed number of bytes at each tick, and does not save up unused ones. A
 * datagram is delivered at the tick that covers its last byte.
 */
final class ThrottledDatagramSocket implements DatagramSocket {
    private final DatagramSocket socket;
    private final int bytesPerRead;
    private final Timer readTimer;
    private final ByteBuffer datagram = ByteBuffer.allocate(DatagramBuffer.MAX_LENGTH);
    private Runnable readHandler = () -> {};

    /** Null while {@link #datagram} is empty. */
    private @Nullable SocketAddress source;

    private int unreadBytes;
    private boolean readEnabled;

    ThrottledDatagramSocket(EventLoop loop, DatagramSocket socket, int readBytesPerSecond) {
        this.socket = socket;
        this.bytesPerRead = readBytesPerSecond / READS_PER_SECOND;
        Runnable readTask = this::readDatagrams;
        this.readTimer = loop.createTimer(() -> loop.execute(readTask));
        readTimer.scheduleRepeating(SECONDS.toNanos(1) / READS_PER_SECOND);
    }

    @Override
    public void setReadHandler(Runnable handler) {
        readHandler = handler;
    }

    @Override
    public void setReadEnabled(boolean enabled) {
        readEnabled = enabled;
    }

    @Override
    public @Nullable SocketAddress receive(ByteBuffer destination) {
        SocketAddress completeSource = unreadBytes == 0 ? source : null;
        if (completeSource != null) {
            destination.put(datagram.flip());
            source = null;
        }
        return completeSource;
    }

    @Override
    public void send(ByteBuffer bytes, @Nullable SocketAddress target) {
        socket.send(bytes, target);
    }

    @Override
    public void close() {
        readEnabled = false;
        readTimer.cancel();
        socket.close();
    }

    private void readDatagrams() {
        for (int remainingBytes = bytesPerRead; remainingBytes > 0 && readEnabled && tryFillBuffer(); ) {
            int length = Math.min(remainingBytes, unreadBytes);
            remainingBytes -= Math.max(1, length);
            unreadBytes -= length;
            if (unreadBytes == 0) {
                readHandler.run();
            }
        }
    }

    private boolean tryFillBuffer() {
        if (source == null) {
            source = socket.receive(datagram.clear());
            unreadBytes = datagram.position();
        }
        return source != null;
    }
}
