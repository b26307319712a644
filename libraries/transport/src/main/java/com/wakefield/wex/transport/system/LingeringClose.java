package com.wakefield.wex.transport.system;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.agrona.CloseHelper;

/**
 * Ends a socket's output, and discards its input until the peer closes. The kernel answers input to a closed socket
 * with a reset and drops the send buffer, so one heartbeat would cost a slow reader megabytes.
 */
final class LingeringClose {
    private static final long POLL_INTERVAL_MS = 100;
    private static final long IDLE_TIMEOUT_MS = SECONDS.toMillis(15);
    private static final long TOTAL_TIMEOUT_MS = HOURS.toMillis(1);
    private static final int READ_LENGTH = 4096;
    private static final Executor POLL_EXECUTOR =
            CompletableFuture.delayedExecutor(POLL_INTERVAL_MS, MILLISECONDS, Runnable::run);

    private final SocketChannel channel;
    private final ByteBuffer input = ByteBuffer.allocate(READ_LENGTH);
    private long elapsedMs;
    private long lastInputMs;

    /** {@code channel} must be non-blocking. */
    LingeringClose(SocketChannel channel) {
        this.channel = channel;
    }

    void start() {
        try {
            channel.shutdownOutput();
            POLL_EXECUTOR.execute(this::discardInput);
        } catch (IOException e) {
            CloseHelper.quietClose(channel);
        }
    }

    private void discardInput() {
        elapsedMs += POLL_INTERVAL_MS;
        int length = readInput();
        if (length > 0) {
            lastInputMs = elapsedMs;
        }
        if (length < 0 || elapsedMs - lastInputMs > IDLE_TIMEOUT_MS || elapsedMs > TOTAL_TIMEOUT_MS) {
            CloseHelper.quietClose(channel);
        } else {
            POLL_EXECUTOR.execute(this::discardInput);
        }
    }

    private int readInput() {
        try {
            return channel.read(input.clear());
        } catch (IOException e) {
            return -1;
        }
    }
}
