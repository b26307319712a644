package com.wakefield.wex.gateway.routing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.LinkErrors;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.ClockStepDecoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.ForwardLinkEncoder;
import com.wakefield.wex.protocol.codec.LinkAckDecoder;
import com.wakefield.wex.protocol.codec.LinkProbeReplyDecoder;
import com.wakefield.wex.protocol.codec.ListedSymbolDecoder;
import com.wakefield.wex.protocol.codec.OpenLinkEncoder;
import com.wakefield.wex.protocol.codec.OpenOrdersPageDecoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ReplicaStatusDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.ReportsSkippedDecoder;
import com.wakefield.wex.protocol.codec.SessionInUseDecoder;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.protocol.codec.StallStatusDecoder;
import com.wakefield.wex.protocol.codec.StartLiveReportsDecoder;
import com.wakefield.wex.protocol.codec.StreamSegmentDecoder;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.liveness.LinkProber;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's connection to one replica, directly or through others, and what that replica last said about itself. */
public final class ReplicaLink implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaLink.class);

    /** The gateway's state for the partition, which all links to its replicas share. */
    public interface Listener {
        /** Appends the first message of a link. */
        OpenLinkEncoder appendOpenLink(Connection connection);

        /** A link's role, epoch or responsiveness has changed. */
        void onLinkChange();

        void onAck(ReplicaLink link, LinkAckDecoder ack);

        void onStallChange();

        void onGatewayCount(ReplicaLink link, int gatewayCount);

        void onSymbol(long symbol);

        void onSessionInUse(SessionInUseDecoder refusal);

        void onOpenOrdersPage(Frame page);

        ReportRouter getReportRouter();
    }

    private final EventLoop loop;
    private final Listener listener;
    private final int partition;
    private final List<Integer> route;
    private final String name;
    private final int tradingDay;
    private final Connector connector;
    private final ReportDecoder reportDecoder = new ReportDecoder();
    private final LinkAckDecoder ackDecoder = new LinkAckDecoder();
    private final SessionStatusDecoder sessionStatusDecoder = new SessionStatusDecoder();
    private final LinkProbeReplyDecoder probeReplyDecoder = new LinkProbeReplyDecoder();
    private LinkProber prober;
    private InputTimeWriter timeWriter;
    private ReplicaRole role = ReplicaRole.RECOVERING;
    private List<Long> historyIds = List.of();
    private long epoch;
    private long appliedPosition;
    private long acknowledgedSequence;
    private long progressNs;
    private long machineDelayNs;
    private long queuedNs;
    private boolean hasLateAnswer;
    private boolean stalled;
    private boolean lagging;

    /** {@code route} has the indices of the replicas that forward, in order, and then that of the target. */
    public ReplicaLink(
            EventLoop loop,
            ClusterConfig config,
            Credentials credentials,
            int partition,
            List<Integer> route,
            Listener listener) {
        List<NodeConfig> replicas =
                route.stream().map(config.getReplicas(partition)::get).toList();
        this.loop = loop;
        this.listener = listener;
        this.partition = partition;
        this.route = route;
        this.name = replicas.stream()
                .map(NodeConfig::name)
                .reduce((hop, next) -> next + " through " + hop)
                .orElseThrow();
        this.tradingDay = config.tradingDay();
        this.connector = new Connector(
                loop,
                List.of(replicas.get(0).getEndpoint(Service.LINK)),
                ConnectionOptions.INTERNAL,
                credentials,
                this);
        this.prober = new LinkProber(loop, connector.getConnection(), listener::onLinkChange);
        this.timeWriter = new InputTimeWriter(loop, connector.getConnection());
    }

    /** Returns the index of the target replica. */
    public int getIndex() {
        return route.get(route.size() - 1);
    }

    public List<Integer> getRoute() {
        return route;
    }

    public Connection getConnection() {
        return connector.getConnection();
    }

    public LinkProber getProber() {
        return prober;
    }

    public InputTimeWriter getTimeWriter() {
        return timeWriter;
    }

    long getAppliedPosition() {
        return appliedPosition;
    }

    boolean isLagging() {
        return lagging;
    }

    void setLagging(boolean lagging) {
        this.lagging = lagging;
    }

    boolean isResponsive() {
        return prober.isResponsive();
    }

    /**
     * Returns the replica's serving role, or RECOVERING until it has answered a probe. Before that, its clock is
     * unknown, and the last status may be that of a replica that forwards.
     */
    ReplicaRole getRole() {
        return prober.getEstimator().getSampleCount() == 0 ? ReplicaRole.RECOVERING : role;
    }

    /** Returns the histories of the entries that the replica has applied. */
    List<Long> getHistoryIds() {
        return historyIds;
    }

    /** Returns the delay that the replica's machine adds, as of the last probe. */
    long getMachineDelayNs() {
        return machineDelayNs;
    }

    long getEpoch() {
        return epoch;
    }

    /** Returns the last of this gateway's inputs that the replica has acknowledged. */
    public long getAcknowledgedSequence() {
        return acknowledgedSequence;
    }

    /** Returns when that acknowledgement would have arrived if the replica had not delayed it. */
    long getProgressNs() {
        return progressNs;
    }

    /** Returns how long inputs waited in the replica, as of its last acknowledgement. */
    public long getQueuedNs() {
        return queuedNs;
    }

    /** Returns whether a report since the previous call has refused an order for its wait. */
    public boolean pollLateAnswer() {
        boolean result = hasLateAnswer;
        hasLateAnswer = false;
        return result;
    }

    /** Returns whether the replica is a primary that cannot answer new inputs in time. */
    public boolean isStalled() {
        return stalled;
    }

    /** Closes the link for good. */
    void close() {
        role = ReplicaRole.RECOVERING;
        prober.stop();
        connector.close();
    }

    @Override
    public void onOpen(Connection connection) {
        connection.prioritize();
        connection.enableDraining();
        for (int replicaIndex : route.subList(1, route.size())) {
            connection.append(new ForwardLinkEncoder()).replicaIndex((short) replicaIndex);
        }
        listener.appendOpenLink(connection);
        listener.getReportRouter().onLinkOpen(connection);
        stalled = false;
        lagging = false;
        appliedPosition = 0;
        timeWriter = new InputTimeWriter(loop, connection);
        prober = new LinkProber(loop, connection, listener::onLinkChange);
        prober.start();
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        switch (frame.getType()) {
            case ReportDecoder.TEMPLATE_ID -> {
                hasLateAnswer |= frame.decode(reportDecoder).queuedUs() > MarketRules.MAX_QUEUED_US
                        && reportDecoder.reportType() == ReportType.BUSY;
                listener.getReportRouter().onReport(this, frame, reportDecoder);
            }
            case LinkAckDecoder.TEMPLATE_ID -> {
                if (frame.decode(ackDecoder).linkSequence() != acknowledgedSequence) {
                    acknowledgedSequence = ackDecoder.linkSequence();
                    progressNs = loop.getNowNs() - MICROSECONDS.toNanos(ackDecoder.delayUs());
                }
                queuedNs = MICROSECONDS.toNanos(ackDecoder.queuedUs());
                appliedPosition = ackDecoder.appliedPosition();
                listener.onAck(this, ackDecoder);
            }
            case LinkProbeReplyDecoder.TEMPLATE_ID -> {
                machineDelayNs = frame.decode(probeReplyDecoder).machineDelayNs();
                listener.onGatewayCount(this, probeReplyDecoder.gatewayCount());
                appliedPosition = probeReplyDecoder.appliedPosition();
                prober.onReply(probeReplyDecoder.timeNs(), probeReplyDecoder.maxQueuedNs(), connection.getArrivalNs());
            }
            case SessionStatusDecoder.TEMPLATE_ID ->
                listener.getReportRouter().onSessionStatus(this, frame.decode(sessionStatusDecoder));
            case ReportsSkippedDecoder.TEMPLATE_ID ->
                listener.getReportRouter()
                        .onReportsSkipped(
                                this, frame.decode(new ReportsSkippedDecoder()).session());
            case StartLiveReportsDecoder.TEMPLATE_ID ->
                listener.getReportRouter()
                        .onLiveReportsStarted(
                                this,
                                frame.decode(new StartLiveReportsDecoder()).startNumber());
            case StreamSegmentDecoder.TEMPLATE_ID ->
                listener.getReportRouter().onSegment(frame.decode(new StreamSegmentDecoder()));
            case ClockStepDecoder.TEMPLATE_ID ->
                listener.getReportRouter().onClockStep(frame.decode(new ClockStepDecoder()));
            case StallStatusDecoder.TEMPLATE_ID -> {
                stalled = Booleans.decode(frame.decode(new StallStatusDecoder()).stalled());
                listener.onStallChange();
            }
            case SessionInUseDecoder.TEMPLATE_ID -> listener.onSessionInUse(frame.decode(new SessionInUseDecoder()));
            case OpenOrdersPageDecoder.TEMPLATE_ID -> listener.onOpenOrdersPage(frame);
            case ReplicaStatusDecoder.TEMPLATE_ID -> onStatus(frame);
            case ListedSymbolDecoder.TEMPLATE_ID ->
                listener.onSymbol(frame.decode(new ListedSymbolDecoder()).symbol());
            default -> throw frame.createUnexpectedTypeException();
        }
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {
        if (getRole() != ReplicaRole.RECOVERING
                || reason == DisconnectReason.PROTOCOL_ERROR
                || reason == DisconnectReason.AUTHENTICATION_FAILED) {
            LOG.warn("disconnected from {}: {}", name, LinkErrors.describeError(reason, message));
        }
        role = ReplicaRole.RECOVERING;
        prober.stop();
        listener.onLinkChange();
    }

    @Override
    public String toString() {
        return name;
    }

    private void onStatus(Frame frame) {
        ReplicaStatusDecoder status = frame.decode(new ReplicaStatusDecoder());
        if (status.partition() != partition || status.tradingDay() != tradingDay) {
            throw new ProtocolException("the replica serves partition " + status.partition() + " on trading day "
                    + status.tradingDay() + ", expected " + partition + " on " + tradingDay);
        }
        role = status.role();
        historyIds = HistoryIds.decodePayload(frame, status);
        epoch = status.epoch();
        listener.onLinkChange();
    }
}
