package com.wakefield.wex.admin;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one node's configuration current, and answers the {@link ConfigOperations}. It runs on the loop of the
 * {@link AdminServer}, and blocks that loop while it writes files.
 */
public final class ConfigService implements SiteMonitor.ConfigHolder {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigService.class);

    /** What nodes log in as. It is not a valid name of an operator. */
    private static final String NODE_USERNAME = "@node";

    private final AdminServer server;
    private final OperationRegistry registry;
    private final ConfigStore store;
    private final Credentials nodeCredentials;
    private final Function<ConfigVersion, CompletableFuture<?>> applier;
    private final LongConsumer leaseListener;
    private final ConfigAcceptor acceptor;
    private final ConfigPoller poller;
    private ConfigVersion version;
    private long leaseEndNs;
    private boolean areEditableFilesCurrent;
    private boolean hasPolledOtherSite;
    private volatile NodeConfig runningNode;

    /** Completes when the node has applied {@link #version}. Null until a quorum has confirmed the first. */
    private @Nullable CompletableFuture<?> application;

    /**
     * {@code applier} gets the first version that a quorum has confirmed as current, and then each newer one. Its
     * future completes once the version is in effect. {@code leaseListener} gets each new end of the credential lease,
     * after the version that it confirms.
     */
    public ConfigService(
            EventLoop loop,
            AdminServer server,
            ConfigStore store,
            ConfigVersion storedVersion,
            NodeConfig node,
            Function<ConfigVersion, CompletableFuture<?>> applier,
            LongConsumer leaseListener) {
        this.server = server;
        this.registry = server.createRegistry(Runnable::run);
        this.store = store;
        this.applier = applier;
        this.leaseListener = leaseListener;
        this.leaseEndNs = loop.getClock().getMonotonicNs();
        this.version = storedVersion;
        this.runningNode = node;
        this.acceptor = new ConfigAcceptor(storedVersion.files(), new ProposalFile(storedVersion.directory(), node));
        this.nodeCredentials = createNodeCredentials(version.directory());
        updateLogins();
        registry.register(ConfigOperations.READ, this::readFiles);
        registry.register(
                ConfigOperations.POLL,
                (username, known) -> new ConfigOperations.LeasedFiles(
                        readFiles(username, known),
                        Math.max(0, leaseEndNs - loop.getClock().getMonotonicNs()),
                        version.site().isPresent() && !hasPolledOtherSite));
        registry.register(NodeCheck.QUERY, (username, files) -> {
            requireCurrentLogins(username);
            return NodeCheck.checkFiles(files, version, runningNode);
        });
        // Replicas poll the next partition, so that a change which one partition has missed still reaches it.
        int partition = node.kind() == NodeKind.REPLICA
                ? node.partition() + 1
                : loop.getRandom().nextInt(version.config().getPartitionCount());
        this.poller = new ConfigPoller(loop, nodeCredentials, partition, new PollListener());
    }

    /** Returns what the nodes of {@code directory} log in with at each other's admin ports. */
    public static Credentials createNodeCredentials(ClusterDirectory directory) {
        return new Credentials(NODE_USERNAME, directory.readSecret());
    }

    /** Refuses to confirm {@code files} after a fence, since its promotion may have read the last configuration. */
    public static void requireInForce(ConfigFiles storedFiles, ConfigFiles files) {
        if (SiteFile.isUndoneBy(storedFiles, files)) {
            throw new OperationException("a promotion has overtaken the change; repeat it at the active site");
        }
    }

    @Override
    public ConfigVersion getVersion() {
        return version;
    }

    /** Call this before the node opens the ports of {@code node}. Thread-safe. */
    public void setRunningNode(NodeConfig node) {
        runningNode = node;
    }

    public NodeConfig getRunningNode() {
        return runningNode;
    }

    /** Call this after {@link SiteMonitor#getFirstPoll}. */
    public void onOtherSitePolled() {
        hasPolledOtherSite = true;
    }

    /** Runs {@code callback} once the applier has been given every change that was complete before this call. */
    public void refreshConfig(Runnable callback) {
        poller.requestPoll(callback);
    }

    private void requireCurrentLogins(String username) {
        if (application == null && !username.equals(NODE_USERNAME)) {
            // The operator may have been revoked while this node was down.
            throw new OperationException("the node is starting, and waits for two replicas of any partition");
        }
    }

    private ConfigFiles readFiles(String username, ConfigOrdinal known) {
        requireCurrentLogins(username);
        return version.files().toOrdinal().follows(known)
                ? version.files()
                : new ConfigFiles(version.getRevision(), Map.of());
    }

    private CompletableFuture<Empty> storeFiles(String operator, ConfigFiles files) {
        if (files.toOrdinal().follows(version.files().toOrdinal())) {
            installFiles(files, "operator " + operator);
        }
        requireInForce(version.files(), files);
        return requireNonNull(application).thenApply(applied -> new Empty());
    }

    /** Finishes what a process of this host that died or was suspended has left undone. */
    private void updateEditableFiles() {
        try {
            areEditableFilesCurrent = store.tryUpdateEditableFiles(Duration.ZERO);
        } catch (InputException | UncheckedIOException e) {
            LOG.warn("cannot check the editable files: {}", e.getMessage());
        }
    }

    private void startServing() {
        if (!store.hasPublishedCopy()) {
            store.storeFiles(version.files());
        }
        store.listEditedFiles(version.files())
                .forEach(file -> LOG.warn("{} has unpublished edits; run 'wex admin publish-config'", file));
        application = applier.apply(version);
        acceptor.registerOperations(registry);
        registry.register(ConfigOperations.FIND_EDITS, (operator, files) -> findEdits(files));
        registry.registerAsync(ConfigOperations.STORE, this::storeFiles);
    }

    private ConfigOperations.FileNames findEdits(ConfigFiles files) {
        try {
            return new ConfigOperations.FileNames(store.listNamesNotInHistory(files));
        } catch (UncheckedIOException e) {
            throw new OperationException("cannot read the replaced files: " + e.getMessage(), e);
        }
    }

    @Override
    public void installFiles(ConfigFiles files, String source) {
        ConfigFiles oldFiles = version.files();
        try {
            version = store.installFiles(SiteFile.preserveFence(oldFiles, files));
        } catch (InputException | UncheckedIOException e) {
            throw new OperationException("cannot store configuration " + files + ": " + e.getMessage(), e);
        }
        LOG.info(
                "configuration {} from {} changes {}",
                version.files(),
                source,
                version.files().listDifferences(oldFiles));
        acceptor.onFilesStored(version.files());
        areEditableFilesCurrent = false;
        updateLogins();
        if (application != null) {
            application = applier.apply(version);
        }
    }

    private void updateLogins() {
        server.setLogins(Stream.concat(version.operators().stream(), Stream.of(nodeCredentials))
                .toList());
    }

    private final class PollListener implements ConfigPoller.Listener {
        @Override
        public ConfigVersion getVersion() {
            return version;
        }

        @Override
        public boolean pollsOtherSite() {
            return runningNode.kind() == NodeKind.REPLICA;
        }

        @Override
        public void onNewerFiles(ConfigFiles files) {
            try {
                installFiles(files, "a replica");
            } catch (OperationException e) {
                // A node must not start on outdated files, but a running one keeps trading and tries again.
                if (application == null) {
                    throw e;
                }
                LOG.error("{}", e.getMessage());
            }
        }

        @Override
        public void onLease(long endNs) {
            if (endNs > leaseEndNs) {
                leaseEndNs = endNs;
                leaseListener.accept(endNs);
            }
        }

        @Override
        public void onQuorum() {
            if (application == null) {
                startServing();
            }
            if (!areEditableFilesCurrent) {
                updateEditableFiles();
            }
        }
    }
}
