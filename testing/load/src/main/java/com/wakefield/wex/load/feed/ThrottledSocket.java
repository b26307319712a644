package com.wakefield.wex.load.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.Timer;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A socket that is read slowly, so that its backlog stays in the kernel like a real slow reader's. */
final class ThrottledSocket implements Socket {
    // A rate-limited socket is read on a timer, which takes a third of the system calls of toggling its interest.
    static final int READS_PER_SECOND = 10;

    private final Socket socket;
    private final int bytesPerRead;
    private final Timer readTimer;
    private @Nullable Handler handler;
    private boolean readable = true;
    private boolean writable;

    /**
     * What remains of the first read's bytes. They are read as they arrive, so a handshake is not slower than the rate.
     */
    private int initialBytes;

    ThrottledSocket(EventLoop loop, Socket socket, int readBytesPerSecond) {
        this.socket = socket;
        this.bytesPerRead = readBytesPerSecond / READS_PER_SECOND;
        this.initialBytes = bytesPerRead;
        // A read advances the loop's time, so reading inside timers could keep an overloaded loop in them forever.
        Runnable readTask = this::readIfEnabled;
        this.readTimer = loop.createTimer(() -> loop.execute(readTask));
    }

    @Override
    public void setHandler(Handler handler) {
        this.handler = handler;
        socket.setHandler(handler);
    }

    @Override
    public void setInterest(boolean readable, boolean writable) {
        this.readable = readable;
        this.writable = writable;
        socket.setInterest(readable && initialBytes > 0, writable);
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
        int limit = destination.limit();
        destination.limit(Math.min(limit, destination.position() + (initialBytes > 0 ? initialBytes : bytesPerRead)));
        int length = socket.read(destination);
        destination.limit(limit);
        if (initialBytes > 0 && length > 0) {
            initialBytes -= length;
            if (initialBytes == 0) {
                readTimer.scheduleRepeating(SECONDS.toNanos(1) / READS_PER_SECOND);
                setInterest(readable, writable);
            }
        }
        return length;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        return socket.write(source);
    }

    @Override
    public boolean isConnecting() {
        return socket.isConnecting();
    }

    @Override
    public void close() {
        readTimer.cancel();
        socket.close();
    }

    private void readIfEnabled() {
        if (readable && readTimer.isScheduled()) {
            requireNonNull(handler).onReadable();
        }
    }
}
