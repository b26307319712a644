package com.wakefield.wex.marketdata;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Real publishers and relays behind a {@link MockPartition}, on a simulated network. */
public final class SimulatedFeed implements AutoCloseable {
    public final Simulation simulation;
    public final ClusterConfig cluster;

    /** A test may replace it while the replicas are down. */
    public MockPartition partition;

    /** Of the subscribers that start from now on. */
    public FeedTransport transport = FeedTransport.AUTO;

    private final MockPartition secondPartition = new MockPartition(List.of(TestClusters.SECOND_PARTITION_LISTING));
    private final Map<String, SimulatedProcess> processes = new LinkedHashMap<>();
    private final Map<String, ManagedNode> nodes = new LinkedHashMap<>();
    private final Map<String, MockPartition.MockReplica> replicas = new LinkedHashMap<>();

    public SimulatedFeed(long seed, Integer... relaysPerTier) {
        this(seed, new MockPartition(TestClusters.LISTINGS), relaysPerTier);
    }

    public SimulatedFeed(long seed, MockPartition partition, Integer... relaysPerTier) {
        this(seed, partition, TestClusters.createCluster(List.of(relaysPerTier)));
    }

    public SimulatedFeed(long seed, MockPartition partition, ClusterConfig cluster) {
        this.partition = partition;
        simulation = new Simulation(seed);
        this.cluster = cluster;
        cluster.nodes().forEach(node -> startNode(node.name()));
        waitUntil(() -> nodes.values().stream().allMatch(Node::isReady));
    }

    public NodeConfig getConfig(String name) {
        return cluster.nodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    public void startNode(String name) {
        NodeConfig config = getConfig(name);
        SimulatedProcess process = simulation.startProcess(name);
        processes.put(name, process);
        EventLoop loop = process.getLoop();
        switch (config.kind()) {
            case REPLICA ->
                replicas.put(
                        name,
                        (config.partition() == 0 ? partition : secondPartition)
                        .new MockReplica(
                                loop, config, name.equals("replica-0-0") ? ReplicaRole.PRIMARY : ReplicaRole.BACKUP));
            case PUBLISHER -> addNode(name, new PublisherNode(loop, getDisk(name), cluster, config));
            case RELAY -> addNode(name, new RelayNode(loop, cluster, config));
            default -> {}
        }
    }

    public void removeAllAccounts() {
        nodes.forEach((name, node) ->
                getProcess(name).execute(() -> node.onConfigChange(TestClusters.removeAccounts(cluster))));
    }

    public SimulatedProcess getProcess(String name) {
        return processes.get(name);
    }

    public SimulatedDisk getDisk(String name) {
        return simulation.getHost(name).getDisk("data");
    }

    public Node getNode(String name) {
        return nodes.get(name);
    }

    public MockPartition.MockReplica getReplica(int index) {
        return replicas.get("replica-0-" + index);
    }

    /** Starts a subscriber of all symbols, and waits for its books. */
    public VerifyingSubscriber subscribeToAll(int subscriberIndex, int depth, int intervalMs) {
        VerifyingSubscriber subscriber = startSubscriber(subscriberIndex, depth, intervalMs);
        subscriber.subscribe(Symbols.ALL);
        waitUntil(subscriber::isCurrent);
        return subscriber;
    }

    public VerifyingSubscriber startSubscriber(int subscriberIndex, int depth, int intervalMs) {
        return new VerifyingSubscriber(
                this,
                new FeedOptions(
                                new FeedTopology(cluster).getEdgeRelays(subscriberIndex),
                                TestClusters.FEED_CREDENTIALS,
                                cluster.tradingDay(),
                                new Conflation(depth, intervalMs))
                        .withTransport(transport));
    }

    /** Runs with one random order per millisecond. */
    public void tradeFor(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            partition.appendRandomOrder();
            runFor(1);
        }
    }

    public void runFor(int durationMs) {
        simulation.runFor(Duration.ofMillis(durationMs));
    }

    /** Runs until {@code condition} holds, and fails if that takes more than one simulated second. */
    public void waitUntil(BooleanSupplier condition) {
        simulation.runUntil(condition, Duration.ofSeconds(1));
    }

    @Override
    public void close() {
        processes.values().stream().filter(SimulatedProcess::isAlive).forEach(SimulatedProcess::crash);
    }

    private void addNode(String name, ManagedNode node) {
        nodes.put(name, node);
        processes.get(name).addExitHook(node::close);
    }
}
