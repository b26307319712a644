package com.wakefield.wex.simulator.site;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.AdminServer;
import com.wakefield.wex.admin.ConfigAcceptor;
import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.admin.ConfigPoller;
import com.wakefield.wex.admin.ConfigService;
import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.NodeCheck;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.admin.Replies;
import com.wakefield.wex.admin.SiteMonitor;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.marketdata.PublisherNode;
import com.wakefield.wex.marketdata.RelayNode;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.StartConditions;
import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import com.wakefield.wex.server.site.PassiveNodes;
import com.wakefield.wex.server.site.SiteData;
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
 * thread. A child process runs the node, and is replaced when the site's role or day changes.
 */
final class SiteNode extends SupervisedProcess implements SiteMonitor.ConfigHolder {
    private static final long DRAIN_TIMEOUT_NS = SECONDS.toNanos(5);

    private final SimulatedSite site;
    private final NodeConfig config;
    private final MemoryProposalStore proposalStore = new MemoryProposalStore();

    /** Stands for the published copy on the host's disk. */
    private ConfigVersion version;

    private ConfigAcceptor acceptor;
    private List<String> listenErrors = List.of();
    private long startDelayNs;
    private @Nullable Child child;

    SiteNode(SimulatedSite site, NodeConfig config, ConfigFiles files) {
        super(site.getSimulation().getHost(config.host()));
        this.site = site;
        this.config = config;
        this.version = site.parseVersion(files);
        this.acceptor = new ConfigAcceptor(files, proposalStore);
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

    /** Delays each start in a new role, as a long scan of the journal does. */
    void setStartDelayNs(long delayNs) {
        startDelayNs = delayNs;
    }

    void setListenErrors(List<String> errors) {
        listenErrors = errors;
    }

    /** Returns whether the node has accepted the commit of a promotion, and has not stored it. */
    boolean hasAcceptedActivation() {
        return proposalStore
                .readProposal()
                .flatMap(SiteFile::find)
                .filter(siteFile -> siteFile.role() == SiteFile.Role.ACTIVE
                        && siteFile.generation() > version.site().orElseThrow().generation())
                .isPresent();
    }

    /** Returns whether the node runs in {@code role}. It may have stored another one already. */
    boolean runsAs(SiteFile.Role role) {
        return child != null && child.node != null && child.role == role;
    }

    boolean isReadyAs(SiteFile.Role role) {
        return runsAs(role) && child.isCurrent() && requireNonNull(child.node).isReady();
    }

    @Override
    public ConfigVersion getVersion() {
        return version;
    }

    @Override
    public void installFiles(ConfigFiles files, String source) {
        if (files.toOrdinal().follows(version.files().toOrdinal())) {
            version = site.parseVersion(SiteFile.preserveFence(version.files(), files));
            acceptor.onFilesStored(version.files());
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
        registry.register(ConfigOperations.STORE, (operator, files) -> {
            installFiles(files, operator);
            ConfigService.requireInForce(version.files(), files);
            return new Empty();
        });
        registry.register(NodeCheck.QUERY, (operator, files) -> new NodeCheck(true, listenErrors));
        acceptor = new ConfigAcceptor(version.files(), proposalStore);
        acceptor.registerOperations(registry);
        SiteMonitor monitor = new SiteMonitor(loop, registry, this, config, SimulatedSite.CREDENTIALS);
        registry.register(
                ConfigOperations.POLL,
                (operator, known) -> new ConfigOperations.LeasedFiles(
                        readFiles(known),
                        0,
                        version.site().isPresent() && !monitor.getFirstPoll().isDone()));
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

    /** Stands for a file on the host's disk. */
    private static final class MemoryProposalStore implements ConfigAcceptor.ProposalStore {
        private Optional<ConfigFiles> proposal = Optional.empty();

        @Override
        public Optional<ConfigFiles> readProposal() {
            return proposal;
        }

        @Override
        public void writeProposal(ConfigFiles files) {
            proposal = Optional.of(files);
        }

        @Override
        public void deleteProposal() {
            proposal = Optional.empty();
        }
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
        public boolean pollsOtherSite() {
            return config.kind() == NodeKind.REPLICA;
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
        private final ClusterDay day = version.config().day();
        private final Executor executor = process::execute;
        private @Nullable ManagedNode node;
        private boolean hasEnded;

        Child(AdminServer server, SiteMonitor monitor) {
            Runnable start = () -> process.execute(() -> startNode(server.createRegistry(executor), monitor));
            if (startDelayNs == 0) {
                start.run();
            } else {
                site.getSimulation().schedule(startDelayNs, start);
            }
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

        boolean isCurrent() {
            return version.getSiteRole() == role && version.config().day().equals(day);
        }

        void applyVersion() {
            process.execute(() -> {
                if (node != null && !hasEnded && !isCurrent()) {
                    hasEnded = true;
                    node.onDayEnd();
                    site.getSimulation().schedule(DRAIN_TIMEOUT_NS, process::crash);
                }
            });
        }

        private void startNode(OperationRegistry registry, SiteMonitor monitor) {
            if (!isCurrent()) {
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
            SiteData.prepareFiles(
                    directory,
                    SiteNode.this::getRecordDisk,
                    version,
                    config,
                    loop.getClock().getWallClockNs());
            loop.setNodeIdentity(cluster.getNodeIdentity(config));
            if (role != SiteFile.Role.ACTIVE) {
                return PassiveNodes.createNode(
                        loop, getDisk(), SiteNode.this::getRecordDisk, () -> version, config, sizes);
            }
            version.site()
                    .filter(siteFile -> config.kind() == NodeKind.REPLICA)
                    .ifPresent(siteFile -> site.getActiveGenerations().add(siteFile.generation()));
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
