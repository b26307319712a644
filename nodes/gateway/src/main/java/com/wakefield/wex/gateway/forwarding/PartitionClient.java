package com.wakefield.wex.gateway.forwarding;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.gateway.routing.Directory;
import com.wakefield.wex.gateway.routing.PrimaryLocator;
import com.wakefield.wex.gateway.routing.ReplicaLink;
import com.wakefield.wex.gateway.routing.ReplicaLinks;
import com.wakefield.wex.gateway.routing.ReportRouter;
import com.wakefield.wex.gateway.routing.ReportSourceSelector;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.LinkAckDecoder;
import com.wakefield.wex.protocol.codec.LoginRenewalInputEncoder;
import com.wakefield.wex.protocol.codec.OpenLinkEncoder;
import com.wakefield.wex.protocol.codec.OpenOrdersPageDecoder;
import com.wakefield.wex.protocol.codec.OpenOrdersQueryDecoder;
import com.wakefield.wex.protocol.codec.OpenOrdersQueryEncoder;
import com.wakefield.wex.protocol.codec.SeenReportEncoder;
import com.wakefield.wex.protocol.codec.SessionInUseDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.MetricSink;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's view of one partition. It passes the events of the links to the {@link PrimaryLocator}, the
 * {@link InputForwarder} and the {@link ReportRouter}.
 */
public final class PartitionClient implements ReplicaLink.Listener, PrimaryLocator.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionClient.class);

    private final int index;
    private final Directory directory;
    private final ReportRouter reportRouter;
    private final PrimaryLocator locator;
    private final InputForwarder forwarder;
    private final PartitionLogins logins;
    private final ReportSourceSelector sourceSelector;
    private final LongHashSet symbols = new LongHashSet();
    private final Int2ObjectHashMap<Connection> queryingMembersBySession = new Int2ObjectHashMap<>();

    public PartitionClient(EventLoop loop, ClusterConfig config, NodeConfig gateway, int index, Directory directory) {
        this.index = index;
        this.directory = directory;
        this.reportRouter = new ReportRouter(loop);
        long linkId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
        Credentials credentials = config.getNodeCredentials(gateway);
        ReplicaLinks links =
                new ReplicaLinks(loop, route -> new ReplicaLink(loop, config, credentials, index, route, this));
        this.locator = new PrimaryLocator(loop, links, this);
        this.forwarder = new InputForwarder(loop, directory.getOrderLimits(), locator, linkId);
        this.logins = new PartitionLogins(loop, locator, forwarder);
        int gatewayIndex = config.getNodes(NodeKind.GATEWAY).indexOf(gateway);
        this.sourceSelector = new ReportSourceSelector(loop, gatewayIndex, links, reportRouter);
    }

    public int getIndex() {
        return index;
    }

    public PrimaryLocator getLocator() {
        return locator;
    }

    public InputForwarder getForwarder() {
        return forwarder;
    }

    @Override
    public ReportRouter getReportRouter() {
        return reportRouter;
    }

    public PartitionLogins getLogins() {
        return logins;
    }

    public boolean hasResponsivePrimary() {
        return locator.hasResponsivePrimary();
    }

    /** Returns whether a replica has reported that the partition lists {@code symbol}. */
    public boolean hasSymbol(long symbol) {
        return symbols.contains(symbol);
    }

    public void collectMetrics(MetricSink sink) {
        String[] labels = {"partition", Integer.toString(index)};
        sink.addCounter(
                "inputs",
                "The requests and logins that a partition has saved.",
                forwarder.getAcknowledgedCount(),
                labels);
        sink.addCounter(
                "report_source_changes",
                "The changes of the replica that sends a partition's reports.",
                reportRouter.getSourceChangeCount(),
                labels);
    }

    /**
     * Tells the primary of a report that a FIX shard has and the partition lacks. The shard's next login repeats it.
     */
    public void sendSeenReport(int session, long reportSequence, long forkHistoryId) {
        ReplicaLink primary = locator.getPrimary();
        if (primary != null) {
            primary.getConnection()
                    .append(new SeenReportEncoder())
                    .session(session)
                    .reportSequence(reportSequence)
                    .forkHistoryId(forkHistoryId);
        }
    }

    /** Tells the primary, if there is one, that the login of {@code session} has outlasted a cold election. */
    public boolean tryRenewLogin(int session) {
        ReplicaLink primary = locator.getPrimary();
        if (primary != null) {
            primary.getConnection().append(new LoginRenewalInputEncoder()).session(session);
        }
        return primary != null;
    }

    /** Passes a member's OpenOrdersQuery to the primary, if there is one. The member repeats it until it has a page. */
    public void forwardOpenOrdersQuery(OpenOrdersQueryDecoder query, int session, Connection member) {
        ReplicaLink primary = locator.getPrimary();
        if (primary != null) {
            queryingMembersBySession.put(session, member);
            primary.getConnection()
                    .append(new OpenOrdersQueryEncoder())
                    .queryId(query.queryId())
                    .cursorOrderId(query.cursorOrderId())
                    .cursorIndex(query.cursorIndex())
                    .session(session)
                    .partition(index);
        }
    }

    @Override
    public void onOpenOrdersPage(Frame page) {
        Connection member = queryingMembersBySession.get(
                page.decode(new OpenOrdersPageDecoder()).session());
        if (member != null && member.isOpen()) {
            member.appendFrames(page.getBuffer(), page.getOffset(), page.getLength());
        }
    }

    @Override
    public void onSessionInUse(SessionInUseDecoder refusal) {
        logins.onSessionInUse(refusal);
    }

    @Override
    public OpenLinkEncoder appendOpenLink(Connection connection) {
        return forwarder.appendOpenLink(connection);
    }

    @Override
    public void onSymbol(long symbol) {
        symbols.add(symbol);
        directory.onListedSymbol(symbol, index);
    }

    /**
     * The primary's acknowledgements overtake reports on a saturated network. So only one that follows the answers
     * frees the window, or reports would queue until the replicas skip them.
     */
    @Override
    public void onAck(ReplicaLink link, LinkAckDecoder ack) {
        boolean isAnswered = reportRouter.onAck(link, ack.appliedPosition());
        if (isAnswered) {
            forwarder.acknowledge(link, ack.linkSequence());
        }
        locator.onAck(link, ack, reportRouter.getHistoryIds());
        sourceSelector.onAck(link, isAnswered);
        forwarder.getScheduler().forwardPendingInputs();
    }

    @Override
    public void onGatewayCount(ReplicaLink link, int count) {
        locator.onGatewayCount(link, count);
    }

    @Override
    public void onStallChange() {
        forwarder.getScheduler().forwardPendingInputs();
    }

    @Override
    public void onLinkChange() {
        locator.onLinkChange();
    }

    @Override
    public void onRecovery() {
        LOG.warn("an operator has recovered partition {}; disconnecting the members", index);
        forwarder.reset();
        reportRouter.disconnectMembers("partition " + index + " has been recovered; log in again");
    }

    @Override
    public void onLinksUpdated(long epoch, @Nullable ReplicaLink newPrimary) {
        sourceSelector.select(epoch);
        if (newPrimary != null) {
            forwarder.openPrimaryLink(newPrimary, epoch);
            logins.onPrimaryLinkOpen();
            forwarder.resendAll(newPrimary);
            LOG.info("the primary of partition {} is {} in epoch {}", index, newPrimary, epoch);
        }
        logins.forwardInputs();
        forwarder.getScheduler().forwardPendingInputs();
    }
}
