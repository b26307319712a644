package com.wakefield.wex.simulator.cluster;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The nodes of a simulated exchange, each on a host named after it, with a monitor for each partition. */
public final class SimulatedCluster {
    public static final int TRADING_DAY = 20270108;

    private final Simulation simulation;
    private final RunParameters parameters;
    private final List<Listing> listings;
    private final List<Account> accounts;
    private final List<ClusterNode> nodes;
    private final List<SimulatedDisk.Image> earlierDiskImages = new ArrayList<>();
    private List<PartitionMonitor> monitors;
    private ClusterDay day = new ClusterDay(1, 1, TRADING_DAY);

    public SimulatedCluster(Simulation simulation, RunParameters parameters) {
        this(simulation, parameters, UnaryOperator.identity(), UnaryOperator.identity());
    }

    public SimulatedCluster(
            Simulation simulation,
            RunParameters parameters,
            UnaryOperator<List<Listing>> listingEditor,
            UnaryOperator<Account> accountEditor) {
        int partitionCount = parameters.nodeCounts().partitions();
        this.simulation = simulation;
        this.parameters = parameters;
        this.listings = Listings.assignPartitions(
                listingEditor.apply(Listings.generate(parameters.symbolCount())), partitionCount);
        // Without FIX sessions, every stream that a drop copy reads has a trader.
        this.accounts = Accounts.generate(parameters.sessionCount(), simulation.getRandom()).stream()
                .filter(account -> account.protocol() != AccessProtocol.FIX)
                .map(accountEditor)
                .toList();
        this.nodes = NodePlanner.planNodes(parameters.nodeCounts(), List.of("unassigned"), 1).stream()
                .map(node -> new ClusterNode(this, simulation.getHost(node.name()), assignOwnHost(node, 1)))
                .toList();
        this.monitors = createMonitors();
    }

    public ClusterDay getDay() {
        return day;
    }

    /** Changes the cluster file. A running node stays on its day until {@link ClusterNode#enterCurrentDay}. */
    public void setDay(ClusterDay newDay) {
        getNodes(NodeKind.REPLICA)
                .forEach(replica -> earlierDiskImages.add(replica.getDisk().createImage()));
        day = newDay;
        monitors = createMonitors();
    }

    /** Returns the replicas' disks at the end of each earlier day, also of earlier clusters on these hosts. */
    public List<SimulatedDisk.Image> getEarlierDiskImages() {
        return earlierDiskImages;
    }

    private List<PartitionMonitor> createMonitors() {
        return IntStream.range(0, parameters.nodeCounts().partitions())
                .mapToObj(partition -> new PartitionMonitor(
                        getReplicas(partition),
                        parameters.logSizes(),
                        parameters.settings().syncBeforeAck()))
                .toList();
    }

    static NodeConfig assignOwnHost(NodeConfig node, int generation) {
        return new NodeConfig(
                node.name(), node.kind(), node.name(), node.ports(), node.partition(), node.tier(), generation);
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public RunParameters getParameters() {
        return parameters;
    }

    /** Returns the cluster file that a process starting now reads. */
    public ClusterConfig getConfig() {
        List<NodeConfig> nodeConfigs =
                nodes.stream().map(ClusterNode::getConfig).toList();
        return new ClusterConfig(TRADING_DAY, parameters.settings(), nodeConfigs, listings, accounts, "cluster-secret")
                .withDay(day)
                .withMembers(parameters.members());
    }

    public List<Listing> getListings() {
        return listings;
    }

    public List<ClusterNode> getNodes() {
        return nodes;
    }

    public List<ClusterNode> getNodes(NodeKind kind) {
        return nodes.stream().filter(node -> node.getConfig().kind() == kind).toList();
    }

    public List<ClusterNode> getNodes(NodeKind kind, int partition) {
        return getNodes(kind).stream()
                .filter(node -> node.getConfig().partition() == partition)
                .toList();
    }

    public List<ClusterNode> getReplicas(int partition) {
        return getNodes(NodeKind.REPLICA, partition);
    }

    /** Returns the endpoints at which the nodes of {@code kind} offer {@code service}, starting with a random one. */
    public List<Endpoint> drawEndpoints(NodeKind kind, Service service) {
        return Choices.rotate(simulation.getRandom(), getNodes(kind)).stream()
                .map(node -> node.getConfig().getEndpoint(service))
                .toList();
    }

    public SimulatedLink getLink(SupervisedProcess source, SupervisedProcess target) {
        return simulation.getNetwork().getLink(source.getName(), target.getName());
    }

    public List<PartitionMonitor> getMonitors() {
        return monitors;
    }

    public PartitionMonitor getMonitor(int partition) {
        return monitors.get(partition);
    }
}
