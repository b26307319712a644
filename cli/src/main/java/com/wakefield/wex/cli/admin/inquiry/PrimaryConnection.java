package com.wakefield.wex.cli.admin.inquiry;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.AdminConnection;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.Replies;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends a series of requests to a replica set's primary without a handshake for each. It belongs to one thread. */
final class PrimaryConnection implements AutoCloseable {
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(50);

    /** After this long, the other nodes are asked too, because the primary may be frozen and replaced. */
    private static final long PRIMARY_TIMEOUT_NS = SECONDS.toNanos(1);

    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final List<NodeConfig> replicaSet;
    private final Credentials operator;
    private final Duration timeout;
    private final Map<NodeConfig, AdminConnection> connections = new HashMap<>();
    private List<NodeConfig> candidates;

    PrimaryConnection(List<NodeConfig> replicaSet, Credentials operator, Duration timeout) {
        this.replicaSet = replicaSet;
        this.candidates = replicaSet;
        this.operator = operator;
        this.timeout = timeout;
    }

    /** Returns the first reply, or throws an {@link OperationException} if no node gives one within the timeout. */
    <Q extends Record, R extends Record> R callPrimary(Operation<Q, R> operation, Q request) {
        Map<NodeConfig, CompletableFuture<R>> replies = new LinkedHashMap<>();
        Map<NodeConfig, String> failures = new LinkedHashMap<>();
        long startNs = System.nanoTime();
        while (System.nanoTime() - startNs < timeout.toNanos()) {
            for (NodeConfig node : candidates) {
                replies.computeIfAbsent(node, unused -> getConnection(node).sendRequest(operation, request));
                failures.putIfAbsent(node, "no reply");
            }
            long retryNs = System.nanoTime() + RETRY_DELAY_NS;
            loop.runUntil(
                    () -> System.nanoTime() > retryNs
                            || replies.values().stream().anyMatch(PrimaryConnection::hasSucceeded),
                    0);
            for (NodeConfig node : List.copyOf(replies.keySet())) {
                CompletableFuture<R> reply = requireNonNull(replies.get(node));
                if (hasSucceeded(reply)) {
                    candidates = List.of(node);
                    return reply.join();
                }
                if (reply.isDone()) {
                    failures.put(node, Replies.describeFailure(reply));
                    replies.remove(node);
                }
            }
            if (replies.isEmpty() || System.nanoTime() - startNs > PRIMARY_TIMEOUT_NS) {
                candidates = replicaSet;
            }
        }
        throw new OperationException(
                "no primary has answered: " + new NodeReplies<>(Map.of(), failures).describeFailures());
    }

    @Override
    public void close() {
        connections.values().forEach(AdminConnection::close);
        loop.close();
    }

    private AdminConnection getConnection(NodeConfig node) {
        return connections.compute(
                node,
                (unused, connection) -> connection == null || connection.isClosed()
                        ? new AdminConnection(loop, node.getEndpoint(Service.ADMIN), operator)
                        : connection);
    }

    private static boolean hasSucceeded(CompletableFuture<?> reply) {
        return reply.isDone() && !reply.isCompletedExceptionally();
    }
}
