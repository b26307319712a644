package com.wakefield.wex.admin.site;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.AdminConnection;
import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.admin.ConfigService;
import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.admin.Replies;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.InputException;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the other site's configuration, on the loop of the {@link ConfigService}. That is how a standby gets each
 * change and each new day, and how a replaced site learns of its successor. Replicas poll, and pass the result on.
 */
public final class SiteMonitor {
    /** Returns the state of this node's site. */
    public static final Operation<Empty, SiteState> QUERY = new Operation<>("query-site", Empty.class, SiteState.class);

    /** Stores the role {@code fenced}. The node then stops, and the others of its site learn that from it. */
    public static final Operation<Empty, SiteState> FENCE = new Operation<>("fence-site", Empty.class, SiteState.class);

    private static final Logger LOG = LoggerFactory.getLogger(SiteMonitor.class);

    /** Also the longest that a replica's start waits for a site that does not answer. */
    private static final long POLL_INTERVAL_NS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final ConfigService configService;
    private final NodeConfig node;
    private final Credentials credentials;
    private final Map<Endpoint, AdminConnection> connections = new HashMap<>();
    private final Set<Endpoint> awaitedEndpoints = new HashSet<>();
    private final CompletableFuture<Boolean> firstPoll = new CompletableFuture<>();
    private ConfigOrdinal knownOrdinal = ConfigOrdinal.NONE;

    /** The reply to {@link #QUERY} and {@link #FENCE}. */
    public record SiteState(long generation, SiteFile.Role role, ConfigOrdinal ordinal) {}

    public SiteMonitor(EventLoop loop, OperationRegistry registry, ConfigService configService, NodeConfig node) {
        this.loop = loop;
        this.configService = configService;
        this.node = node;
        this.credentials =
                ConfigService.createNodeCredentials(configService.getVersion().directory());
        registry.register(QUERY, (operator, request) -> getState());
        registry.register(FENCE, (operator, request) -> {
            SiteConfigs.deriveFencedFiles(configService.getVersion())
                    .ifPresent(files -> configService.installFiles(files, "operator " + operator));
            return getState();
        });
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
                })
                .scheduleRepeating(POLL_INTERVAL_NS);
    }

    private SiteState getState() {
        ConfigVersion version = configService.getVersion();
        SiteFile site = version.site().orElseThrow(() -> new OperationException("this cluster has no second site"));
        return new SiteState(site.generation(), site.role(), version.files().toOrdinal());
    }

    private void sendRequests() {
        List<NodeConfig> otherNodes =
                configService.getVersion().site().map(SiteFile::otherNodes).orElse(List.of());
        connections.values().removeIf(AdminConnection::isClosed);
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
        CompletableFuture<ConfigFiles> reply = connections
                .computeIfAbsent(endpoint, unused -> new AdminConnection(loop, endpoint, credentials))
                .sendRequest(ConfigOperations.READ, knownOrdinal);
        Replies.runWhenDone(reply, loop::execute, () -> {
            awaitedEndpoints.remove(endpoint);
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
            SiteConfigs.deriveNextFiles(configService.getVersion(), otherFiles)
                    .ifPresent(files -> configService.installFiles(files, "the other site"));
            knownOrdinal = otherFiles.toOrdinal();
        } catch (InputException | OperationException e) {
            LOG.error("cannot follow the other site's configuration: {}", e.getMessage());
        }
    }
}
