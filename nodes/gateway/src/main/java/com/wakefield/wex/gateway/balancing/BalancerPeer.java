package com.wakefield.wex.gateway.balancing;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.HealthQueryEncoder;
import com.wakefield.wex.protocol.codec.HealthReplyDecoder;
import com.wakefield.wex.protocol.codec.TransferAcceptedDecoder;
import com.wakefield.wex.protocol.codec.TransferRequestEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.liveness.HealthMeter;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.BitSet;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Another gateway, and what it last said of its health and load. It is connected only while it is being queried. */
final class BalancerPeer implements ConnectionHandler {
    private final EventLoop loop;
    private final NodeConfig node;
    private final Credentials credentials;
    private final String endpointText;

    /** The sessions that it has given to this gateway, and gets back once it has recovered. */
    private final BitSet borrowedSessions = new BitSet();

    private @Nullable Connector connector;
    private @Nullable Runnable acceptanceListener;
    private GatewayLoad load = new GatewayLoad(0, 0);
    private long machineDelayNs;
    private long replyExpiryNs = Long.MIN_VALUE;
    private long lastQueryNs;
    private long returnNs;
    private int maxUnsharedLoginCount;

    BalancerPeer(EventLoop loop, NodeConfig node, Credentials credentials) {
        this.loop = loop;
        this.node = node;
        this.credentials = credentials;
        this.endpointText = getEndpoint().toString();
    }

    NodeConfig getNode() {
        return node;
    }

    Endpoint getEndpoint() {
        return node.getEndpoint(Service.ORDER);
    }

    boolean hasEndpoint(String text) {
        return endpointText.equals(text);
    }

    GatewayLoad getLoad() {
        return load;
    }

    long getMachineDelayNs() {
        return loop.getNowNs() < replyExpiryNs ? machineDelayNs : HealthMeter.UNKNOWN_DELAY_NS;
    }

    /**
     * Returns those of {@code movableSessions} that are borrowed. The others may still arrive until the return is due.
     */
    BitSet selectBorrowedSessions(BitSet movableSessions) {
        BitSet sessions = (BitSet) borrowedSessions.clone();
        sessions.and(movableSessions);
        if (loop.getNowNs() >= returnNs) {
            borrowedSessions.and(movableSessions);
        }
        return sessions;
    }

    void onSessionsSent(BitSet sessions) {
        borrowedSessions.andNot(sessions);
    }

    /** A gateway that {@code isIdle} keeps {@code sessions} unless others log in too. */
    void borrowSessions(BitSet sessions, boolean isIdle) {
        maxUnsharedLoginCount = isIdle ? sessions.cardinality() : 0;
        borrowedSessions.or(sessions);
        returnNs = loop.getNowNs() + Timeouts.DEFAULTS.maxMoveIntervalNs();
    }

    /** Unlike a transfer, it does not postpone the return of the other sessions. */
    void borrowSession(int session) {
        if (borrowedSessions.isEmpty()) {
            returnNs = loop.getNowNs() + Timeouts.DEFAULTS.maxMoveIntervalNs();
        }
        maxUnsharedLoginCount = 0;
        borrowedSessions.set(session);
    }

    boolean isReturnDue(boolean isOverloaded, int loginCount) {
        return !borrowedSessions.isEmpty()
                && loginCount > maxUnsharedLoginCount
                && (isOverloaded || loop.getNowNs() >= returnNs);
    }

    /**
     * Call this at each check. It sends a query now and then while {@code isNeeded}, and disconnects some time later.
     */
    void pollQueries(boolean isNeeded) {
        long elapsedNs = loop.getNowNs() - lastQueryNs;
        if (connector == null && isNeeded) {
            connector = new Connector(loop, List.of(getEndpoint()), ConnectionOptions.INTERNAL, credentials, this);
            lastQueryNs = loop.getNowNs();
        } else if (connector != null && isNeeded && elapsedNs >= Timeouts.DEFAULTS.idleProbeIntervalNs()) {
            lastQueryNs = loop.getNowNs();
            if (connector.getConnection().isOpen()) {
                connector.getConnection().append(new HealthQueryEncoder());
            }
        } else if (elapsedNs >= Timeouts.DEFAULTS.maxMoveIntervalNs()) {
            close();
        }
    }

    /** {@code onAccepted} runs if the peer takes {@code sessions}. */
    void requestTransfer(
            BitSet sessions, long moveThresholdNs, long requestsPerSecond, boolean isPermanent, Runnable onAccepted) {
        if (connector != null && connector.getConnection().isOpen()) {
            acceptanceListener = onAccepted;
            UnsafeBuffer payload = new UnsafeBuffer(sessions.toByteArray());
            connector
                    .getConnection()
                    .append(new TransferRequestEncoder(), payload, 0, payload.capacity())
                    .moveThresholdNs(moveThresholdNs)
                    .requestsPerSecond(requestsPerSecond)
                    .isPermanent(Booleans.encode(isPermanent));
        }
    }

    void close() {
        if (connector != null) {
            connector.close();
            connector = null;
        }
    }

    @Override
    public void onOpen(Connection connection) {
        connection.append(new HealthQueryEncoder());
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        if (frame.getType() == HealthReplyDecoder.TEMPLATE_ID) {
            HealthReplyDecoder reply = frame.decode(new HealthReplyDecoder());
            machineDelayNs = reply.machineDelayNs();
            load = new GatewayLoad(reply.requestsPerSecond(), reply.loginCount());
            replyExpiryNs = loop.getNowNs() + Timeouts.DEFAULTS.settlingTimeNs();
        } else if (frame.getType() != TransferAcceptedDecoder.TEMPLATE_ID) {
            throw frame.createUnexpectedTypeException();
        } else if (acceptanceListener != null) {
            acceptanceListener.run();
            acceptanceListener = null;
        }
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {
        replyExpiryNs = Long.MIN_VALUE;
        acceptanceListener = null;
    }
}
