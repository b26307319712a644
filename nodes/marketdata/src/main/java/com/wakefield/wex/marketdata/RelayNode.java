package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.client.feed.PartitionSet;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.conflation.BookSource;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.marketdata.conflation.Readiness;
import com.wakefield.wex.marketdata.link.ParentLink;
import com.wakefield.wex.marketdata.mold.MoldChannel;
import com.wakefield.wex.marketdata.websocket.WebSocketFeedServer;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.node.ClientDrain;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A node of the fan-out tree. It gets from its parents exactly the symbols and depths that its own subscribers have
 * requested, and keeps no durable state.
 */
public final class RelayNode implements ManagedNode {
    /** An attempt at a sibling replaces one at a publisher, so it must be rare enough for those to finish. */
    private static final long SIBLING_ATTEMPT_INTERVAL_NS = SECONDS.toNanos(1);

    /** A busy relay's iteration takes 2 ms, and thousands of a failed relay's subscribers must log in within 0.5 s. */
    private static final int MAX_LOGINS_PER_POLL = 32;

    private final NodeConfig node;
    private final int partitionCount;
    private final List<ParentLink> links = new ArrayList<>();
    private final Conflator conflator;
    private final BinaryFeedServer server;
    private final WebSocketFeedServer webSocketServer;
    private final List<MoldChannel> moldChannels;
    private final ClientDrain drain;
    private final ReadinessMonitor readinessMonitor;
    private final FresherSiblingMonitor fresherSiblingMonitor;
    private final Timer siblingAttemptTimer;
    private Set<String> childNames;

    public RelayNode(EventLoop loop, ClusterConfig cluster, NodeConfig node) {

        loop.getNetwork().setMaxLoginsPerPoll(MAX_LOGINS_PER_POLL);
        this.node = node;
        this.partitionCount = cluster.getPartitionCount();
        this.conflator = new Conflator(loop, cluster.listings(), new Upstream(), FeedLimits.DEFAULTS);
        this.server = new BinaryFeedServer(loop, cluster, node.getEndpoint(Service.FEED), conflator);
        this.readinessMonitor = new ReadinessMonitor(loop, cluster, node, this::onReadiness);
        this.fresherSiblingMonitor = new FresherSiblingMonitor(loop, cluster, node, conflator, server::requestMoves);
        this.siblingAttemptTimer = loop.createTimer(() -> {});
        this.childNames = new FeedTopology(cluster).getChildNames(node);
        this.drain = new ClientDrain(loop);
        this.webSocketServer = new WebSocketFeedServer(
                loop,
                cluster,
                node.getEndpoint(Service.WEBSOCKET),
                conflator,
                fresherSiblingMonitor::shouldMoveAllClients);
        this.moldChannels = node.moldChannels().stream()
                .map(channel -> new MoldChannel(loop, cluster, node, channel))
                .toList();
        for (List<Endpoint> parents : new FeedTopology(cluster).getParentGroups(node)) {
            links.add(new ParentLink(loop, cluster, node, parents, conflator, this::updateReadiness));
        }
        updateReadiness();
    }

    @Override
    public Role getRole() {
        return Role.UP;
    }

    @Override
    public void collectMetrics(MetricSink sink) {
        conflator.collectMetrics(sink);
        server.collectMetrics(sink);
        moldChannels.forEach(channel -> channel.collectMetrics(sink));
        for (ParentLink link : links) {
            Endpoint parent = link.findParent();
            if (parent != null) {
                sink.addGauge(
                        "feed_parent_ready",
                        "1 if a connected parent is responsive and has all of its upstream.",
                        link.isReady() ? 1 : 0,
                        "parent",
                        parent.toString());
            }
        }
    }

    @Override
    public boolean isReady() {
        return !drain.hasStarted() && hasUpstream();
    }

    @Override
    public void onConfigChange(ClusterConfig config) {
        readinessMonitor.setCluster(config);
        moldChannels.forEach(channel -> channel.setCluster(config));
        fresherSiblingMonitor.setCluster(config);
        conflator.setListings(config.listings());
        server.setAccounts(config.getAccounts(AccessProtocol.FEED));
        webSocketServer.setAccounts(config.getAccounts(AccessProtocol.FEED));
        List<List<Endpoint>> parentGroups = new FeedTopology(config).getParentGroups(node);
        for (int index = 0; index < links.size(); index++) {
            links.get(index).setParents(parentGroups.get(index));
        }
        childNames = new FeedTopology(config).getChildNames(node);
        updateReadiness();
    }

    @Override
    public void startDrain() {
        server.startDrain(drain);
        webSocketServer.startDrain(drain);
    }

    @Override
    public void onDayEnd() {
        webSocketServer.endDay();
    }

    @Override
    public boolean hasFinishedDay() {
        return moldChannels.stream().noneMatch(MoldChannel::isSendingSession);
    }

    @Override
    public boolean isDrained() {
        return drain.hasFinished();
    }

    private boolean hasUpstream() {
        return links.stream().allMatch(ParentLink::isReady);
    }

    /** The order of the calls ensures that no sibling is ever told of a partition that comes from a sibling. */
    private void updateReadiness() {
        boolean usesSibling = links.stream().anyMatch(ParentLink::usesSibling);
        if (usesSibling) {
            PartitionSet partitions = PartitionSet.of(IntStream.range(0, partitionCount)
                    .filter(partition ->
                            lacksPartition(partition) || links.get(partition).usesSibling()));
            server.setDirectReadiness(new Readiness(partitions, partitions), childNames);
        }
        readinessMonitor.setMissingPartitions(
                PartitionSet.of(IntStream.range(0, partitionCount).filter(this::lacksPartition)));
        if (!usesSibling) {
            server.setDirectReadiness(null, childNames);
        }
    }

    @Override
    public boolean lacksPartition(int partition) {
        return links.get(node.tier() == 1 ? partition : 0)
                .getMissingPartitions()
                .contains(partition);
    }

    private void onReadiness(Readiness readiness) {
        server.setReadiness(readiness);
        webSocketServer.setReadiness(readiness);
        if (node.tier() == 1 && readiness.dependsOnSubscriptions() && !siblingAttemptTimer.isScheduled()) {
            trySibling(readiness.siblingMissingPartitions());
        }
    }

    /** Each of two relays lacks a partition that the other has, so no move would give a subscriber all of its books. */
    private void trySibling(PartitionSet siblingMissingPartitions) {
        Endpoint sibling = readinessMonitor.findSibling();
        if (sibling != null) {
            siblingAttemptTimer.schedule(SIBLING_ATTEMPT_INTERVAL_NS);
            IntStream.range(0, partitionCount)
                    .filter(partition -> !siblingMissingPartitions.contains(partition))
                    .forEach(partition -> links.get(partition).trySibling(sibling, partition));
        }
    }

    private final class Upstream implements BookSource {
        @Override
        public void onRequestedDepthChange(int topicIndex) {
            for (ParentLink link : links) {
                link.updateSubscription(topicIndex);
            }
        }

        @Override
        public long refreshConfirmedNs(long nowNs) {
            return refreshLinks(nowNs, true);
        }

        @Override
        public long refreshDirectConfirmedNs(long nowNs) {
            return refreshLinks(nowNs, false);
        }

        private long refreshLinks(long nowNs, boolean includesSiblings) {
            long confirmedNs = nowNs;
            for (int index = 0; index < links.size(); index++) {
                ParentLink link = links.get(index);
                if (includesSiblings || !link.usesSibling()) {
                    confirmedNs = Math.min(confirmedNs, link.refreshConfirmedNs(nowNs));
                }
            }
            return confirmedNs;
        }

        @Override
        public long getLagNs(long nowNs) {
            long lagNs = 0;
            for (int index = 0; index < links.size(); index++) {
                lagNs = Math.max(lagNs, links.get(index).getLagNs(nowNs));
            }
            return lagNs;
        }
    }
}
