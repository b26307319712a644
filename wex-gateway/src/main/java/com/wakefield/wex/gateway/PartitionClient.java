package com.wakefield.wex.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.SeenEntry;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.LinkAckDecoder;
import com.wakefield.wex.protocol.codec.LoginPresenceEncoder;
import com.wakefield.wex.protocol.codec.OpenLinkEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.MetricSink;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's view of one partition. It tracks the primary and forwards inputs to it as far as credit allows. When
 * credit is short, sessions take turns, so that busy replies fall first on the sessions that send most.
 */
final class PartitionClient {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionClient.class);
    private static final int INPUTS_PER_TURN = 16;
    private static final long MAX_WAIT_NS = MICROSECONDS.toNanos(MarketRules.MAX_QUEUED_US);
    private static final long MAX_WAIT_IN_OVERLOAD_NS = MILLISECONDS.toNanos(2);
    private static final long MAX_BURST_DURATION_NS = MILLISECONDS.toNanos(100);
    private static final long EXPIRY_INTERVAL_NS = MICROSECONDS.toNanos(250);

    /**
     * The primary's acknowledgements overtake reports on a saturated network. Without this limit over all partitions,
     * reports would queue until the replicas skip them, and their replays would add to the traffic.
     */
    private static final int MAX_TOTAL_UNANSWERED_COUNT = 65_536;

    /** The fastest replica frees the window. In a lasting overload, a slower primary would fall ever further behind. */
    static final int MAX_PRIMARY_LAG_COUNT = 8_192;

    private final EventLoop loop;
    private final int maxUnansweredCount;
    private final int index;
    private final ReportRouter reportRouter = new ReportRouter();
    private final ArrayDeque<SessionRoute> waitingRoutes = new ArrayDeque<>();
    private final Set<Long> connectedLoginTokens = new LinkedHashSet<>();
    private final LongHashSet symbols = new LongHashSet();
    private final Timer expiryTimer;
    private final List<ReplicaLink> replicas;
    private final ReportSourceSelector sourceSelector;
    private long linkId;
    private InputWindow window;
    private @Nullable ReplicaLink primary;
    private long primaryMatchedSequence;
    private long epoch;
    private long seenEpoch;
    private long seenPosition;
    private long busyCount;
    private long creditShortSinceNs = Long.MAX_VALUE;

    PartitionClient(EventLoop loop, ClusterConfig config, NodeConfig gateway, int index, HedgeLimiter hedgeLimiter) {
        this.loop = loop;
        this.index = index;
        this.maxUnansweredCount = MAX_TOTAL_UNANSWERED_COUNT / config.getPartitionCount();
        this.window = new InputWindow(loop.getStageLatencies());
        this.linkId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
        this.expiryTimer = loop.createTimer(this::expireHeldOrders);
        Credentials credentials = config.getNodeCredentials(gateway);
        this.replicas = IntStream.range(0, config.getReplicas(index).size())
                .mapToObj(replicaIndex -> new ReplicaLink(loop, config, credentials, this, replicaIndex))
                .toList();
        int gatewayIndex = config.getNodes(NodeKind.GATEWAY).indexOf(gateway);
        this.sourceSelector = new ReportSourceSelector(
                loop, config.settings().replyPolicy(), gatewayIndex, replicas, reportRouter, hedgeLimiter);
    }

    int getIndex() {
        return index;
    }

    ReportRouter getReportRouter() {
        return reportRouter;
    }

    void addSymbol(long symbol) {
        symbols.add(symbol);
    }

    /** Returns whether a replica has reported that the partition lists {@code symbol}. */
    boolean hasSymbol(long symbol) {
        return symbols.contains(symbol);
    }

    void countBusyReply() {
        busyCount++;
    }

    void collectMetrics(MetricSink sink) {
        String[] labels = {"partition", Integer.toString(index)};
        sink.addCounter(
                "inputs", "The requests and logins that a partition has saved.", window.getFirstSequence() - 1, labels);
        sink.addCounter("busy_replies", "The orders that were answered with busy or unavailable.", busyCount, labels);
    }

    SeenEntry getSeenEntry() {
        return new SeenEntry(seenEpoch, seenPosition);
    }

    boolean hasPrimary() {
        return primary != null;
    }

    boolean hasCredit() {
        return primary != null
                && window.hasCredit()
                && sourceSelector.getUnansweredCount() < maxUnansweredCount
                && window.getFirstSequence() - primaryMatchedSequence < MAX_PRIMARY_LAG_COUNT;
    }

    /**
     * Returns how long an order may be held. Waiting absorbs a burst, but in a lasting overload it only adds latency.
     */
    long getMaxWaitNs() {
        return loop.getNowNs() - creditShortSinceNs > MAX_BURST_DURATION_NS ? MAX_WAIT_IN_OVERLOAD_NS : MAX_WAIT_NS;
    }

    /** Sends an input to the primary. Requires {@link #hasCredit}. */
    void forward(DirectBuffer input, int offset, int length) {
        window.add(input, offset, length, loop.getNowNs());
        requireNonNull(primary).getConnection().appendFrames(input, offset, length);
    }

    /** Gives {@code route} turns to forward, and expires its orders, until it holds nothing more. */
    void addWaitingRoute(SessionRoute route) {
        waitingRoutes.add(route);
        if (!expiryTimer.isScheduled()) {
            expiryTimer.schedule(EXPIRY_INTERVAL_NS);
        }
    }

    /** Uses all available credit for held inputs. Afterwards, any remaining credit is free for new ones. */
    void forwardHeldInputs() {
        int idleTurnCount = 0;
        while (idleTurnCount < waitingRoutes.size() && hasCredit()) {
            SessionRoute route = waitingRoutes.remove();
            int forwardedCount = route.forwardHeldInputs(INPUTS_PER_TURN);
            if (route.continueWaiting()) {
                waitingRoutes.add(route);
                idleTurnCount = forwardedCount == 0 ? idleTurnCount + 1 : 0;
            }
        }
    }

    /** Tells this and every later primary whether a login with cancel on disconnect is connected. */
    void setLoginConnected(long loginToken, boolean connected) {
        if (connected ? connectedLoginTokens.add(loginToken) : connectedLoginTokens.remove(loginToken)) {
            sendLoginPresence(loginToken, connected);
        }
    }

    void sendOpenLink(Connection connection, long primaryEpoch) {
        connection
                .append(new OpenLinkEncoder())
                .linkId(linkId)
                .epoch(primaryEpoch)
                .nextLinkSequence(window.getFirstSequence())
                .seenEpoch(seenEpoch)
                .seenPosition(seenPosition);
    }

    void onAck(LinkAckDecoder ack) {
        window.acknowledge(ack.linkSequence(), loop.getNowNs());
        if (ack.appliedPosition() > seenPosition) {
            seenEpoch = ack.appliedEpoch();
            seenPosition = ack.appliedPosition();
        }
        if (primary != null) {
            updateCredit(primary);
        }
        sourceSelector.onAck(ack.linkSequence());
        forwardHeldInputs();
        creditShortSinceNs = window.hasCredit() ? Long.MAX_VALUE : Math.min(creditShortSinceNs, loop.getNowNs());
    }

    void onReplicaChange() {
        long previousEpoch = epoch;
        ReplicaLink previousPrimary = primary;
        for (ReplicaLink replica : replicas) {
            if (replica.getRole() != ReplicaRole.RECOVERING) {
                epoch = Math.max(epoch, replica.getEpoch());
            }
        }
        if (previousEpoch != 0 && Recoveries.getRecoveryNumber(epoch) > Recoveries.getRecoveryNumber(previousEpoch)) {
            resetLink();
        }
        primary = replicas.stream()
                .filter(replica -> replica.getRole() == ReplicaRole.PRIMARY && replica.getEpoch() == epoch)
                .findAny()
                .orElse(null);
        sourceSelector.select(epoch);
        if (primary != null && (primary != previousPrimary || epoch != previousEpoch)) {
            sendOpenLink(primary.getConnection(), epoch);
            primaryMatchedSequence = window.getFirstSequence() - 1;
            window.resendAll(primary.getConnection());
            connectedLoginTokens.forEach(loginToken -> sendLoginPresence(loginToken, true));
            forwardHeldInputs();
            primary.getConnection().flush();
            LOG.info("the primary of partition {} is {} in epoch {}", index, primary, epoch);
        }
    }

    /**
     * When all three replicas are silent, this gateway's own network is the likely cause. Its members may still get its
     * heartbeats, so it disconnects them once, which moves them to another gateway.
     */
    void onReplicaTimeout() {
        if (replicas.stream().noneMatch(replica -> replica.getConnection().isOpen())) {
            LOG.warn("no replica of partition {} is reachable; disconnecting the members", index);
            reportRouter.disconnectMembers("this gateway cannot reach partition " + index);
        }
    }

    private void sendLoginPresence(long loginToken, boolean connected) {
        if (primary != null) {
            primary.getConnection()
                    .append(new LoginPresenceEncoder())
                    .loginToken(loginToken)
                    .connected(Booleans.encode(connected));
        }
    }

    /** A recovered journal may lack acknowledged inputs and logins, so this gateway starts over like a new process. */
    private void resetLink() {
        LOG.warn("an operator has recovered partition {}; disconnecting the members", index);
        linkId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
        window = new InputWindow(loop.getStageLatencies());
        seenEpoch = 0;
        seenPosition = 0;
        reportRouter.disconnectMembers("partition " + index + " has been recovered; log in again");
        replicas.forEach(replica -> replica.getConnection().close());
    }

    private void updateCredit(ReplicaLink currentPrimary) {
        primaryMatchedSequence = Math.max(primaryMatchedSequence, currentPrimary.getAcknowledgedSequence());
        int creditPerMs = Math.min(currentPrimary.getCreditPerMs(), sourceSelector.getCreditPerMs());
        if (creditPerMs > 0) {
            window.setCredit(creditPerMs, currentPrimary.getJitterAllowanceNs());
        }
    }

    private void expireHeldOrders() {
        for (int remaining = waitingRoutes.size(); remaining > 0; remaining--) {
            SessionRoute route = waitingRoutes.remove();
            route.expireHeldOrders();
            if (route.continueWaiting()) {
                addWaitingRoute(route);
            }
        }
    }
}
