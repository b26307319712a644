package com.wakefield.wex.simulator.site;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.admin.AdminServer;
import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.admin.ConfigPoller;
import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.admin.Replies;
import com.wakefield.wex.admin.SiteMonitor;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.marketdata.PublisherNode;
import com.wakefield.wex.marketdata.RelayNode;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.StartConditions;
import com.wakefield.wex.replication.consensus.StandbyReplica;
import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import com.wakefield.wex.server.site.PassiveNodes;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.SupervisedProcess;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.node.RebuildRequiredException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A node of a {@link SimulatedSite}, run as {@code NodeServer} does. The supervised process stands for the admin
 * thread. A child process runs the node, and is replaced when the site's role changes.
 */
final class SiteNode extends SupervisedProcess implements SiteMonitor.ConfigHolder {
    private final SimulatedSite site;
    private final NodeConfig config;

    /** Stands for the published copy on the host's disk. */
    private ConfigVersion version;

    private @Nullable Child child;

    SiteNode(SimulatedSite site, NodeConfig config, ConfigFiles files) {
        super(site.getSimulation().getHost(config.host()));
        this.site = site;
        this.config = config;
        this.version = site.parseVersion(files);
    }

    NodeConfig getConfig() {
        return config;
    }

    SimulatedDisk getDisk() {
        return getHost().getDisk("data");
    }

    SimulatedDisk getRecordDisk() {
        return getHost().getDisk("records");
    }

    /** Returns whether the node runs in {@code role}. It may have stored another one already. */
    boolean runsAs(SiteFile.Role role) {
        return child != null && child.node != null && child.role == role;
    }

    boolean isReadyAs(SiteFile.Role role) {
        return runsAs(role)
                && version.getSiteRole() == role
                && requireNonNull(child.node).isReady();
    }

    @Override
    public ConfigVersion getVersion() {
        return version;
    }

    @Override
    public void installFiles(ConfigFiles files, String source) {
        if (files.toOrdinal().follows(version.files().toOrdinal())) {
            version = site.parseVersion(files);
            RunLog.trace(getName(), version.getSiteRole() + " from " + source);
            Optional.ofNullable(child).ifPresent(Child::applyVersion);
        }
    }

    @Override
    public void onStart(SimulatedProcess process) {
        EventLoop loop = process.getLoop();
        AdminServer server = new AdminServer(loop, config.getEndpoint(Service.ADMIN));
        server.setLogins(List.of(SimulatedSite.CREDENTIALS));
        OperationRegistry registry = server.createRegistry(Runnable::run);
        registry.register(ConfigOperations.READ, (operator, known) -> readFiles(known));
        registry.register(
                ConfigOperations.POLL, (operator, known) -> new ConfigOperations.LeasedFiles(readFiles(known), 0));
        registry.register(ConfigOperations.STORE, (operator, files) -> {
            installFiles(files, operator);
            return new Empty();
        });
        SiteMonitor monitor = new SiteMonitor(loop, registry, this, config, SimulatedSite.CREDENTIALS);
        Replies.runWhenDone(monitor.getFirstPoll(), loop::execute, () -> child = new Child(server, monitor));
        new ConfigPoller(loop, SimulatedSite.CREDENTIALS, config.partition() + 1, new PollListener(monitor));
        process.addExitHook(() -> {
            Child ended = child;
            child = null;
            if (ended != null) {
                ended.process.crash();
            }
        });
    }

    private ConfigFiles readFiles(ConfigOrdinal known) {
        return version.files().toOrdinal().follows(known)
                ? version.files()
                : new ConfigFiles(version.getRevision(), Map.of());
    }

    private final class PollListener implements ConfigPoller.Listener {
        private final SiteMonitor monitor;
        private boolean hasHadQuorum;

        PollListener(SiteMonitor monitor) {
            this.monitor = monitor;
        }

        @Override
        public ConfigVersion getVersion() {
            return version;
        }

        @Override
        public void onNewerFiles(ConfigFiles files) {
            installFiles(files, "a replica");
        }

        @Override
        public void onLease(long endNs) {}

        @Override
        public void onQuorum() {
            if (!hasHadQuorum) {
                hasHadQuorum = true;
                monitor.startPolling();
            }
        }
    }

    /** The node in one role. */
    private final class Child {
        private final SimulatedProcess process = getHost().startProcess();
        private final SiteFile.Role role = version.getSiteRole();
        private final Executor executor = process::execute;
        private @Nullable ManagedNode node;
        private boolean hasEnded;

        Child(AdminServer server, SiteMonitor monitor) {
            process.execute(() -> startNode(server.createRegistry(executor), monitor));
            process.setFailureHandler(failure -> {
                if (!(failure instanceof DataDeletedException || failure instanceof RebuildRequiredException)) {
                    throw new AssertionError(getName() + " failed: " + failure, failure);
                }
            });
            process.setIterationListener(() -> {
                if (hasEnded && requireNonNull(node).hasFinishedDay()) {
                    site.getSimulation().schedule(0, process::crash);
                }
            });
            process.addExitHook(() -> {
                server.removeHandlers(executor);
                Optional.ofNullable(node).ifPresent(ManagedNode::close);
                node = null;
                if (child == this) {
                    getProcess().execute(() -> child = new Child(server, monitor));
                }
            });
        }

        void applyVersion() {
            process.execute(() -> {
                if (!hasEnded && version.getSiteRole() != role) {
                    hasEnded = true;
                    requireNonNull(node).onDayEnd();
                }
            });
        }

        private void startNode(OperationRegistry registry, SiteMonitor monitor) {
            if (version.getSiteRole() != role) {
                process.crash();
                return;
            }
            ManagedNode started = createNode(process.getLoop());
            node = started;
            started.setSiteTokens(monitor.createTokens(() -> version));
            started.registerOperations(registry);
            registry.register(
                    MaintenanceOperations.STATE,
                    (operator, request) -> new NodeState(
                            0, false, started.getRole(), started.canReplacePeer(), List.of(), false, false, false));
        }

        private ManagedNode createNode(EventLoop loop) {
            ClusterConfig cluster = version.config();
            LogSizes sizes = site.getLogSizes();
            DataDirectory directory =
                    new DataDirectory(getDisk(), getHost().getDisk("data-root"), config.name(), sizes);
            if (config.kind() == NodeKind.REPLICA) {
                directory.prepareForReplica(DataIdentity.forNode(cluster, config), ReplicaNode::findJournalOrigin);
            } else {
                directory.prepareForDerivedData(DataIdentity.forNode(cluster, config));
            }
            if (role == SiteFile.Role.STANDBY) {
                StandbyReplica.moveVoidData(directory);
            }
            loop.setNodeIdentity(cluster.getNodeIdentity(config));
            if (role != SiteFile.Role.ACTIVE) {
                return PassiveNodes.createNode(
                        loop, getDisk(), SiteNode.this::getRecordDisk, () -> version, config, sizes);
            }
            return switch (config.kind()) {
                case REPLICA ->
                    new ReplicaNode(
                            loop,
                            getDisk(),
                            new StartConditions(getRecordDisk(), Optional.empty()),
                            cluster,
                            config,
                            sizes,
                            null);
                case GATEWAY -> new GatewayNode(loop, cluster, config);
                case PUBLISHER -> new PublisherNode(loop, getDisk(), cluster, config);
                case RELAY -> new RelayNode(loop, cluster, config);
                case FIX_GATEWAY -> throw new IllegalArgumentException("the tests of wex-fix simulate FIX gateways");
            };
        }
    }
}
