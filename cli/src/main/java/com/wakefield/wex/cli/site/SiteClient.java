package com.wakefield.wex.cli.site;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.SiteMonitor;
import com.wakefield.wex.admin.SiteMonitor.SiteState;
import com.wakefield.wex.cli.admin.client.ConfigBallot;
import com.wakefield.wex.cli.admin.client.NodeCaller;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.replication.backup.JournalEvidence;
import com.wakefield.wex.server.site.FencedNode;
import com.wakefield.wex.transport.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Sends the requests of a promotion to the nodes of one site. */
record SiteClient(OperatorClient client, List<NodeConfig> nodes, Duration timeout) implements NodeCaller {
    /** For a node that the promotion can do without. A lost one sends no refusal, and the market may be down. */
    static final Duration OPTIONAL_NODE_TIMEOUT = Duration.ofSeconds(3);

    static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(100);

    SiteClient withNodes(Collection<NodeConfig> newNodes) {
        return new SiteClient(client, List.copyOf(newNodes), timeout);
    }

    SiteClient withTimeout(Duration newTimeout) {
        return new SiteClient(client, nodes, newTimeout);
    }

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

    @Override
    public <Q extends Record, R extends Record> NodeReplies<R> callNodes(
            List<NodeConfig> targets, Operation<Q, R> operation, Q request) {
        return client.callNodes(targets, operation, request, timeout);
    }

    /** Throws an {@link OperationException} unless {@code node} replies. */
    <Q extends Record, R extends Record> R callNode(NodeConfig node, Operation<Q, R> operation, Q request) {
        return requireNonNull(requireAll(callNodes(List.of(node), operation, request), "a request has failed")
                .get(node));
    }

    /**
     * Asks every node for its site's state. A silent replica gets the whole timeout, since it may be slow and have the
     * last entries. One whose host refuses the connection is down.
     */
    NodeReplies<SiteState> queryNodes(Consumer<String> progress) {
        Clock clock = client.getClock();
        long deadlineNs = clock.getMonotonicNs() + timeout.toNanos();
        long startNs = clock.getMonotonicNs();
        NodeReplies<SiteState> first = client.callNodes(nodes, SiteMonitor.QUERY, new Empty(), OPTIONAL_NODE_TIMEOUT);
        Map<NodeConfig, SiteState> replies = new LinkedHashMap<>(first.replies());
        Map<NodeConfig, String> failures = new LinkedHashMap<>(first.failures());
        for (int round = 0; ; round++) {
            long nowNs = clock.getMonotonicNs();
            List<NodeConfig> replicas =
                    listReplicas().stream().filter(failures::containsKey).toList();
            if (replicas.isEmpty() || nowNs >= deadlineNs || nowNs - startNs < OPTIONAL_NODE_TIMEOUT.toNanos()) {
                return new NodeReplies<>(replies, failures);
            }
            if (round == 0) {
                progress.accept("waiting until the --timeout of " + timeout.toSeconds() + " s for "
                        + NodeConfig.formatNames(replicas));
            }
            startNs = nowNs;
            NodeReplies<SiteState> result =
                    client.callNodes(replicas, SiteMonitor.QUERY, new Empty(), Duration.ofNanos(deadlineNs - nowNs));
            replies.putAll(result.replies());
            failures.putAll(result.failures());
            failures.keySet().removeAll(replies.keySet());
        }
    }

    /** Repeats {@code request} until each of {@code targets} has replied as {@code condition} asks, or the timeout. */
    <Q extends Record, R extends Record> NodeReplies<R> pollNodes(
            List<NodeConfig> targets, Operation<Q, R> operation, Q request, Predicate<R> condition) {
        Clock clock = client.getClock();
        long deadlineNs = clock.getMonotonicNs() + timeout.toNanos();
        Map<NodeConfig, R> replies = new LinkedHashMap<>();
        while (true) {
            List<NodeConfig> remaining =
                    targets.stream().filter(node -> !replies.containsKey(node)).toList();
            NodeReplies<R> result = callNodes(remaining, operation, request);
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

    /** Returns the evidence of those of {@code replicas} that stop on day {@code dayCounter} within the timeout. */
    NodeReplies<JournalEvidence> readEvidence(List<NodeConfig> replicas, int dayCounter) {
        return pollNodes(
                replicas, FencedNode.READ_EVIDENCE, new Empty(), evidence -> evidence.dayCounter() == dayCounter);
    }

    /**
     * Starts a ballot at or above {@code minRevision} that the replicas grant, which makes every earlier one fail.
     * Throws an {@link OperationException} otherwise.
     */
    ConfigBallot startBallot(long minRevision) {
        ClusterConfig topology = ClusterConfig.describeTopology(nodes);
        long revision =
                Math.max(minRevision, NANOSECONDS.toMillis(client.getClock().getWallClockNs()));
        try {
            for (int attempt = 0; attempt < 2; attempt++) {
                ConfigBallot ballot = new ConfigBallot(this, topology, topology.getNodes(NodeKind.REPLICA), revision);
                if (ballot.findLatestFiles().isPresent()) {
                    return ballot;
                }
                revision = ballot.getHighestRevision() + 1;
            }
        } catch (OperationException e) {
            throw new OperationException("no two replicas of a partition have reserved a revision", e);
        }
        throw new OperationException("another command is changing the configuration");
    }

    /** Returns the replies, or throws an {@link OperationException} with {@code failure} before the causes. */
    static <R> Map<NodeConfig, R> requireAll(NodeReplies<R> result, String failure) {
        if (!result.failures().isEmpty()) {
            throw new OperationException(failure + " (" + result.describeFailures() + ")");
        }
        return result.replies();
    }
}
