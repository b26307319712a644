package com.wakefield.wex.transport;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.transport.liveness.ExponentialBackoff;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.List;

/**
 * Keeps one connection open to any of a list of endpoints. After a failure it tries the next endpoint, with a
 * randomized delay that doubles after each pass over the list.
 */
public final class Connector implements AutoCloseable {
    private static final int NO_INDEX = -1;

    private final EventLoop loop;
    private final List<Endpoint> endpoints;
    private final ConnectionOptions options;
    private final Credentials credentials;
    private final ConnectionHandler handler;
    private final Timer retryTimer;
    private final ExponentialBackoff backoff = ExponentialBackoff.createForRetries();
    private Connection connection;
    private int endpointIndex;
    private int requestedIndex = NO_INDEX;
    private boolean closed;

    /** Starts with the first of {@code endpoints}. {@code handler} gets {@code onClose} for failed attempts too. */
    public Connector(
            EventLoop loop,
            List<Endpoint> endpoints,
            ConnectionOptions options,
            Credentials credentials,
            ConnectionHandler handler) {
        if (endpoints.isEmpty()) {
            throw new IllegalArgumentException("endpoints is empty");
        }
        this.loop = loop;
        this.endpoints = List.copyOf(endpoints);
        this.options = options;
        this.credentials = credentials;
        this.handler = handler;
        this.retryTimer = loop.createTimer(this::reconnect);
        this.connection = connect();
        loop.getRedirects().addConnector(this);
    }

    /** Returns the newest connection. Append to it only while it {@linkplain Connection#isOpen is open}. */
    public Connection getConnection() {
        return connection;
    }

    /** Returns the endpoint of the newest connection. */
    public Endpoint getEndpoint() {
        return endpoints.get(endpointIndex);
    }

    /** Closes the open connection with {@code cause}, and tries {@code endpoint} next. */
    public void moveTo(Endpoint endpoint, String cause) {
        requestedIndex = endpoints.indexOf(endpoint);
        connection.disconnect(DisconnectReason.CLOSED, cause);
    }

    /** Closes the connection and stops reconnecting. */
    @Override
    public void close() {
        closed = true;
        loop.getRedirects().removeConnector(this);
        retryTimer.cancel();
        connection.close();
    }

    private Connection connect() {
        return loop.connect(getEndpoint(), options, credentials, new AttemptHandler());
    }

    private void reconnect() {
        connection = connect();
    }

    private void selectNextEndpoint() {
        endpointIndex = requestedIndex == NO_INDEX ? (endpointIndex + 1) % endpoints.size() : requestedIndex;
        requestedIndex = NO_INDEX;
        if (endpointIndex == 0) {
            backoff.increaseDelay();
        }
    }

    private final class AttemptHandler implements ConnectionHandler {
        private long openedNs = Long.MAX_VALUE;

        @Override
        public void onOpen(Connection opened) {
            openedNs = loop.getNowNs();
            handler.onOpen(opened);
        }

        @Override
        public void onFrame(Connection source, Frame frame) {
            handler.onFrame(source, frame);
        }

        @Override
        public void onClose(Connection source, DisconnectReason reason, String message) {
            handler.onClose(source, reason, message);
            if (loop.getNowNs() - openedNs > Timeouts.DEFAULTS.maxRetryDelayNs()) {
                backoff.resetDelay();
            }
            // A rejected login is not a failure of the endpoint.
            if (reason != DisconnectReason.LOGIN_REJECTED) {
                selectNextEndpoint();
            }
            if (!closed) {
                retryTimer.schedule(backoff.drawDelayNs(loop.getRandom()));
            }
        }
    }
}
