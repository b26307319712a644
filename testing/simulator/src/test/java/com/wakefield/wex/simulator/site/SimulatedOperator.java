package com.wakefield.wex.simulator.site;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.admin.AdminConnection;
import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.cli.admin.client.ConfigBallot;
import com.wakefield.wex.cli.admin.client.NodeCaller;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.cli.site.OperatorClient;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.server.site.FencedNode;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;

/** One run of an operator's command at a site. It blocks by running the simulation. */
final class SimulatedOperator implements OperatorClient, NodeCaller, Clock, AutoCloseable {
    static final String HOST = "operator";
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Simulation simulation;
    private final SimulatedSite site;
    private final SimulatedProcess process;
    private final IntConsumer stepListener;
    private String lastOperationName = "";
    private Record lastRequest = new Empty();
    private List<NodeConfig> lastNodes = List.of();
    private int stepCount;
    private long preparedGeneration;

    /** {@code stepListener} gets the number of each step before its requests. A repeated poll is no step. */
    SimulatedOperator(SimulatedSite site, IntConsumer stepListener) {
        this.simulation = site.getSimulation();
        this.site = site;
        this.process = simulation.startProcess(HOST);
        this.stepListener = stepListener;
    }

    /** Returns the generation that this command's promotion would begin, or 0 before it has prepared its fork. */
    long getPreparedGeneration() {
        return preparedGeneration;
    }

    @Override
    public Clock getClock() {
        return this;
    }

    @Override
    public long getMonotonicNs() {
        return simulation.getNowNs();
    }

    @Override
    public long getWallClockNs() {
        return process.getLoop().getClock().getWallClockNs();
    }

    @Override
    public void sleepUntil(long deadlineNs) {
        simulation.runFor(Duration.ofNanos(deadlineNs - simulation.getNowNs()));
    }

    @Override
    public ConfigVersion readVersion() {
        return site.parseVersion(readNewestFiles());
    }

    @Override
    public <Q extends Record, R extends Record> NodeReplies<R> callNodes(
            List<NodeConfig> nodes, Operation<Q, R> operation, Q request, Duration timeout) {
        boolean isRepeatedPoll = operation.name().equals(lastOperationName)
                && request.equals(lastRequest)
                && lastNodes.containsAll(nodes);
        if (!isRepeatedPoll) {
            lastRequest = request;
            lastNodes = nodes;
            lastOperationName = operation.name();
            RunLog.trace(HOST, "step " + ++stepCount + ": " + operation.name());
            stepListener.accept(stepCount);
        }
        if (request instanceof FencedNode.Preparation preparation) {
            preparedGeneration = preparation.generation();
        }
        List<AdminConnection> connections = new ArrayList<>();
        Map<NodeConfig, CompletableFuture<R>> futures = new LinkedHashMap<>();
        process.execute(() -> nodes.forEach(node -> {
            AdminConnection connection =
                    new AdminConnection(process.getLoop(), node.getEndpoint(Service.ADMIN), SimulatedSite.CREDENTIALS);
            connections.add(connection);
            futures.put(node, connection.sendRequest(operation, request));
        }));
        simulation.tryRunUntil(
                () -> !process.isAlive()
                        || (futures.size() == nodes.size()
                                && futures.values().stream().allMatch(CompletableFuture::isDone)),
                timeout);
        if (!process.isAlive()) {
            throw new OperationException("the command has been killed");
        }
        process.execute(() -> connections.forEach(AdminConnection::close));
        return NodeReplies.collectReplies(futures);
    }

    @Override
    public <Q extends Record, R extends Record> NodeReplies<R> callNodes(
            List<NodeConfig> nodes, Operation<Q, R> operation, Q request) {
        return callNodes(nodes, operation, request, TIMEOUT);
    }

    /**
     * Makes one attempt of a command that changes an active site's files, and returns whether the change is complete.
     * It drops an interrupted change of the day.
     */
    boolean tryChangeConfig(UnaryOperator<ConfigFiles> editor) {
        ClusterConfig config = site.getConfig();
        long revision = Math.max(site.getVersion().getRevision() + 1, NANOSECONDS.toMillis(getWallClockNs()));
        try {
            ConfigBallot ballot = new ConfigBallot(this, config, config.getNodes(NodeKind.REPLICA), revision);
            return ballot.findLatestFiles()
                    .map(ConfigOperations.AcceptedFiles::files)
                    .flatMap(files ->
                            files.toOrdinal().dayCounter() == config.day().dayCounter()
                                    ? Optional.of(files)
                                    : ballot.readStoredFiles())
                    .filter(files -> site.parseVersion(files).getSiteRole() == SiteFile.Role.ACTIVE)
                    .flatMap(files -> ballot.tryPublish(editor.apply(files)))
                    .filter(publication -> publication.missedPartitions().isEmpty())
                    .isPresent();
        } catch (OperationException e) {
            return false;
        }
    }

    /** Does what {@code wex admin resume --market} does, or throws if a partition has no primary. */
    void resumeMarket() {
        MarketOperations.Command command = new MarketOperations.Command(
                simulation.getRandom().nextLong(),
                site.getConfig().tradingDay(),
                "resume",
                0,
                List.of(MarketCommand.forResumption("", 0)));
        for (List<NodeConfig> replicas : site.getConfig().listReplicaSets()) {
            NodeReplies<?> result = callNodes(replicas, MarketOperations.EXECUTE, command, TIMEOUT);
            if (result.replies().isEmpty()) {
                throw new OperationException(result.describeFailures());
            }
        }
    }

    @Override
    public void close() {
        process.crash();
    }

    private ConfigFiles readNewestFiles() {
        NodeReplies<ConfigFiles> result = callNodes(
                site.getConfig().getNodes(NodeKind.REPLICA), ConfigOperations.READ, ConfigOrdinal.NONE, TIMEOUT);
        requireQuorums(result);
        return Collections.max(result.replies().values(), Comparator.comparing(ConfigFiles::toOrdinal));
    }

    private void requireQuorums(NodeReplies<?> result) {
        if (site.getConfig().listReplicaSets().stream()
                .anyMatch(replicas ->
                        replicas.stream().filter(result.replies()::containsKey).count() < ConfigOperations.QUORUM)) {
            throw new OperationException(result.describeFailures());
        }
    }
}
