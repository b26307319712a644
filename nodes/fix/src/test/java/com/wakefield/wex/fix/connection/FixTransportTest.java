package com.wakefield.wex.fix.connection;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import com.wakefield.wex.transport.timing.ArrivalEstimator;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Uses real sockets, because a simulated event loop never waits in the middle of an iteration. */
@Timeout(60)
class FixTransportTest {
    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final ArrivalEstimator arrivalEstimator = new ArrivalEstimator(loop);
    private final RecordingHandler handler = new RecordingHandler();

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void shouldRefreshTheLoopsTimeBeforeItReportsADisconnection() throws IOException {
        Socket member = connectMember();

        CompletableFuture<Long> disconnectNs = CompletableFuture.supplyAsync(
                () -> {
                    long nowNs = loop.getClock().getMonotonicNs();
                    CloseHelper.close(member);
                    return nowNs;
                },
                CompletableFuture.delayedExecutor(50, MILLISECONDS));
        waitUntil(() -> handler.closed);

        assertThat(handler.closeNs).isGreaterThanOrEqualTo(disconnectNs.join());
    }

    @Test
    void shouldNotDateInputFromAnEarlierReadThatFilledTheBuffer() throws IOException {
        try (Socket member = connectMember()) {
            member.getOutputStream().write(new byte[FixTransport.INPUT_CAPACITY]);
            waitUntil(() -> handler.byteCount == 2 + FixTransport.INPUT_CAPACITY);
            long idleStartNs = loop.refreshTime();
            for (int count = 0; count < 3; count++) {
                loop.runOnce(MILLISECONDS.toNanos(1));
            }

            member.getOutputStream().write(0);
            waitUntil(() -> handler.byteCount == 3 + FixTransport.INPUT_CAPACITY);

            assertThat(arrivalEstimator.getArrivalNs()).isGreaterThan(idleStartNs);
        }
    }

    @Test
    void shouldDateInputFromBeforeAPauseThatFollowedThePreviousRead() {
        PausingSocket socket = new PausingSocket();
        new FixTransport(loop, socket, arrivalEstimator, null, handler);

        requireNonNull(socket.socketHandler).onReadable();
        long pauseStartNs = socket.readEndNs;
        socket.socketHandler.onReadable();

        assertThat(arrivalEstimator.getArrivalNs()).isLessThanOrEqualTo(pauseStartNs);
    }

    @Test
    void shouldNotCountUnconsumedInputAsReadAgain() throws IOException {
        try (Socket member = connectMember()) {
            handler.maxConsumedLength = 10;
            member.getOutputStream().write(new byte[FixTransport.INPUT_CAPACITY + 1_000]);
            waitUntil(() -> handler.readCount >= 3);
            long queueStartNs = arrivalEstimator.getQueueStartNs();

            waitUntil(() -> handler.readCount >= 10);

            assertThat(arrivalEstimator.getQueueStartNs()).isEqualTo(queueStartNs);
        }
    }

    /** Also gets past a socket's first two reads, which the network defers to an iteration that does not wait. */
    private Socket connectMember() throws IOException {
        Endpoint endpoint = loop.getNetwork()
                .listen(
                        new Endpoint("127.0.0.1", 0),
                        socket -> new FixTransport(loop, socket, arrivalEstimator, null, handler))
                .getEndpoint();
        Socket member = new Socket(endpoint.host(), endpoint.port());
        member.getOutputStream().write(0);
        waitUntil(() -> handler.readCount == 1);
        member.getOutputStream().write(0);
        waitUntil(() -> handler.readCount == 2);
        return member;
    }

    private void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
            loop.runOnce(SECONDS.toNanos(1));
        }
    }

    /** The thread is paused just after each read of one byte. */
    private final class PausingSocket implements com.wakefield.wex.transport.Socket {
        @Nullable
        Handler socketHandler;

        long readEndNs;

        @Override
        public void setHandler(Handler newHandler) {
            socketHandler = newHandler;
        }

        @Override
        public void setInterest(boolean readable, boolean writable) {}

        @Override
        public int read(ByteBuffer destination) {
            destination.put((byte) 0);
            readEndNs = loop.getClock().getMonotonicNs();
            loop.getClock().sleepUntil(readEndNs + MILLISECONDS.toNanos(2));
            return 1;
        }

        @Override
        public int write(ByteBuffer source) {
            return 0;
        }

        @Override
        public void close() {}
    }

    private final class RecordingHandler implements ByteConnection.Handler {
        int readCount;
        int byteCount;
        int maxConsumedLength = Integer.MAX_VALUE;
        boolean closed;
        long closeNs;

        @Override
        public void onInput(ByteBuffer input) {
            readCount++;
            byteCount += input.remaining();
            input.position(Math.min(input.limit(), maxConsumedLength));
        }

        @Override
        public void onClose() {
            closed = true;
            closeNs = loop.getNowNs();
        }
    }
}
