package com.wakefield.wex.cli.site;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.transport.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Sends the requests of a promotion to the nodes of one site. */
record SiteClient(OperatorClient client, List<NodeConfig> nodes, Duration timeout) {
    private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(100);

    List<List<NodeConfig>> listReplicaSets() {
        return ClusterConfig.describeTopology(nodes).listReplicaSets();
    }

    List<NodeConfig> listReplicas() {
        return nodes.stream().filter(node -> node.kind().isReplicated()).toList();
    }

    /** Returns the silent nodes of each replica set of which fewer than two are in {@code answeringNodes}. */
    List<NodeConfig> listNodesWithoutQuorum(Set<NodeConfig> answeringNodes) {
        return listReplicaSets().stream()
                .filter(replicas ->
                        replicas.stream().filter(answeringNodes::contains).count() < ConfigOperations.QUORUM)
                .flatMap(List::stream)
                .filter(replica -> !answeringNodes.contains(replica))
                .toList();
    }

    <Q extends Record, R extends Record> R callNode(NodeConfig node, Operation<Q, R> operation, Q request) {
        return requireNonNull(callNodes(List.of(node), operation, request).get(node));
    }

    /** Throws an {@link OperationException} unless all of {@code targets} reply. */
    <Q extends Record, R extends Record> Map<NodeConfig, R> callNodes(
            List<NodeConfig> targets, Operation<Q, R> operation, Q request) {
        NodeReplies<R> result = tryCallNodes(targets, operation, request);
        if (!result.failures().isEmpty()) {
            throw new OperationException(result.describeFailures() + "; repeat the command");
        }
        return result.replies();
    }

    <Q extends Record, R extends Record> NodeReplies<R> tryCallNodes(
            List<NodeConfig> targets, Operation<Q, R> operation, Q request) {
        return client.callNodes(targets, operation, request, timeout);
    }

    /** Polls {@code targets} until each has given a reply that meets {@code condition}, or for {@code duration}. */
    <R extends Record> NodeReplies<R> pollNodes(
            List<NodeConfig> targets, Operation<Empty, R> operation, Predicate<R> condition, Duration duration) {
        Clock clock = client.getClock();
        long deadlineNs = clock.getMonotonicNs() + duration.toNanos();
        Map<NodeConfig, R> replies = new LinkedHashMap<>();
        while (true) {
            List<NodeConfig> remaining =
                    targets.stream().filter(node -> !replies.containsKey(node)).toList();
            NodeReplies<R> result = tryCallNodes(remaining, operation, new Empty());
            Map<NodeConfig, String> failures = new LinkedHashMap<>(result.failures());
            result.replies().forEach((node, reply) -> {
                if (condition.test(reply)) {
                    replies.put(node, reply);
                } else {
                    failures.put(node, "not ready");
                }
            });
            if (failures.isEmpty() || clock.getMonotonicNs() > deadlineNs) {
                return new NodeReplies<>(replies, failures);
            }
            clock.sleepUntil(clock.getMonotonicNs() + POLL_INTERVAL_NS);
        }
    }

    /** Like {@link #pollNodes}, but throws after {@code duration}, with {@code failure} before the causes. */
    <R extends Record> Map<NodeConfig, R> waitForNodes(
            List<NodeConfig> targets,
            Operation<Empty, R> operation,
            Predicate<R> condition,
            Duration duration,
            String failure) {
        NodeReplies<R> result = pollNodes(targets, operation, condition, duration);
        if (!result.failures().isEmpty()) {
            throw new OperationException(failure + " (" + result.describeFailures() + ")");
        }
        return result.replies();
    }
}
