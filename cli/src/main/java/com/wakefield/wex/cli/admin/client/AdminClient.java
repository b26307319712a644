package com.wakefield.wex.cli.admin.client;

import com.wakefield.wex.admin.AdminConnection;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Sends an operator's requests to nodes and blocks until they answer. Each request has its own connection. */
public final class AdminClient implements NodeCaller, AutoCloseable {
    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final ConfigClient configClient;
    private final Duration timeout;
    private Credentials operator;

    /** Creates a client that refuses to work unless the cluster is on the day of {@code localVersion}. */
    public AdminClient(ConfigVersion localVersion, Credentials operator, Duration timeout) {
        this(localVersion, operator, timeout, localVersion.config().day()::equals);
    }

    /** Creates a client that works on, and updates the local directory to, a day that {@code acceptsDay} accepts. */
    public AdminClient(
            ConfigVersion localVersion, Credentials operator, Duration timeout, Predicate<ClusterDay> acceptsDay) {
        this.configClient = new ConfigClient(this, localVersion, acceptsDay);
        this.operator = operator;
        this.timeout = timeout;
    }

    /** Returns the local cluster directory, brought up to date from the replicas. */
    public ClusterDirectory getDirectory() {
        return configClient.getVersion().directory();
    }

    /** Returns the cluster's current configuration. */
    public ClusterConfig getConfig() {
        return configClient.getVersion().config();
    }

    /**
     * Changes the configuration of every node. {@code editor} rewrites files in a temporary copy of the current one. It
     * runs again if another change comes first.
     */
    public Publication publishConfig(Consumer<ClusterDirectory> editor) {
        return configClient.publishChange(editor);
    }

    /**
     * Like {@link #publishConfig} for an editor that begins {@code tradingDay}, unless another command has done that.
     */
    public Publication publishNextDay(int tradingDay, Consumer<ClusterDirectory> editor) {
        return configClient.publishNextDay(tradingDay, editor);
    }

    /** Changes the configuration of every node to {@code edited}. {@code matchers} must be able to adopt it. */
    public Publication publishLocalFiles(ConfigVersion edited, MatcherStatuses matchers) {
        NodeChecks.requireUsableEdit(this, edited.files());
        // Nothing has validated the files that nodes first started on. If those contradict the journals, the journals
        // count.
        return configClient.publishLocalFiles(edited, matchers.contradictConfig(getConfig()), matchers::addChecks);
    }

    ClusterFile fenceNextDay() {
        return configClient.fenceNextDay();
    }

    public void finishInterruptedChange() {
        configClient.finishInterruptedChange();
    }

    public ConfigVersion getVersion() {
        return configClient.getVersion();
    }

    /** Like {@link #getVersion}, but asks the replicas again. */
    public ConfigVersion refreshVersion() {
        return configClient.refreshVersion();
    }

    public ConfigStore getStore() {
        return configClient.getStore();
    }

    /** Throws if the replicas' configuration is that of a standby or fenced site. */
    public void requireActiveSite() {
        configClient.requireActiveSite(getVersion().files());
    }

    public void requireNoLocalEdits() {
        configClient.requireNoLocalEdits();
    }

    /** Makes this client use the local files as they are, without asking the replicas for newer ones. */
    public void useLocalFiles() {
        configClient.useLocalFiles();
    }

    /**
     * Requires that the command, and every node that answers, is on the local directory's day. None needs to answer.
     */
    public void requireLocalDay() {
        configClient.requireLocalDay();
    }

    public Credentials getOperator() {
        return operator;
    }

    public String getOperatorName() {
        return operator.username();
    }

    public Duration getTimeout() {
        return timeout;
    }

    @Override
    public <Q extends Record, R extends Record> NodeReplies<R> callNodes(
            List<NodeConfig> nodes, Operation<Q, R> operation, Q request) {
        return callNodesUntil(nodes, operation, request, replies -> false);
    }

    /** Like {@link #callNodes(List, Operation, Record)}, with another timeout than the client's. */
    public <Q extends Record, R extends Record> NodeReplies<R> callNodes(
            List<NodeConfig> nodes, Operation<Q, R> operation, Q request, Duration callTimeout) {
        return sendRequests(nodes, operation, request, replies -> false, callTimeout);
    }

    /** Like {@link #callNodes}, but does not wait for the other nodes once the replies so far are sufficient. */
    public <Q extends Record, R extends Record> NodeReplies<R> callNodesUntil(
            List<NodeConfig> nodes, Operation<Q, R> operation, Q request, Predicate<Map<NodeConfig, R>> isSufficient) {
        return sendRequests(nodes, operation, request, isSufficient, timeout);
    }

    private <Q extends Record, R extends Record> NodeReplies<R> sendRequests(
            List<NodeConfig> nodes,
            Operation<Q, R> operation,
            Q request,
            Predicate<Map<NodeConfig, R>> isSufficient,
            Duration callTimeout) {
        List<AdminConnection> connections = new ArrayList<>();
        Map<NodeConfig, CompletableFuture<R>> futures = new LinkedHashMap<>();
        for (NodeConfig node : nodes) {
            AdminConnection connection = new AdminConnection(loop, node.getEndpoint(Service.ADMIN), operator);
            connections.add(connection);
            futures.put(node, connection.sendRequest(operation, request));
        }
        long deadlineNs = loop.getClock().getMonotonicNs() + callTimeout.toNanos();
        loop.runUntil(
                () -> loop.getNowNs() > deadlineNs
                        || futures.values().stream().allMatch(CompletableFuture::isDone)
                        || isSufficient.test(NodeReplies.collectReplies(futures).replies()),
                0);
        NodeReplies<R> result = NodeReplies.collectReplies(futures);
        connections.forEach(AdminConnection::close);
        return result;
    }

    @Override
    public void close() {
        loop.close();
    }

    /** A change may have rotated it. */
    void adoptOwnSecret(List<Credentials> operators) {
        operator = operators.stream()
                .filter(candidate -> candidate.username().equals(operator.username()))
                .findFirst()
                .orElse(operator);
    }
}
