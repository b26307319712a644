package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.LinkErrors;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.LinkAckDecoder;
import com.wakefield.wex.protocol.codec.ListedSymbolDecoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ReplicaStatusDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's connection to one replica, and what that replica last said about itself. */
final class ReplicaLink implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaLink.class);

    /** A virtual network's ordinary delay is several times its lowest. */
    private static final int JITTER_ROUND_TRIP_COUNT = 6;

    /** In an overload the credit is half of the matcher's speed, so this adds at most 3 ms of queueing. */
    private static final long MAX_JITTER_ALLOWANCE_NS = MILLISECONDS.toNanos(6);

    private final PartitionClient partition;
    private final int index;
    private final String name;
    private final int tradingDay;
    private final Connector connector;
    private final ReportDecoder reportDecoder = new ReportDecoder();
    private final LinkAckDecoder ackDecoder = new LinkAckDecoder();
    private final SessionStatusDecoder sessionStatusDecoder = new SessionStatusDecoder();
    private ReplicaRole role = ReplicaRole.RECOVERING;
    private long epoch;
    private long acknowledgedSequence;
    private int creditPerMs;
    private boolean connected;

    ReplicaLink(EventLoop loop, ClusterConfig config, Credentials credentials, PartitionClient partition, int index) {
        NodeConfig replica = config.getReplicas(partition.getIndex()).get(index);
        this.partition = partition;
        this.index = index;
        this.name = replica.name();
        this.tradingDay = config.tradingDay();
        this.connector = new Connector(
                loop, List.of(replica.getEndpoint(Service.LINK)), ConnectionOptions.INTERNAL, credentials, this);
    }

    int getIndex() {
        return index;
    }

    Connection getConnection() {
        return connector.getConnection();
    }

    /** Returns how much extra delay is normal for the network, and so is no sign of overload. It is 0 on loopback. */
    long getJitterAllowanceNs() {
        return Math.min(
                MAX_JITTER_ALLOWANCE_NS,
                JITTER_ROUND_TRIP_COUNT * getConnection().getRoundTripNs());
    }

    /** Returns the replica's serving role, or RECOVERING while it is not connected. */
    ReplicaRole getRole() {
        return role;
    }

    long getEpoch() {
        return epoch;
    }

    /** Returns the last of this gateway's inputs that the replica has acknowledged. */
    long getAcknowledgedSequence() {
        return acknowledgedSequence;
    }

    /** Returns the credit of the last acknowledgement, or 0 before the first. */
    int getCreditPerMs() {
        return creditPerMs;
    }

    @Override
    public void onOpen(Connection connection) {
        connected = true;
        connection.prioritize();
        partition.sendOpenLink(connection, 0);
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        switch (frame.getType()) {
            case ReportDecoder.TEMPLATE_ID ->
                partition.getReportRouter().onReport(this, frame, frame.decode(reportDecoder));
            case LinkAckDecoder.TEMPLATE_ID -> {
                acknowledgedSequence = frame.decode(ackDecoder).linkSequence();
                creditPerMs = ackDecoder.creditPerMs();
                partition.onAck(ackDecoder);
            }
            case SessionStatusDecoder.TEMPLATE_ID ->
                partition.getReportRouter().onSessionStatus(this, frame.decode(sessionStatusDecoder));
            case ReplicaStatusDecoder.TEMPLATE_ID -> onStatus(frame.decode(new ReplicaStatusDecoder()));
            case ListedSymbolDecoder.TEMPLATE_ID ->
                partition.addSymbol(frame.decode(new ListedSymbolDecoder()).symbol());
            default -> throw frame.createUnexpectedTypeException();
        }
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {
        if (role != ReplicaRole.RECOVERING
                || reason == DisconnectReason.PROTOCOL_ERROR
                || reason == DisconnectReason.AUTHENTICATION_FAILED) {
            LOG.warn("disconnected from {}: {}", name, LinkErrors.describeError(reason, message));
        }
        role = ReplicaRole.RECOVERING;
        partition.onReplicaChange();
        if (connected && reason == DisconnectReason.TIMEOUT) {
            partition.onReplicaTimeout();
        }
        connected = false;
    }

    @Override
    public String toString() {
        return name;
    }

    private void onStatus(ReplicaStatusDecoder status) {
        if (status.partition() != partition.getIndex() || status.tradingDay() != tradingDay) {
            throw new ProtocolException("the replica serves partition " + status.partition() + " on trading day "
                    + status.tradingDay() + ", expected " + partition.getIndex() + " on " + tradingDay);
        }
        role = status.role();
        epoch = status.epoch();
        partition.onReplicaChange();
    }
}
