package com.wakefield.wex.transport.liveness;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Tests whether an endpoint accepts TCP connections, and optionally whether it answers a request on them. */
public final class ConnectProbe {
    private static final long INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final long TIMEOUT_NS = MILLISECONDS.toNanos(1_000);

    /** The outcome of an attempt. */
    public enum Result {
        /** No attempt has ended, or the last one has failed without a refusal. */
        UNKNOWN,
        ACCEPTED,
        REFUSED
    }

    private final EventLoop loop;
    private final Endpoint endpoint;
    private final ByteBuffer request;
    private @Nullable Socket socket;
    private Result result = Result.UNKNOWN;
    private long startNs;

    public ConnectProbe(EventLoop loop, Endpoint endpoint) {
        this(loop, endpoint, ByteBuffer.allocate(0));
    }

    /** Unless {@code request} is empty, each attempt sends it, and counts as accepted only once a reply begins. */
    public ConnectProbe(EventLoop loop, Endpoint endpoint, ByteBuffer request) {
        this.request = request.slice();
        this.loop = loop;
        this.endpoint = endpoint;
        this.startNs = loop.getNowNs() - INTERVAL_NS;
    }

    /** Returns the result of the last attempt that has ended. */
    public Result getResult() {
        return result;
    }

    /** Starts an attempt if one is due. A result that is older than the timeout of an attempt is discarded. */
    public void poll() {
        if (loop.getNowNs() - startNs > TIMEOUT_NS) {
            endAttempt(Result.UNKNOWN);
        }
        if (socket == null && loop.getNowNs() - startNs >= INTERVAL_NS) {
            startNs = loop.getNowNs();
            request.rewind();
            socket = loop.getNetwork().connect(endpoint);
            socket.setHandler(new AttemptHandler());
            socket.setInterest(true, true);
        }
    }

    public void close() {
        endAttempt(Result.UNKNOWN);
    }

    private void continueAttempt(Socket attemptSocket) throws IOException {
        int readLength = attemptSocket.read(ByteBuffer.allocate(1));
        if (readLength > 0 || request.limit() == 0) {
            endAttempt(Result.ACCEPTED);
        } else if (readLength < 0) {
            endAttempt(Result.UNKNOWN);
        } else {
            attemptSocket.write(request);
            attemptSocket.setInterest(true, request.hasRemaining());
        }
    }

    private void endAttempt(Result newResult) {
        result = newResult;
        if (socket != null) {
            socket.close();
            socket = null;
        }
    }

    private final class AttemptHandler implements Socket.Handler {
        @Override
        public void onReadable() {
            try {
                continueAttempt(requireNonNull(socket));
            } catch (IOException e) {
                endAttempt(
                        String.valueOf(e.getMessage()).contains("Connection refused")
                                ? Result.REFUSED
                                : Result.UNKNOWN);
            }
        }

        @Override
        public void onWritable() {
            onReadable();
        }
    }
}
