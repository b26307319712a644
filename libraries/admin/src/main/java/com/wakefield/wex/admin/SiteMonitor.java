package com.wakefield.wex.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.site.SiteConfigs;
import com.wakefield.wex.admin.site.SiteTokens;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the other site's configuration, on the loop of the {@link ConfigService}. That is how a standby gets each
 * change and each new day, and how a replaced site learns of its successor. Replicas poll, and pass the result on.
 */
public final class SiteMonitor {
    /** Returns the state of this node's site. */
    public static final Operation<Empty, SiteState> QUERY = new Operation<>("query-site", Empty.class, SiteState.class);

    /**
     * Stores the role {@code fenced}, unless the site has a later generation than the request. The node then stops, and
     * the others of its site learn that from it.
     */
    public static final Operation<Generation, SiteState> FENCE =
            new Operation<>("fence-site", Generation.class, SiteState.class);

    /** Like {@link #FENCE}, unless the site is passive, or has been promoted since that successor was. */
    private static final Operation<Successor, Empty> FENCE_IF_REPLACED =
            new Operation<>("fence-replaced-site", Successor.class, Empty.class);

    private static final Logger LOG = LoggerFactory.getLogger(SiteMonitor.class);

    /** Also the longest that a replica's start waits for a site that does not answer. */
    private static final long POLL_INTERVAL_NS = SECONDS.toNanos(1);

    private static final long REACHABILITY_TIMEOUT_NS = SECONDS.toNanos(5);
    private static final int UNKNOWN_COUNT = -1;

    private final EventLoop loop;
    private final ConfigHolder configHolder;
    private final NodeConfig node;
    private final Credentials credentials;
    private final Map<Endpoint, AdminConnection> connections = new HashMap<>();
    private final Set<Endpoint> awaitedEndpoints = new HashSet<>();
    private final Map<Endpoint, Long> replyTimesNs = new HashMap<>();
    private final CompletableFuture<Boolean> firstPoll = new CompletableFuture<>();
    private final Timer fenceTimer;
    private ConfigOrdinal knownOrdinal = ConfigOrdinal.NONE;

    /** This site's ordinal when it last compared its files with those of {@link #knownOrdinal}. */
    private ConfigOrdinal comparedOrdinal = ConfigOrdinal.NONE;

    private Successor knownSuccessor = new Successor(0);
    private volatile int reachableReplicaCount = UNKNOWN_COUNT;

    /** A node's configuration. */
    public interface ConfigHolder {
        ConfigVersion getVersion();

        /** Stores and applies {@code files}, or throws an {@link OperationException}. {@code source} is for the log. */
        void installFiles(ConfigFiles files, String source);
    }

    /** A site of which a member has shown a token. */
    public record Successor(long generation) {}

    /** The generation that a promotion ends. */
    public record Generation(long generation) {}

    /** The reply to {@link #QUERY} and {@link #FENCE}. */
    public record SiteState(long generation, SiteFile.Role role, ConfigOrdinal ordinal) {}

    public SiteMonitor(
            EventLoop loop,
            OperationRegistry registry,
            ConfigHolder configHolder,
            NodeConfig node,
            Credentials credentials) {
        this.loop = loop;
        this.configHolder = configHolder;
        this.node = node;
        this.credentials = credentials;
        this.fenceTimer = loop.createTimer(this::sendFenceRequests);
        registry.register(QUERY, (operator, request) -> getState());
        registry.register(FENCE, (operator, request) -> {
            if (getState().generation() <= request.generation()) {
                storeFence("operator " + operator);
            }
            return getState();
        });
        registry.register(FENCE_IF_REPLACED, (operator, successor) -> {
            if (isReplacedBy(successor)) {
                storeFence("a member's token of generation " + successor.generation());
            }
            return new Empty();
        });
    }

    /** Returns the tokens of a node on any thread, on which {@code versionSupplier} returns its configuration. */
    public SiteTokens createTokens(Supplier<ConfigVersion> versionSupplier) {
        return new SiteTokens(
                credentials.password(),
                () -> versionSupplier.get().site(),
                generation -> loop.execute(() -> onSuccessor(generation)));
    }

    /** Completes once the other site has answered, or has had its chance to. Until then the node must not serve. */
    public CompletableFuture<?> getFirstPoll() {
        return firstPoll;
    }

    /** Call this once the node has its own site's current configuration. */
    public void startPolling() {
        if (node.kind() != NodeKind.REPLICA) {
            firstPoll.complete(true);
            return;
        }
        sendRequests();
        loop.createTimer(() -> {
                    firstPoll.complete(true);
                    sendRequests();
                    reachableReplicaCount = configHolder
                            .getVersion()
                            .site()
                            .map(this::countReachableReplicas)
                            .orElse(UNKNOWN_COUNT);
                })
                .scheduleRepeating(POLL_INTERVAL_NS);
    }

    /** Call this on any thread. Only the replicas of an exchange with two sites have a metric. */
    public void collectMetrics(MetricSink sink) {
        int replicaCount = reachableReplicaCount;
        if (replicaCount != UNKNOWN_COUNT) {
            sink.addGauge(
                    "other_site_reachable_replicas",
                    "The partition's replicas at the other site that have answered within 5 s.",
                    replicaCount);
        }
    }

    private int countReachableReplicas(SiteFile site) {
        replyTimesNs.values().removeIf(timeNs -> loop.getNowNs() - timeNs > REACHABILITY_TIMEOUT_NS);
        return (int) site.otherNodes().stream()
                .filter(other -> other.kind() == NodeKind.REPLICA && other.partition() == node.partition())
                .filter(replica -> replyTimesNs.containsKey(replica.getEndpoint(Service.ADMIN)))
                .count();
    }

    private SiteState getState() {
        ConfigVersion version = configHolder.getVersion();
        SiteFile site = version.site().orElseThrow(() -> new OperationException("this cluster has no second site"));
        return new SiteState(site.generation(), site.role(), version.files().toOrdinal());
    }

    private void storeFence(String source) {
        SiteConfigs.deriveFencedFiles(configHolder.getVersion())
                .ifPresent(files -> configHolder.installFiles(files, source));
    }

    private boolean isReplacedBy(Successor successor) {
        return configHolder
                .getVersion()
                .site()
                .filter(site -> site.role() == SiteFile.Role.ACTIVE && site.generation() < successor.generation())
                .isPresent();
    }

    private void onSuccessor(long generation) {
        if (generation > knownSuccessor.generation()) {
            LOG.warn("a member has a token of generation {}, which has replaced this site; fencing it", generation);
            knownSuccessor = new Successor(generation);
            sendFenceRequests();
        }
    }

    /** Repeats the requests until this node has learned of the fence, as it does of any change. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void sendFenceRequests() {
        if (isReplacedBy(knownSuccessor)) {
            for (NodeConfig replica : configHolder.getVersion().config().getNodes(NodeKind.REPLICA)) {
                getConnection(replica.getEndpoint(Service.ADMIN)).sendRequest(FENCE_IF_REPLACED, knownSuccessor);
            }
            fenceTimer.schedule(POLL_INTERVAL_NS);
        }
    }

    private AdminConnection getConnection(Endpoint endpoint) {
        connections.values().removeIf(AdminConnection::isClosed);
        return connections.computeIfAbsent(endpoint, unused -> new AdminConnection(loop, endpoint, credentials));
    }

    private void sendRequests() {
        if (!configHolder.getVersion().files().toOrdinal().equals(comparedOrdinal)) {
            knownOrdinal = ConfigOrdinal.NONE;
        }
        List<NodeConfig> otherNodes =
                configHolder.getVersion().site().map(SiteFile::otherNodes).orElse(List.of());
        for (NodeConfig replica : otherNodes) {
            // Partition 0 exists on every day.
            boolean isPolled = replica.kind() == NodeKind.REPLICA
                    && (replica.partition() == 0 || replica.partition() == node.partition());
            if (isPolled && awaitedEndpoints.add(replica.getEndpoint(Service.ADMIN))) {
                sendRequest(replica.getEndpoint(Service.ADMIN));
            }
        }
        if (awaitedEndpoints.isEmpty()) {
            firstPoll.complete(true);
        }
    }

    private void sendRequest(Endpoint endpoint) {
        CompletableFuture<ConfigFiles> reply = getConnection(endpoint).sendRequest(ConfigOperations.READ, knownOrdinal);
        Replies.runWhenDone(reply, loop::execute, () -> {
            awaitedEndpoints.remove(endpoint);
            if (!reply.isCompletedExceptionally()) {
                replyTimesNs.put(endpoint, loop.getNowNs());
            }
            if (!reply.isCompletedExceptionally() && reply.join().toOrdinal().follows(knownOrdinal)) {
                onNewerFiles(reply.join());
            }
            if (awaitedEndpoints.isEmpty()) {
                firstPoll.complete(true);
            }
        });
    }

    private void onNewerFiles(ConfigFiles otherFiles) {
        try {
            SiteConfigs.deriveNextFiles(configHolder.getVersion(), otherFiles)
                    .ifPresent(files -> configHolder.installFiles(files, "the other site"));
            knownOrdinal = otherFiles.toOrdinal();
            comparedOrdinal = configHolder.getVersion().files().toOrdinal();
        } catch (InputException | OperationException e) {
            LOG.error("cannot follow the other site's configuration: {}", e.getMessage());
        }
    }
}
