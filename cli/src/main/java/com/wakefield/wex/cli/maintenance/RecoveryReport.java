package com.wakefield.wex.cli.maintenance;

import static java.util.Comparator.comparing;

import com.wakefield.wex.admin.ObservedEntry;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.protocol.packing.PackedOrders;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.recovery.JournalSummary;
import com.wakefield.wex.replication.recovery.RecoveryEvidence;
import com.wakefield.wex.replication.storage.LastRecovery;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What is known of a halted partition on this host.
 *
 * @param journals of the replicas whose data is on this host; at least one
 * @param seenEntries what the gateways and publishers have seen as saved
 * @param recordedEntries what the replicas of this host have recorded as saved outside their data directories
 * @param recordedRecovery from the start records of this host
 */
record RecoveryReport(
        Map<NodeConfig, JournalSummary> journals,
        NodeReplies<ObservedEntry> seenEntries,
        List<SavedEntry> recordedEntries,
        LastRecovery recordedRecovery) {

    /** {@code fork} is the history at whose start the set has lost saved entries. */
    record TailRange(long startPosition, long endPosition, Optional<History> fork) {}

    private record Loss(long startPosition, long endPosition, String evidence) {}

    /** {@code usedRecoveryNumber} is the highest that this host has a record of, apart from its journals. */
    RecoveryPlan proposePlan(int usedRecoveryNumber) {
        return new RecoveryPlan(
                Math.max(
                                usedRecoveryNumber,
                                Recoveries.getRecoveryNumber(getEvidence().getHighestEpoch()))
                        + 1,
                findSource().getKey().name(),
                getEvidence().findSavedPosition(findSource().getValue()));
    }

    /** Requires an unused number and, if the source is on this host, the position at one end of its tail. */
    void requireMatch(RecoveryPlan plan, int usedRecoveryNumber) {
        if (plan.recoveryNumber() < proposePlan(usedRecoveryNumber).recoveryNumber()) {
            throw new IllegalStateException("--confirm " + plan
                    + " has the number of an earlier recovery of this day; run the command without --confirm");
        }
        findTail(plan)
                .filter(tail -> tail.startPosition() != plan.position() && tail.endPosition() != plan.position())
                .ifPresent(tail -> {
                    throw new IllegalStateException("--confirm " + plan + " does not match the journal of "
                            + plan.sourceName() + ", which is intact and saved to position " + tail.startPosition()
                            + "; run the command without --confirm");
                });
    }

    /** Returns the entries that only an operator can decide on, if the source of {@code plan} is on this host. */
    Optional<TailRange> findTail(RecoveryPlan plan) {
        return journals.entrySet().stream()
                .filter(entry -> entry.getKey().name().equals(plan.sourceName()))
                .map(Map.Entry::getValue)
                .map(journal -> new TailRange(
                        getEvidence().findSavedPosition(journal),
                        getEvidence().findTailEndPosition(journal),
                        getEvidence().findFork(journal)))
                .findFirst();
    }

    /**
     * Returns whether no member can have a report from beyond {@code keptPosition} of the source. A gateway that is
     * down or has restarted since cannot tell what it has sent.
     */
    boolean isLossless(RecoveryPlan plan, long keptPosition) {
        boolean hasAllGateways =
                seenEntries.failures().keySet().stream().noneMatch(node -> node.kind() == NodeKind.GATEWAY)
                        && seenEntries.replies().entrySet().stream()
                                .allMatch(reply -> reply.getKey().kind() != NodeKind.GATEWAY
                                        || reply.getValue().position() > 0);
        return hasAllGateways
                && journals.entrySet().stream()
                        .filter(entry -> entry.getKey().name().equals(plan.sourceName()))
                        .map(Map.Entry::getValue)
                        .anyMatch(source -> !getEvidence().showsLaterEpoch(source)
                                && listLosses(source, keptPosition).isEmpty());
    }

    void print(PrintWriter output) {
        TextTable table = new TextTable(
                "REPLICA", "INTACT_TO", "LAST_INPUT_TIME", "ONCE_REACHED", "HIGHEST_EPOCH", "SAVED_TO", "HISTORIES");
        journals.forEach((replica, journal) -> table.addRow(
                replica.name(),
                journal.getIntactPosition(),
                journal.lastInputNs() == 0 ? "" : Instant.EPOCH.plusNanos(journal.lastInputNs()),
                journal.reachedPosition(),
                journal.highestEpoch(),
                getEvidence().findSavedPosition(journal),
                journal.intactEntries().getHistoryChain().listIds(Long.MAX_VALUE).stream()
                        .map(History::formatId)
                        .collect(Collectors.joining(","))));
        table.print(output);
        journals.forEach((replica, journal) ->
                journal.haltCause().ifPresent(cause -> output.println(replica.name() + " halted: " + cause)));
        journals.forEach((replica, journal) ->
                journal.readError().ifPresent(cause -> output.println(replica.name() + " is unreadable: " + cause)));
        journals.forEach((replica, journal) -> {
            long validPosition = getEvidence().findValidPosition(journal);
            if (validPosition < journal.getIntactPosition()) {
                output.println(replica.name()
                        + " has missed a recovery, which may have voided its entries after position " + validPosition);
            }
        });
        seenEntries.failures().forEach((node, cause) -> output.println(node.name() + " does not answer: " + cause));
        JournalSummary source = findSource().getValue();
        printLosses(output, findSource().getKey().name(), source);
        getEvidence()
                .findFork(source)
                .ifPresent(fork -> output.println("The set lost saved entries before history "
                        + History.formatId(fork.id()) + ", which starts at position " + fork.startPosition() + "."
                        + (journals.size() < ReplicaOptions.REPLICA_COUNT
                                ? " Ignore a higher position of a host that lists that history."
                                : "")));
    }

    /**
     * Returns the journal that keeps the most. An election would compare epochs first, but after a double fault the
     * highest epoch may be that of a primary that was elected without the saved entries.
     */
    private Map.Entry<NodeConfig, JournalSummary> findSource() {
        return Collections.max(
                journals.entrySet(), Map.Entry.comparingByValue(comparing(getEvidence()::findSavedPosition)));
    }

    private RecoveryEvidence getEvidence() {
        return new RecoveryEvidence(
                List.copyOf(journals.values()),
                Stream.concat(
                                seenEntries.replies().values().stream().map(RecoveryReport::convertEntry),
                                recordedEntries.stream())
                        .toList(),
                recordedRecovery);
    }

    private static SavedEntry convertEntry(ObservedEntry seen) {
        return new SavedEntry(seen.epoch(), seen.position(), seen.historyIds());
    }

    private void printLosses(PrintWriter output, String sourceName, JournalSummary source) {
        output.println("Missing from " + sourceName + ":");
        for (Loss loss : listLosses(source, getEvidence().findSavedPosition(source))) {
            output.println("  positions " + loss.startPosition() + " to " + loss.endPosition() + " (up to "
                    + (loss.endPosition() - loss.startPosition()) / PackedOrders.HEADER_LENGTH + " order messages), "
                    + loss.evidence());
        }
        output.println("  anything later that members got through a gateway that has stopped since");
    }

    private List<Loss> listLosses(JournalSummary source, long keptPosition) {
        List<Loss> losses = new ArrayList<>();
        journals.forEach((replica, journal) ->
                losses.add(new Loss(keptPosition, journal.reachedPosition(), "once held by " + replica.name())));
        Map<String, SavedEntry> entriesByEvidence = new LinkedHashMap<>();
        seenEntries
                .replies()
                .forEach((node, seen) -> entriesByEvidence.put("seen by " + node.name(), convertEntry(seen)));
        journals.values().stream()
                .flatMap(journal -> journal.findLostEntry().stream())
                .max(comparing(SavedEntry::end))
                .ifPresent(entry -> entriesByEvidence.put("whose loss has halted the set", entry));
        recordedEntries.stream()
                .filter(entry -> entry.getRecoveryNumber() >= Recoveries.getRecoveryNumber(source.getLastEpoch()))
                .max(comparing(SavedEntry::end))
                .ifPresent(entry -> entriesByEvidence.put("recorded as saved on this host", entry));
        entriesByEvidence.forEach((evidence, entry) -> losses.add(new Loss(
                Math.min(
                        keptPosition,
                        source.intactEntries()
                                .getEndOfEpoch(entry.end().lastEpoch())
                                .position()),
                entry.end().position(),
                evidence)));
        losses.removeIf(loss -> loss.endPosition() <= loss.startPosition());
        return losses;
    }
}
