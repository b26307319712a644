package com.wakefield.wex.cli.admin.client;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.SymbolsFile;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.protocol.MarketStatus;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;

/** Sends the {@link MarketOperations} to every partition's primary, and retries through failovers until the timeout. */
public final class Primaries {
    private static final long RETRY_DELAY_MS = 50;

    /** Longer than an election, so only a partition that is down is left out. */
    private static final Duration AVAILABILITY_TIMEOUT = Duration.ofSeconds(1);

    private final AdminClient client;
    private final IntPredicate includesPartition;

    public Primaries(AdminClient client) {
        this(client, partition -> true);
    }

    /** Sends only to the partitions that {@code includesPartition} accepts. */
    public Primaries(AdminClient client, IntPredicate includesPartition) {
        this.client = client;
        this.includesPartition = includesPartition;
    }

    /** Journals the reference data of {@code publication} with {@code commands}, and requires both to be complete. */
    public void journalChange(String text, Publication publication, List<MarketCommand> commands) {
        Optional<String> movedSymbol = Optional.empty();
        List<MarketCommand> allCommands = new ArrayList<>(commands);
        if (client.getConfig().getPartitionCount() > 1) {
            // The files that a host first starts on are not validated, and a primary sees only its own books.
            MatcherStatuses matchers = MatcherStatuses.readAvailableOnSameDay(client);
            movedSymbol = matchers.findMovedSymbol(client.getConfig());
            allCommands.addAll(matchers.listInheritedHalts(client.getConfig()));
        }
        recordChange(text, movedSymbol.isEmpty() ? publication.files().revision() : 0, allCommands);
        publication.requireComplete();
        if (movedSymbol.isPresent()) {
            throw new IllegalStateException(
                    "the matchers keep their listings and limits until a correction is published, because the published "
                            + SymbolsFile.NAME + " has " + movedSymbol.get() + " in another partition than its book");
        }
    }

    /** Journals one {@link MarketOperations.Command} in every partition, unless the command's day has ended. */
    public void executeCommands(String text, List<MarketCommand> commands) {
        executeCommand(createCommand(text, 0, commands));
    }

    /**
     * Journals a change that is already in force in every partition. If {@code next-day} has read the journals of the
     * ending day for the last time, the new day's journals get it.
     */
    public void recordChange(String text, long configRevision, List<MarketCommand> commands) {
        MarketOperations.Command command =
                createCommand(text, configRevision, commands).withTradingDay(MarketOperations.ANY_DAY);
        ClusterConfig config = client.getConfig();
        if (executeCommand(command).stream()
                .noneMatch(outcome -> outcome.ended() || outcome.tradingDay() != config.tradingDay())) {
            return;
        }
        ClusterFile latest = client.fenceNextDay();
        executeCommand(command.withTradingDay(latest.tradingDay()));
        // This client knows no added partition, and the new day's files can have a closing price instead of the new
        // one.
        boolean needsRepeat = NodeCounts.of(latest.nodes()).partitions() != config.getPartitionCount()
                || commands.stream().anyMatch(other -> other.action() == MarketCommand.Action.SET_REFERENCE_PRICE);
        if (latest.tradingDay() != config.tradingDay() && needsRepeat) {
            throw new OperationException("the change is incomplete, because 'wex admin next-day' ran at the same time;"
                    + " repeat the command with --day " + latest.tradingDay());
        }
    }

    private Collection<MarketOperations.Outcome> executeCommand(MarketOperations.Command command) {
        Collection<MarketOperations.Outcome> outcomes =
                requireAll(callPrimaries(MarketOperations.EXECUTE, command)).values();
        List<String> differences = outcomes.stream()
                .flatMap(outcome -> outcome.remainingDifferences().stream())
                .toList();
        if (!differences.isEmpty()) {
            throw new IllegalStateException(
                    "every partition has journaled the command, but the matchers still differ from the files:"
                            + MatcherStatuses.formatLines(differences));
        }
        return outcomes;
    }

    /**
     * Adds {@code text} to the audit trails of the partitions that are up. Throws an {@link OperationException} if none
     * is.
     */
    public void recordInAvailablePartitions(String text, int tradingDay) {
        NodeReplies<MarketOperations.Outcome> result = callAvailablePrimaries(
                MarketOperations.EXECUTE, createCommand(text, 0, List.of()).withTradingDay(tradingDay));
        if (result.replies().isEmpty()) {
            throw new OperationException("no partition has saved the audit record: " + result.describeFailures());
        }
    }

    public MarketOperations.Command createCommand(String text, long configRevision, List<MarketCommand> commands) {
        return new MarketOperations.Command(
                new SecureRandom().nextLong(Integer.MAX_VALUE, Long.MAX_VALUE),
                client.getConfig().tradingDay(),
                text,
                configRevision,
                commands);
    }

    /** Returns each partition's status by its primary, once the close has expired all orders. Fails if one is open. */
    public Map<NodeConfig, PartitionStatus> waitForClosedStatuses() {
        while (true) {
            Map<NodeConfig, PartitionStatus> statuses =
                    MatcherStatuses.readAll(client).getStatuses();
            statuses.forEach((primary, status) -> {
                if (status.marketStatus() != MarketStatus.CLOSED) {
                    throw new IllegalStateException(
                            "partition " + primary.partition() + " is not closed; run 'wex admin close'");
                }
            });
            if (statuses.values().stream().noneMatch(status -> status.canceling() || status.auctionDue())) {
                return statuses;
            }
            pauseBeforeRetry();
        }
    }

    /** Returns each partition's status once it has run or extended every auction that is due. */
    public Map<NodeConfig, PartitionStatus> waitForAuctions() {
        while (true) {
            Map<NodeConfig, PartitionStatus> statuses =
                    requireAll(callPrimaries(MarketOperations.READ_STATUS, new Empty()));
            statuses.forEach((primary, status) ->
                    status.requireDay(primary.partition(), client.getConfig().tradingDay()));
            if (statuses.values().stream().noneMatch(PartitionStatus::auctionDue)) {
                return statuses;
            }
            pauseBeforeRetry();
        }
    }

    /** Returns one reply per partition in their order, and the failures of the partitions that gave none. */
    public <Q extends Record, R extends Record> NodeReplies<R> callPrimaries(Operation<Q, R> operation, Q request) {
        return callPrimaries(operation, request, client.getTimeout());
    }

    /** Like {@link #callPrimaries}, but waits only briefly for the other partitions once one has answered. */
    public <Q extends Record, R extends Record> NodeReplies<R> callAvailablePrimaries(
            Operation<Q, R> operation, Q request) {
        return callPrimaries(operation, request, AVAILABILITY_TIMEOUT);
    }

    private <Q extends Record, R extends Record> NodeReplies<R> callPrimaries(
            Operation<Q, R> operation, Q request, Duration partialResultTimeout) {
        long startNs = System.nanoTime();
        List<NodeConfig> candidates = new ArrayList<>(client.getConfig().getNodes(NodeKind.REPLICA));
        candidates.removeIf(replica -> !includesPartition.test(replica.partition()));
        int partitionCount = listPartitions(Set.copyOf(candidates)).size();
        IntPredicate isSufficient = replyCount -> replyCount >= partitionCount
                || (replyCount > 0 && System.nanoTime() - startNs > partialResultTimeout.toNanos());
        Map<NodeConfig, R> replyPerPartition = new TreeMap<>(comparingInt(NodeConfig::partition));
        Map<NodeConfig, String> failures = new LinkedHashMap<>();
        while (true) {
            NodeReplies<R> attempt = client.callNodesUntil(
                    candidates,
                    operation,
                    request,
                    replies -> isSufficient.test(replyPerPartition.size() + replies.size()));
            replyPerPartition.putAll(attempt.replies());
            failures.putAll(attempt.failures());
            failures.keySet().removeIf(replyPerPartition::containsKey);
            List<Integer> endedPartitions = listEndedPartitions(failures);
            candidates.removeIf(
                    replica -> replyPerPartition.containsKey(replica) || endedPartitions.contains(replica.partition()));
            if (candidates.isEmpty()
                    || isSufficient.test(replyPerPartition.size())
                    || System.nanoTime() - startNs > client.getTimeout().toNanos()) {
                return new NodeReplies<>(replyPerPartition, failures);
            }
            pauseBeforeRetry();
        }
    }

    /** Returns the replies of {@link #callPrimaries}, or throws an {@link OperationException} if one is missing. */
    public static <R> Map<NodeConfig, R> requireAll(NodeReplies<R> result) {
        List<Integer> endedPartitions = listEndedPartitions(result.failures());
        if (!endedPartitions.isEmpty()) {
            throw new OperationException("the trading day has ended in partitions " + endedPartitions
                    + ", which refuse the command"
                    + (result.replies().isEmpty()
                            ? ""
                            : "; partitions " + listPartitions(result.replies().keySet()) + " have journaled it")
                    + "; run 'wex admin next-day'");
        }
        if (!result.failures().isEmpty()) {
            throw new OperationException(
                    "partitions " + listPartitions(result.replies().keySet()) + " answered, but "
                            + listPartitions(result.failures().keySet())
                            + " did not; repeat the command when they have a primary. "
                            + result.describeFailures());
        }
        return result.replies();
    }

    private static List<Integer> listEndedPartitions(Map<NodeConfig, String> failures) {
        return failures.keySet().stream()
                .filter(replica -> MarketOperations.DAY_ENDED_MESSAGE.equals(failures.get(replica)))
                .map(NodeConfig::partition)
                .distinct()
                .toList();
    }

    private static List<Integer> listPartitions(Set<NodeConfig> replicas) {
        return replicas.stream().map(NodeConfig::partition).distinct().toList();
    }

    private static void pauseBeforeRetry() {
        LockSupport.parkNanos(MILLISECONDS.toNanos(RETRY_DELAY_MS));
    }
}
