package com.wakefield.wex.cli.load.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.Timer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A socket that is read slowly or not at all, so that its backlog stays in the kernel like a real slow reader's. */
final class ThrottledSocket implements Socket {
    // A rate-limited socket is read on a timer, which takes a third of the system calls of toggling its interest.
    private static final int READS_PER_SECOND = 10;

    private final Socket socket;
    private final Consumer<ThrottledSocket> readListener;
    private final int bytesPerRead;
    private final Timer readTimer;
    private @Nullable Handler handler;
    private boolean readable = true;
    private boolean writable;
    private boolean stalled;

    /** Wraps {@code socket}. A {@code readBytesPerSecond} of 0 means no limit. */
    ThrottledSocket(EventLoop loop, Socket socket, int readBytesPerSecond, Consumer<ThrottledSocket> readListener) {
        this.socket = socket;
        this.readListener = readListener;
        this.bytesPerRead = readBytesPerSecond / READS_PER_SECOND;
        // A read advances the loop's time, so reading inside timers could keep an overloaded loop in them forever.
        Runnable readTask = this::readIfEnabled;
        this.readTimer = loop.createTimer(() -> loop.execute(readTask));
    }

    void setStalled(boolean stalled) {
        this.stalled = stalled;
        updateInterest();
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
        updateInterest();
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
        readListener.accept(this);
        // The first read waits for readiness, because a socket cannot be read while it is connecting.
        if (bytesPerRead > 0 && !readTimer.isScheduled()) {
            readTimer.scheduleRepeating(SECONDS.toNanos(1) / READS_PER_SECOND);
            updateInterest();
        }
        int limit = destination.limit();
        if (bytesPerRead > 0 && bytesPerRead < destination.remaining()) {
            destination.limit(destination.position() + bytesPerRead);
        }
        int length = socket.read(destination);
        destination.limit(limit);
        return length;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        return socket.write(source);
    }

    @Override
    public void close() {
        readTimer.cancel();
        socket.close();
    }

    private void readIfEnabled() {
        if (readable && !stalled && readTimer.isScheduled()) {
            requireNonNull(handler).onReadable();
        }
    }

    private void updateInterest() {
        socket.setInterest(readable && !stalled && !readTimer.isScheduled(), writable);
    }
}
