package com.wakefield.wex.client.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.FeedStatusDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the server of a {@link FeedClient}, and fails over make-before-break: the connection to a silent or unready
 * server stays open until a better server has answered. When a whole tier of relays pauses, its subscribers therefore
 * resume on their old connections, without a reconnection storm.
 */
final class FeedConnector {
    /** One read can take a whole credit window, so that a busy relay's long iterations do not throttle its upstream. */
    private static final ConnectionOptions CONNECTION_OPTIONS =
            new ConnectionOptions(1 << 20, 4 << 20, SECONDS.toNanos(5), SECONDS.toNanos(60));

    /** Attempts are delayed by a random time up to a bound, which doubles from this value after each failure. */
    private static final long MIN_BACKOFF_NS = MILLISECONDS.toNanos(200);

    private static final long MAX_DISCONNECTED_BACKOFF_NS = MILLISECONDS.toNanos(500);
    private static final long MAX_BACKOFF_NS = SECONDS.toNanos(8);
    private static final long MIN_ATTEMPT_TIMEOUT_NS = SECONDS.toNanos(1);
    private static final long HEARTBEAT_POLL_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final long MIN_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(1);

    /**
     * Silence must last this many more event loop iterations, enough to read every ready socket of a process at about
     * 1,000 each. An overloaded loop would otherwise take its own backlog for silence, and add reconnections to its
     * load.
     */
    private static final int SILENCE_CONFIRMATION_COUNT = 20;

    /** Receives the events of the active connection. */
    interface Handler {
        /** {@code connection} replaces the previous connection and has no subscriptions yet. */
        void onActivate(Connection connection);

        /** The connection has closed, has gone silent or has been replaced. */
        void onInterrupt();

        /** The silent connection has input again. */
        void onResume();

        void onFrame(Connection connection, Frame frame);
    }

    private final EventLoop loop;
    private final FeedOptions options;
    private final Handler handler;
    private final FeedListener listener;
    private final Timer attemptTimer;
    private final Timer silenceTimer;
    private @Nullable Link active;
    private @Nullable Link candidate;
    private int nextServerIndex;
    private int overdueCheckCount;
    private long backoffNs = MIN_BACKOFF_NS;
    private boolean ready;
    private boolean closed;

    FeedConnector(EventLoop loop, FeedOptions options, Handler handler, FeedListener listener) {
        this.loop = loop;
        this.options = options;
        this.handler = handler;
        this.listener = listener;
        this.attemptTimer = loop.createTimer(this::startOrAbortAttempt);
        this.silenceTimer = loop.createTimer(this::checkSilence);
        attemptTimer.schedule(0);
    }

    @Nullable
    Connection findConnection() {
        return active == null ? null : active.connection;
    }

    @Nullable
    Endpoint findServer() {
        return active == null ? null : active.server;
    }

    boolean isReady() {
        return ready;
    }

    void close() {
        closed = true;
        ready = false;
        stopAttempts();
        if (active != null) {
            active.connection.close();
            active = null;
        }
    }

    private void startOrAbortAttempt() {
        if (candidate != null) {
            candidate.connection.disconnect(DisconnectReason.TIMEOUT, "the connection attempt timed out");
            return;
        }
        List<Endpoint> servers = options.servers();
        // A silent server may have lost power and restarted, so it gets its turn once another attempt has failed.
        boolean retriesActiveServer = active != null && active.silent && backoffNs > MIN_BACKOFF_NS;
        if (active != null
                && !retriesActiveServer
                && servers.get(nextServerIndex).equals(active.server)) {
            nextServerIndex = (nextServerIndex + 1) % servers.size();
        }
        candidate = new Link(servers.get(nextServerIndex));
        nextServerIndex = (nextServerIndex + 1) % servers.size();
        attemptTimer.schedule(Math.max(MIN_ATTEMPT_TIMEOUT_NS, backoffNs));
    }

    private void stopAttempts() {
        attemptTimer.cancel();
        backoffNs = MIN_BACKOFF_NS;
        if (candidate != null) {
            candidate.connection.close();
            candidate = null;
        }
    }

    private void checkSilence() {
        if (active == null) {
            return;
        }
        long remainingNs =
                active.connection.getLastFrameNs() + options.failover().silenceTimeoutNs() - loop.getNowNs();
        overdueCheckCount = remainingNs > 0 ? 0 : overdueCheckCount + 1;
        boolean silent = overdueCheckCount > SILENCE_CONFIRMATION_COUNT;
        silenceTimer.schedule(silent ? HEARTBEAT_POLL_INTERVAL_NS : Math.max(remainingNs, MIN_CHECK_INTERVAL_NS));
        if (silent != active.silent) {
            active.silent = silent;
            if (silent) {
                handler.onInterrupt();
            } else {
                handler.onResume();
            }
            onStateChange();
        }
    }

    private void onStateChange() {
        if (closed) {
            return;
        }
        boolean wasReady = ready;
        ready = active != null && !active.silent && active.serverReady;
        if (ready) {
            stopAttempts();
        } else if (candidate == null) {
            attemptTimer.schedule(loop.getRandom().nextLong(getMaxAttemptDelayNs()));
        }
        if (ready != wasReady) {
            listener.onReadyChange(ready);
        }
    }

    private long getMaxAttemptDelayNs() {
        if (active == null) {
            return Math.min(backoffNs, MAX_DISCONNECTED_BACKOFF_NS);
        }
        return active.silent ? backoffNs : options.failover().probeIntervalNs();
    }

    /** One connection: first the candidate, then possibly the active one. */
    private final class Link implements ConnectionHandler {
        private final Endpoint server;
        private final Connection connection;
        private boolean serverReady;
        private boolean silent;

        Link(Endpoint server) {
            this.server = server;
            this.connection = loop.connect(server, CONNECTION_OPTIONS, options.credentials(), this);
        }

        @Override
        public void onFrame(Connection source, Frame frame) {
            if (silent) {
                checkSilence();
            }
            if (frame.getType() == FeedStatusDecoder.TEMPLATE_ID) {
                onStatus(frame.decode(new FeedStatusDecoder()));
            } else if (this == active) {
                handler.onFrame(connection, frame);
            } else {
                throw frame.createUnexpectedTypeException();
            }
        }

        @Override
        public void onClose(Connection source, DisconnectReason reason, String message) {
            if (this == active) {
                active = null;
                handler.onInterrupt();
            } else if (this == candidate) {
                candidate = null;
                backoffNs = Math.min(2 * backoffNs, MAX_BACKOFF_NS);
            } else {
                return;
            }
            onStateChange();
            listener.onConnectionError(server, reason, message);
        }

        private void onStatus(FeedStatusDecoder status) {
            boolean wasServerReady = serverReady;
            serverReady = Booleans.decode(status.ready());
            if (status.tradingDay() != options.tradingDay()) {
                connection.disconnect(
                        DisconnectReason.LOGIN_REJECTED,
                        "the server's trading day is " + status.tradingDay() + ", expected " + options.tradingDay());
            } else if (this == candidate && (serverReady || active == null || active.silent)) {
                activate();
            } else if (this == candidate) {
                connection.disconnect(DisconnectReason.CLOSED, "the server is not ready");
            } else if (serverReady != wasServerReady) {
                onStateChange();
            }
        }

        private void activate() {
            Link previous = active;
            active = this;
            candidate = null;
            checkSilence();
            handler.onActivate(connection);
            if (previous != null) {
                previous.connection.close();
                handler.onInterrupt();
            }
            onStateChange();
        }
    }
}
