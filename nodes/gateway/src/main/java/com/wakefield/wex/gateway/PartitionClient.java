package com.wakefield.wex.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.SeenEntry;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.LinkAckDecoder;
import com.wakefield.wex.protocol.codec.LoginRenewalInputEncoder;
import com.wakefield.wex.protocol.codec.OpenLinkEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.SeenReportEncoder;
import com.wakefield.wex.protocol.codec.SessionInUseDecoder;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.MetricSink;
import com.wakefield.wex.transport.QueueDelayController;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.timing.OrderLimits;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's view of one partition. It tracks the primary and forwards inputs to it as far as credit allows. */
final class PartitionClient implements ReplicaLink.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionClient.class);

    private static final long ROUTE_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(2);

    private final EventLoop loop;
    private final int index;
    private final Directory directory;
    private final ReportRouter reportRouter;
    private final QueueDelayController delayController = new QueueDelayController();
    private final BacklogPacer backlogPacer;
    private final PartitionLogins logins;
    private final LongHashSet symbols = new LongHashSet();
    private final InputScheduler scheduler;
    private final ReplicaLinks links;
    private final Timer routeTimer;
    private final ReportSourceSelector sourceSelector;
    private long linkId;
    private long openNumber;
    private InputWindow window;
    private @Nullable ReplicaLink primary;
    private long epoch;

    /** The newest epoch that has had a primary or has begun a recovery. */
    private long minEpoch;

    private long seenEpoch;
    private long seenPosition;
    private int gatewayCount;

    private List<Long> seenHistoryIds = List.of();
    private Reachability reachability = Reachability.UNKNOWN;
    private long responsivenessChangeNs;

    PartitionClient(
            EventLoop loop,
            ClusterConfig config,
            NodeConfig gateway,
            int index,
            Directory directory,
            HedgeLimiter hedgeLimiter) {
        this.loop = loop;
        this.index = index;
        this.directory = directory;
        this.backlogPacer = new BacklogPacer(loop);
        this.logins = new PartitionLogins(this);
        this.routeTimer = loop.createTimer(this::changeRouteIfBetter);
        this.reportRouter = new ReportRouter(loop);
        this.responsivenessChangeNs = loop.getNowNs();
        this.window = new InputWindow(loop, getOrderLimits(), delayController);
        this.linkId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
        this.scheduler = new InputScheduler(loop, delayController, () -> isPrimaryAccepting() && window.hasCredit());
        Credentials credentials = config.getNodeCredentials(gateway);
        this.links = new ReplicaLinks(loop, route -> new ReplicaLink(loop, config, credentials, index, route, this));
        int gatewayIndex = config.getNodes(NodeKind.GATEWAY).indexOf(gateway);
        this.sourceSelector = new ReportSourceSelector(
                loop, config.settings().replyPolicy(), gatewayIndex, links, reportRouter, hedgeLimiter);
    }

    int getIndex() {
        return index;
    }

    @Override
    public ReportRouter getReportRouter() {
        return reportRouter;
    }

    InputScheduler getScheduler() {
        return scheduler;
    }

    BacklogPacer getBacklogPacer() {
        return backlogPacer;
    }

    OrderLimits getOrderLimits() {
        return directory.getOrderLimits();
    }

    QueueDelayController getDelayController() {
        return delayController;
    }

    /** Returns whether a replica has reported that the partition lists {@code symbol}. */
    boolean hasSymbol(long symbol) {
        return symbols.contains(symbol);
    }

    void collectMetrics(MetricSink sink) {
        String[] labels = {"partition", Integer.toString(index)};
        sink.addCounter(
                "inputs", "The requests and logins that a partition has saved.", window.getFirstSequence() - 1, labels);
    }

    SeenEntry getSeenEntry() {
        return new SeenEntry(seenEpoch, seenPosition, seenHistoryIds);
    }

    /**
     * Tells the primary of a report that a FIX shard has and the partition lacks. The shard's next login repeats it.
     */
    void sendSeenReport(int session, long reportSequence, long forkHistoryId) {
        if (primary != null) {
            primary.getConnection()
                    .append(new SeenReportEncoder())
                    .session(session)
                    .reportSequence(reportSequence)
                    .forkHistoryId(forkHistoryId);
        }
    }

    /** Tells the primary, if there is one, that the login of {@code session} has outlasted a cold election. */
    boolean tryRenewLogin(int session) {
        if (primary != null) {
            primary.getConnection().append(new LoginRenewalInputEncoder()).session(session);
        }
        return primary != null;
    }

    PartitionLogins getLogins() {
        return logins;
    }

    @Nullable
    ReplicaLink getPrimary() {
        return primary;
    }

    boolean hasPrimary() {
        return primary != null;
    }

    boolean hasResponsivePrimary() {
        return primary != null && primary.isResponsive();
    }

    boolean hasResponsiveReplica() {
        return links.hasResponsiveLink();
    }

    Reachability getReachability() {
        return reachability;
    }

    /** Applies until a primary responds. */
    void setReachability(Reachability reachability) {
        this.reachability = reachability;
    }

    /** Returns for how long a primary has responded without interruption. */
    long getReachedDurationNs() {
        return hasResponsivePrimary() ? loop.getNowNs() - responsivenessChangeNs : 0;
    }

    /** Returns for how long no primary has responded. */
    long getOutageDurationNs() {
        return hasResponsivePrimary() ? 0 : loop.getNowNs() - responsivenessChangeNs;
    }

    /** Returns whether the input to which {@link #forward} gave {@code linkSequence} has been matched. */
    boolean isAcknowledged(long linkSequence) {
        return linkSequence < window.getFirstSequence();
    }

    boolean hasCredit(int session, int pendingCount) {
        return isPrimaryAccepting() && window.hasCredit(session, pendingCount);
    }

    /**
     * Sends an input to the primary, and returns its link sequence; see {@link InputWindow#send}. Requires
     * {@link #hasCredit}.
     */
    long forward(int session, DirectBuffer input, int offset, int cost, long arrivalNs) {
        return window.send(requireNonNull(primary), session, input, offset, cost, arrivalNs);
    }

    /** Like {@link #forward}, but requires only a primary. {@link LoginLimiter} bounds the rate of these inputs. */
    long forwardLogin(int session, DirectBuffer input) {
        return forward(session, input, 0, 1, loop.getNowNs());
    }

    /** See {@link InputWindow#disableLogin}. */
    void disableForwardedLogin(long loginToken) {
        window.disableLogin(loginToken);
    }

    @Override
    public void onSessionInUse(SessionInUseDecoder refusal) {
        logins.onSessionInUse(refusal.loginToken(), Booleans.decode(refusal.isCertain()));
    }

    @Override
    public OpenLinkEncoder appendOpenLink(Connection connection) {
        DirectBuffer ids = HistoryIds.encodePayload(seenHistoryIds);
        return connection
                .append(new OpenLinkEncoder(), ids, 0, ids.capacity())
                .linkId(linkId)
                .nextLinkSequence(window.getFirstSequence())
                .seenEpoch(seenEpoch)
                .seenPosition(seenPosition);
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
        if (reportRouter.getSources().contains(link) || !reportRouter.hasSubscriptions()) {
            long firstSequence = window.getFirstSequence();
            window.acknowledge(ack.linkSequence());
            backlogPacer.onAnswersRead(
                    window.getFirstSequence() - firstSequence,
                    link.getConnection().getReadStartNs());
        }
        if (ack.appliedPosition() > seenPosition) {
            seenEpoch = ack.appliedEpoch();
            seenPosition = ack.appliedPosition();
            seenHistoryIds = link.getHistoryIds();
        }
        if (primary != null) {
            int creditPerMs = Math.min(primary.getCreditPerMs(), sourceSelector.getCreditPerMs());
            if (creditPerMs > 0) {
                window.setCredit(creditPerMs, primary.getProber().getEstimator().getJitterMarginNs());
            }
        }
        sourceSelector.onAck(link);
        scheduler.forwardPendingInputs();
    }

    /** Returns how many gateways the primary had at the last contact, or 0 if that is unknown. */
    int getGatewayCount() {
        return gatewayCount;
    }

    @Override
    public void onGatewayCount(ReplicaLink link, int count) {
        if (link == primary) {
            gatewayCount = count;
        }
    }

    @Override
    public void onStallChange() {
        scheduler.forwardPendingInputs();
    }

    @Override
    public void onLinkChange() {
        updateLinks(false);
    }

    /**
     * A primary that is late is late on every route, and each change of route resends the window. So another route must
     * first answer a probe that is newer than the outage. A timer checks that, after all sockets have been read.
     */
    private void changeRouteIfBetter() {
        ReplicaLink preferred = findPreferredPrimaryLink();
        if (preferred == null || preferred == primary || !preferred.isResponsive()) {
            return;
        }
        if (preferred.getProber().getAnsweredSentNs() > responsivenessChangeNs) {
            updateLinks(true);
        } else {
            preferred.getProber().requestProbe();
            routeTimer.schedule(ROUTE_CHECK_INTERVAL_NS);
        }
    }

    private @Nullable ReplicaLink findPreferredPrimaryLink() {
        return links.findLinks(ReplicaRole.PRIMARY, epoch).stream().findAny().orElse(null);
    }

    private boolean isPrimaryLate() {
        return primary != null
                && !primary.isResponsive()
                && primary.getRole() == ReplicaRole.PRIMARY
                && primary.getEpoch() == epoch;
    }

    private void updateLinks(boolean leavesLateRoute) {
        long previousEpoch = epoch;
        ReplicaLink previousPrimary = primary;
        // A backup can announce the epoch of a failed election, and then forget it together with its disk.
        epoch = Math.max(Math.max(minEpoch, seenEpoch), links.getEpoch());
        if (previousEpoch != 0 && Recoveries.getRecoveryNumber(epoch) > Recoveries.getRecoveryNumber(previousEpoch)) {
            minEpoch = epoch;
            resetLink();
        }
        if (leavesLateRoute || !isPrimaryLate()) {
            primary = findPreferredPrimaryLink();
        } else {
            routeTimer.schedule(0);
        }
        if (primary != null) {
            minEpoch = epoch;
        }
        links.updateDetours(primary);
        sourceSelector.select(epoch);
        if (primary != null && (primary != previousPrimary || epoch != previousEpoch)) {
            openPrimaryLink(primary);
        }
        updateReachability();
        logins.forwardInputs();
        scheduler.forwardPendingInputs();
    }

    private void updateReachability() {
        if (hasResponsivePrimary() != (reachability == Reachability.REACHED)) {
            reachability = hasResponsivePrimary() ? Reachability.REACHED : Reachability.UNKNOWN;
            responsivenessChangeNs = loop.getNowNs();
        }
    }

    boolean isPrimaryAccepting() {
        return primary != null
                && primary.getProber().isResponsiveWithin(getOrderLimits().getMaxDelayNs())
                && !primary.isStalled();
    }

    private void openPrimaryLink(ReplicaLink link) {
        List<Integer> route = link.getRoute();
        appendOpenLink(link.getConnection())
                .epoch(epoch)
                .openNumber(++openNumber)
                .firstHop((short) (route.size() == 1 ? 0 : 1 + route.get(0)));
        logins.onPrimaryLinkOpen();
        window.resendAll(link);
        scheduler.forwardPendingInputs();
        link.getConnection().flush();
        LOG.info("the primary of partition {} is {} in epoch {}", index, link, epoch);
    }

    /** A recovered journal may lack acknowledged inputs and logins, so this gateway starts over like a new process. */
    private void resetLink() {
        LOG.warn("an operator has recovered partition {}; disconnecting the members", index);
        linkId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
        delayController.clear();
        window = new InputWindow(loop, getOrderLimits(), delayController);
        seenEpoch = 0;
        seenPosition = 0;
        reportRouter.disconnectMembers("partition " + index + " has been recovered; log in again");
        links.getLinks().forEach(link -> link.getConnection().close());
    }
}
