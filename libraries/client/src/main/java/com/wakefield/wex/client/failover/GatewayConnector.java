package com.wakefield.wex.client.failover;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.GatewayFailureEncoder;
import com.wakefield.wex.protocol.codec.MoveSessionDecoder;
import com.wakefield.wex.protocol.codec.StandbyEncoder;
import com.wakefield.wex.protocol.codec.TimeReplyDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.ExponentialBackoff;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session's <i>active</i> connection to one gateway, and an authenticated <i>standby</i> connection to the
 * next. The standby becomes active when the gateway closes the connection, asks the session to move, or is silent while
 * the standby answers. The session sees that as a disconnection and a new connection.
 */
public final class GatewayConnector implements GatewayWatchdog.Listener {
    /** The session. It gets only the events of the active connection. */
    public interface Handler extends ConnectionHandler {
        /** Returns whether a request that was sent on the active connection is unanswered. */
        boolean awaitsAnswer();

        /** Like {@link #awaitsAnswer}, but includes the requests that wait for a login. */
        boolean hasUnansweredRequest();

        /** Holds new requests until the next login. Returns for how long the orders in flight can take effect. */
        long stopSending();
    }

    private final EventLoop loop;
    private final List<Endpoint> gateways;
    private final ConnectionOptions options;
    private final Credentials credentials;
    private final Handler handler;
    private final GatewayWatchdog watchdog;
    private final PreferredGateway preferredGateway;
    private final TimeReplyDecoder timeReplyDecoder = new TimeReplyDecoder();
    private final ExponentialBackoff standbyBackoff = ExponentialBackoff.createForMoves();
    private final Timer standbyTimer;
    private final Timer moveTimer;
    private final Timer checkTimer;
    private Link active;
    private @Nullable Link standby;

    /** It stays open until the next login is accepted, so that a move does not start cancel on disconnect. */
    private @Nullable Link previous;

    /** How many gateways the next standby connection skips, because their last attempts have failed. */
    private int skippedCount;

    private @Nullable Connection checkConnection;
    private long probeNs;
    private boolean acceptsConnections;
    private boolean keepsStandby = true;
    private boolean isMoveRequested;
    private boolean hasLoggedIn;
    private boolean closed;

    public GatewayConnector(
            EventLoop loop,
            List<Endpoint> gateways,
            ConnectionOptions options,
            Credentials credentials,
            Handler handler) {
        this.loop = loop;
        this.gateways = gateways;
        this.options = options;
        this.credentials = credentials;
        this.handler = handler;
        this.watchdog = new GatewayWatchdog(loop, this);
        this.preferredGateway = new PreferredGateway(gateways.get(0));
        this.standbyTimer = loop.createTimer(this::openStandby);
        this.moveTimer = loop.createTimer(this::finishMove);
        this.checkTimer = loop.createTimer(this::checkGateway);
        this.active = new Link(0);
    }

    public Connection getConnection() {
        return active.connector.getConnection();
    }

    public Endpoint getEndpoint() {
        return active.connector.getEndpoint();
    }

    /** Closes the active connection with {@code cause}, and tries {@code gateway} next. */
    public void moveTo(Endpoint gateway, String cause) {
        closeStandby();
        preferredGateway.setEndpoint(gateway);
        active.connector.moveTo(gateway, cause);
    }

    /** From now on, a standby connection is opened only when the gateway is silent or names another. */
    public void disableStandby() {
        keepsStandby = false;
    }

    /** Call this for each request, also if it waits for a login. */
    public void onRequest() {
        watchdog.onRequestSent();
    }

    /** The first standby connection precedes trading. A later one waits, to add nothing to a failover's logins. */
    public void onLoginAccepted() {
        preferredGateway.onLoginAccepted(getConnection(), getEndpoint());
        closePrevious();
        skippedCount = 0;
        standbyBackoff.resetDelay();
        if (hasLoggedIn || !keepsStandby) {
            scheduleStandby();
        } else {
            hasLoggedIn = true;
            openStandby();
        }
        watchdog.onRequestSent();
    }

    public void close() {
        closed = true;
        closeCheckConnection();
        moveTimer.cancel();
        closeStandby();
        closePrevious();
        active.connector.close();
    }

    @Override
    public boolean awaitsAnswer() {
        return handler.hasUnansweredRequest();
    }

    @Override
    public void onProbe() {
        probeNs = loop.getNowNs();
        acceptsConnections = false;
        checkTimer.schedule(Timeouts.DEFAULTS.gatewayTimeoutNs() / 4);
        if (standby == null) {
            openStandby();
        } else if (standby.isOpen()) {
            standby.answerNs = Long.MAX_VALUE;
            GatewayWatchdog.sendProbe(loop, standby.connector.getConnection());
        }
    }

    /** An answer that is only just ahead may follow an outage of both gateways, or of this machine's network. */
    @Override
    public boolean tryLeaveGateway() {
        if (acceptsConnections) {
            return false;
        }
        if (standby == null) {
            openStandby();
            return false;
        }
        if (standby.answerNs > loop.getNowNs() - Timeouts.DEFAULTS.heartbeatIntervalNs()) {
            // The standby's gateway may be silent too, and a third one not.
            if (gateways.size() > 2 && standby.isOpen() && standby.answerNs == Long.MAX_VALUE) {
                closeStandby();
                skippedCount++;
                openStandby();
            }
            return false;
        }
        leaveGateway(DisconnectReason.TIMEOUT, "no answer to a request or to a probe");
        return true;
    }

    /**
     * A lost packet silences one connection until TCP retransmits it, 200 ms later. A gateway that completes another
     * handshake meanwhile keeps the session: moves for that would unbalance the gateways, and add to a congestion.
     */
    private void checkGateway() {
        if (gateways.size() > 1 && getConnection().isOpen() && getConnection().getLastFrameNs() <= probeNs) {
            closeCheckConnection();
            checkConnection = loop.connect(getEndpoint(), options, credentials, new CheckHandler());
        }
    }

    private void closeCheckConnection() {
        checkTimer.cancel();
        if (checkConnection != null) {
            checkConnection.close();
            checkConnection = null;
        }
    }

    private void scheduleStandby() {
        if (gateways.size() > 1 && standby == null && keepsStandby && !closed) {
            standbyTimer.schedule(standbyBackoff.drawDelayNs(loop.getRandom()));
        }
    }

    private void openStandby() {
        if (gateways.size() > 1 && standby == null && getConnection().isOpen()) {
            standby = new Link(gateways.indexOf(getEndpoint()) + 1 + skippedCount % (gateways.size() - 1));
        }
    }

    private void closeStandby() {
        standbyTimer.cancel();
        isMoveRequested = false;
        if (standby != null) {
            standby.connector.close();
            standby = null;
        }
    }

    private void closePrevious() {
        if (previous != null) {
            previous.connector.close();
            previous = null;
        }
    }

    /** A gateway that the application has not listed is never used. */
    private void onMoveRequest(String target) {
        int index = gateways.stream().map(Endpoint::toString).toList().indexOf(target);
        if (index >= 0) {
            preferredGateway.setEndpoint(gateways.get(index));
            requestMove(gateways.get(index));
        }
    }

    private void requestMove(Endpoint target) {
        if (!target.equals(getEndpoint()) && !isMoveRequested && !moveTimer.isScheduled()) {
            if (standby == null || !standby.connector.getEndpoint().equals(target)) {
                closeStandby();
                standby = new Link(gateways.indexOf(target));
            }
            isMoveRequested = true;
            if (standby.isOpen()) {
                startMove();
            }
        }
    }

    /** A resent order never trades, so the orders in flight first get their answers. */
    private void startMove() {
        long maxDelayNs = handler.stopSending();
        moveTimer.schedule(handler.awaitsAnswer() ? maxDelayNs : 0);
    }

    private void finishMove() {
        if (standby != null && standby.isOpen()) {
            leaveGateway(DisconnectReason.CLOSED, "it has named a better gateway");
        } else {
            getConnection().disconnect(DisconnectReason.CLOSED, "the gateway that it has named has failed");
        }
    }

    private void leaveGateway(DisconnectReason reason, String cause) {
        moveTimer.cancel();
        closeCheckConnection();
        preferredGateway.onClose(getEndpoint(), reason);
        handler.onClose(getConnection(), reason, cause);
        activateStandby(reason);
    }

    private void activateStandby(DisconnectReason reason) {
        if (standby == null || !standby.isOpen()) {
            closeStandby();
            return;
        }
        Endpoint oldGateway = getEndpoint();
        closePrevious();
        previous = active;
        active = standby;
        standby = null;
        isMoveRequested = false;
        if (!previous.isOpen()) {
            closePrevious();
        }
        Connection connection = getConnection();
        connection.setHeartbeatIntervalNs(options.heartbeatIntervalNs());
        connection.setIdleTimeoutNs(options.idleTimeoutNs());
        if (reason == DisconnectReason.TIMEOUT || reason == DisconnectReason.CONNECTION_LOST) {
            byte[] text = oldGateway.toString().getBytes(UTF_8);
            connection.append(new GatewayFailureEncoder(), new UnsafeBuffer(text), 0, text.length);
        }
        active.onOpen(connection);
    }

    private final class CheckHandler implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            acceptsConnections = true;
            connection.close();
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {}

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {}
    }

    /** A connection in any role. Only the active one reconnects. */
    private final class Link implements ConnectionHandler {
        private final Connector connector;

        /** When a standby's gateway answered its last probe or its handshake. */
        private long answerNs = Long.MAX_VALUE;

        Link(int firstIndex) {
            List<Endpoint> endpoints = new ArrayList<>(gateways);
            Collections.rotate(endpoints, -firstIndex);
            connector = new Connector(loop, endpoints, options, credentials, this);
        }

        boolean isOpen() {
            return connector.getConnection().isOpen();
        }

        @Override
        public void onOpen(Connection connection) {
            if (this == active) {
                watchdog.watchConnection(connection);
                watchdog.onRequestSent();
                handler.onOpen(connection);
                return;
            }
            answerNs = loop.getNowNs();
            connection.append(new StandbyEncoder());
            connection.setHeartbeatIntervalNs(Timeouts.DEFAULTS.standbyIntervalNs());
            connection.setIdleTimeoutNs(3 * Timeouts.DEFAULTS.standbyIntervalNs());
            if (isMoveRequested) {
                startMove();
            }
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (this != active) {
                answerNs = Math.min(answerNs, loop.getNowNs());
                return;
            }
            if (frame.getType() == MoveSessionDecoder.TEMPLATE_ID) {
                onMoveRequest(frame.getPayloadText(new MoveSessionDecoder()));
                return;
            }
            if (frame.getType() == TimeReplyDecoder.TEMPLATE_ID) {
                watchdog.onTimeReply(frame.decode(timeReplyDecoder));
            }
            handler.onFrame(connection, frame);
            if (moveTimer.isScheduled() && !handler.awaitsAnswer()) {
                moveTimer.schedule(0);
            }
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            if (this == previous) {
                closePrevious();
            } else if (this == standby) {
                closeStandby();
                skippedCount++;
                standbyBackoff.increaseDelay();
                scheduleStandby();
            } else if (this == active) {
                closePrevious();
                // A rejected login is not a failure of the gateway.
                if (reason == DisconnectReason.LOGIN_REJECTED) {
                    closeStandby();
                }
                leaveGateway(reason, message);
            }
        }
    }
}
