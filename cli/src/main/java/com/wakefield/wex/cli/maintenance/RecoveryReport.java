package com.wakefield.wex.cli.maintenance;

import static java.util.Comparator.comparing;

import com.wakefield.wex.admin.SeenEntry;
import com.wakefield.wex.cli.admin.NodeReplies;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.packing.PackedOrders;
import com.wakefield.wex.replication.JournalSummary;
import com.wakefield.wex.replication.LastRecovery;
import com.wakefield.wex.replication.RecoveryEvidence;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.log.JournalEnd;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
        NodeReplies<SeenEntry> seenEntries,
        List<SavedEntry> recordedEntries,
        LastRecovery recordedRecovery) {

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

    /** Requires an unused number and, if the source is on this host, its current position. */
    void requireMatch(RecoveryPlan plan, int usedRecoveryNumber) {
        if (plan.recoveryNumber() < proposePlan(usedRecoveryNumber).recoveryNumber()) {
            throw new IllegalStateException("--confirm " + plan
                    + " has the number of an earlier recovery of this day; run the command without --confirm");
        }
        journals.forEach((replica, journal) -> {
            long savedPosition = getEvidence().findSavedPosition(journal);
            if (replica.name().equals(plan.sourceName())
                    && savedPosition != plan.position()
                    && findMaxPosition(journal) != plan.position()
                    && !listEarlierForks(journal).containsKey(plan.position())) {
                throw new IllegalStateException("--confirm " + plan + " does not match the journal of " + replica.name()
                        + ", which is intact and saved to position " + savedPosition
                        + "; run the command without --confirm");
            }
        });
    }

    void print(PrintWriter output) {
        TextTable table =
                new TextTable("REPLICA", "INTACT_TO", "LAST_INPUT_TIME", "ONCE_REACHED", "HIGHEST_EPOCH", "SAVED_TO");
        journals.forEach((replica, journal) -> table.addRow(
                replica.name(),
                journal.getIntactPosition(),
                journal.lastInputNs() == 0 ? "" : Instant.EPOCH.plusNanos(journal.lastInputNs()),
                journal.reachedPosition(),
                journal.highestEpoch(),
                getEvidence().findSavedPosition(journal)));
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
        if ((source.findLostEntry().isPresent() || source.findLostReport().isPresent())
                && journals.size() < ReplicaOptions.REPLICA_COUNT) {
            getEvidence().listColdStarts(source).stream()
                    .findFirst()
                    .ifPresent(start ->
                            output.println("Ignore a higher position of another host if its LAST_INPUT_TIME is after "
                                    + Instant.EPOCH.plusNanos(start.timeNs())
                                    + ": that journal was continued after this loss."));
        }
        listEarlierForks(source)
                .forEach((position, time) -> output.println(
                        "If the data was lost or restored before the cold start at " + time + ", confirm position "
                                + position + " instead. Otherwise the notices would name lost reports as surviving."));
        if (findMaxPosition(source) == getEvidence().findSavedPosition(source)) {
            return;
        }
        if (getEvidence().showsLaterEpoch(source)) {
            output.println(
                    "The set went on to save the entries up to position " + findMaxPosition(source)
                            + " after it had lost others. Confirm that position instead to keep them. The notices then do not name the lost reports, whose numbers were used again.");
        } else {
            output.println("The entries up to position " + findMaxPosition(source)
                    + " may be saved too. Confirm that position instead only if the gateways' logs show no primary after epoch "
                    + source.highestEpoch() + ".");
        }
    }

    /**
     * Only an operator can know that the lost replicas elected no primary before they failed, or choose to keep what a
     * set saved after a loss.
     */
    private long findMaxPosition(JournalSummary journal) {
        return getEvidence().showsLaterEpoch(journal)
                ? getEvidence().findSavedPositionAfterFork(journal)
                : getEvidence().findValidPosition(journal);
    }

    /**
     * Returns the journal that keeps the most. An election would compare epochs first, but after a double fault the
     * highest epoch may be that of a primary that was elected without the saved entries.
     */
    private Map.Entry<NodeConfig, JournalSummary> findSource() {
        return Collections.max(
                journals.entrySet(), Map.Entry.comparingByValue(comparing(getEvidence()::findSavedPosition)));
    }

    /** Returns the position and time of each earlier cold start at which the entries may have been lost instead. */
    private Map<Long, Instant> listEarlierForks(JournalSummary journal) {
        long savedPosition = getEvidence().findSavedPosition(journal);
        Map<Long, Instant> timesByPosition = new TreeMap<>();
        getEvidence().listPossibleForks(journal).stream()
                .filter(start -> start.savedPosition() > 0 && start.savedPosition() < savedPosition)
                .forEach(start -> timesByPosition.put(start.savedPosition(), Instant.EPOCH.plusNanos(start.timeNs())));
        return timesByPosition;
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

    private static SavedEntry convertEntry(SeenEntry seen) {
        return new SavedEntry(new JournalEnd(seen.epoch(), seen.position()), seen.epochChecksum());
    }

    private void printLosses(PrintWriter output, String sourceName, JournalSummary source) {
        long keptPosition = getEvidence().findSavedPosition(source);
        output.println("Missing from " + sourceName + ":");
        journals.forEach((replica, journal) ->
                printLoss(output, keptPosition, journal.reachedPosition(), "once held by " + replica.name()));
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
        entriesByEvidence.forEach((evidence, entry) -> printLoss(
                output,
                Math.min(
                        keptPosition,
                        source.intactEntries()
                                .getEndOfEpoch(entry.end().lastEpoch())
                                .position()),
                entry.end().position(),
                evidence));
        output.println("  anything later that members got through a gateway that has stopped since");
    }

    private static void printLoss(PrintWriter output, long startPosition, long endPosition, String evidence) {
        if (endPosition > startPosition) {
            output.println("  positions " + startPosition + " to " + endPosition + " (up to "
                    + (endPosition - startPosition) / PackedOrders.HEADER_LENGTH + " order messages), " + evidence);
        }
    }
}
