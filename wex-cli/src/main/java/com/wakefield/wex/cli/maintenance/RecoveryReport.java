package com.wakefield.wex.cli.maintenance;

import static java.util.Comparator.comparing;

import com.wakefield.wex.admin.SeenEntry;
import com.wakefield.wex.cli.admin.NodeReplies;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.protocol.PackedOrders;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.JournalSummary;
import com.wakefield.wex.replication.LastRecovery;
import com.wakefield.wex.replication.RecoveryEvidence;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.log.JournalEnd;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * What is known of a halted partition on this host.
 *
 * @param journals of the replicas whose data is on this host; at least one
 * @param seenEntries what the gateways and publishers have seen as saved
 * @param recordedRecovery from the start records of this host
 */
record RecoveryReport(
        Map<NodeConfig, JournalSummary> journals, NodeReplies<SeenEntry> seenEntries, LastRecovery recordedRecovery) {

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
                    && findMaxPosition(journal) != plan.position()) {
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

    private RecoveryEvidence getEvidence() {
        return new RecoveryEvidence(
                List.copyOf(journals.values()),
                seenEntries.replies().values().stream()
                        .map(seen ->
                                new SavedEntry(new JournalEnd(seen.epoch(), seen.position()), seen.epochChecksum()))
                        .toList(),
                recordedRecovery);
    }

    private void printLosses(PrintWriter output, String sourceName, JournalSummary source) {
        long keptPosition = getEvidence().findSavedPosition(source);
        output.println("Missing from " + sourceName + ":");
        journals.forEach((replica, journal) ->
                printLoss(output, keptPosition, journal.reachedPosition(), "once held by " + replica.name()));
        seenEntries
                .replies()
                .forEach((node, seen) -> printLoss(
                        output,
                        Math.min(
                                keptPosition,
                                source.intactEntries()
                                        .getEndOfEpoch(seen.epoch())
                                        .position()),
                        seen.position(),
                        "seen by " + node.name()));
        output.println("  anything later that members got through a gateway that has stopped since");
    }

    private static void printLoss(PrintWriter output, long startPosition, long endPosition, String evidence) {
        if (endPosition > startPosition) {
            output.println("  positions " + startPosition + " to " + endPosition + " (up to "
                    + (endPosition - startPosition) / PackedOrders.HEADER_LENGTH + " order messages), " + evidence);
        }
    }
}
