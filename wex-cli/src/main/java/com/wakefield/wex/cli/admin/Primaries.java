package com.wakefield.wex.cli.admin;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.config.MarketCommand;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.protocol.MarketStatus;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;

/** Sends the {@link MarketOperations} to every partition's primary, and retries through failovers until the timeout. */
final class Primaries {
    private static final long RETRY_DELAY_MS = 50;

    private final AdminClient client;

    Primaries(AdminClient client) {
        this.client = client;
    }

    /** Journals one {@link MarketOperations.Command} in every partition. */
    void executeCommands(String text, long configRevision, List<MarketCommand> commands) {
        MarketOperations.Command command = new MarketOperations.Command(
                new SecureRandom().nextLong(Integer.MAX_VALUE, Long.MAX_VALUE),
                client.getConfig().tradingDay(),
                text.substring(0, Math.min(text.length(), MarketOperations.MAX_TEXT_LENGTH)),
                configRevision,
                commands);
        requireAll(callPrimaries(MarketOperations.EXECUTE, command));
    }

    /** Returns each partition's status by its primary, once any close has expired all orders. */
    Map<NodeConfig, PartitionStatus> waitForSettledStatuses() {
        while (true) {
            Map<NodeConfig, PartitionStatus> statuses =
                    requireAll(callPrimaries(MarketOperations.READ_STATUS, new Empty()));
            if (statuses.values().stream()
                    .noneMatch(status -> status.marketStatus() == MarketStatus.CLOSED && status.canceling())) {
                return statuses;
            }
            pauseBeforeRetry();
        }
    }

    /** Returns one reply per partition in their order, and the failures of the partitions that gave none. */
    <Q extends Record, R extends Record> NodeReplies<R> callPrimaries(Operation<Q, R> operation, Q request) {
        long deadlineNs = System.nanoTime() + client.getTimeout().toNanos();
        Map<NodeConfig, R> replyPerPartition = new TreeMap<>(comparingInt(NodeConfig::partition));
        List<NodeConfig> candidates = new ArrayList<>(client.getConfig().getNodes(NodeKind.REPLICA));
        while (true) {
            int missingCount = client.getConfig().getPartitionCount() - replyPerPartition.size();
            NodeReplies<R> attempt =
                    client.callNodesUntil(candidates, operation, request, replies -> replies.size() >= missingCount);
            replyPerPartition.putAll(attempt.replies());
            candidates.removeIf(replyPerPartition::containsKey);
            if (candidates.isEmpty() || System.nanoTime() - deadlineNs > 0) {
                Map<NodeConfig, String> failures = new LinkedHashMap<>(attempt.failures());
                failures.keySet().retainAll(candidates);
                return new NodeReplies<>(replyPerPartition, failures);
            }
            pauseBeforeRetry();
        }
    }

    /** Returns the replies of {@link #callPrimaries}, or throws an {@link OperationException} if one is missing. */
    static <R> Map<NodeConfig, R> requireAll(NodeReplies<R> result) {
        if (!result.failures().isEmpty()) {
            throw new OperationException(
                    "partitions " + listPartitions(result.replies().keySet()) + " answered, but "
                            + listPartitions(result.failures().keySet())
                            + " did not; repeat the command when they have a primary. "
                            + result.describeFailures());
        }
        return result.replies();
    }

    private static List<Integer> listPartitions(Set<NodeConfig> replicas) {
        return replicas.stream().map(NodeConfig::partition).distinct().toList();
    }

    private static void pauseBeforeRetry() {
        LockSupport.parkNanos(MILLISECONDS.toNanos(RETRY_DELAY_MS));
    }
}
