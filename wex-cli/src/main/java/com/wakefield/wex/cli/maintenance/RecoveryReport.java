package com.wakefield.wex.cli.maintenance;

import static java.util.Comparator.comparing;

import com.wakefield.wex.admin.SeenEntry;
import com.wakefield.wex.cli.admin.NodeReplies;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.protocol.PackedOrders;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.JournalSummary;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * What is known of a halted partition on this host.
 *
 * @param journals of the replicas whose data is on this host; at least one
 * @param seenEntries what the gateways and publishers have seen as saved
 */
record RecoveryReport(Map<NodeConfig, JournalSummary> journals, NodeReplies<SeenEntry> seenEntries) {

    RecoveryPlan proposePlan() {
        long highestEpoch = LongStream.concat(
                        journals.values().stream().mapToLong(JournalSummary::highestEpoch),
                        seenEntries.replies().values().stream().mapToLong(SeenEntry::epoch))
                .max()
                .orElseThrow();
        return new RecoveryPlan(
                Recoveries.getRecoveryNumber(highestEpoch) + 1,
                findSource().getKey().name(),
                findSource().getValue().getIntactPosition());
    }

    void print(PrintWriter output) {
        TextTable table = new TextTable("REPLICA", "INTACT_TO", "LAST_INPUT_TIME", "ONCE_REACHED", "HIGHEST_EPOCH");
        journals.forEach((replica, journal) -> table.addRow(
                replica.name(),
                journal.getIntactPosition(),
                journal.lastInputNs() == 0 ? "" : Instant.EPOCH.plusNanos(journal.lastInputNs()),
                journal.reachedPosition(),
                journal.highestEpoch()));
        table.print(output);
        journals.forEach((replica, journal) ->
                journal.haltCause().ifPresent(cause -> output.println(replica.name() + " halted: " + cause)));
        seenEntries.failures().forEach((node, cause) -> output.println(node.name() + " does not answer: " + cause));
        printLosses(output, findSource().getKey().name(), findSource().getValue());
    }

    /**
     * Returns the longest intact journal. An election would compare epochs first, but after a double fault the highest
     * epoch may be that of a primary that was elected without the saved entries.
     */
    private Map.Entry<NodeConfig, JournalSummary> findSource() {
        return Collections.max(
                journals.entrySet(), Map.Entry.comparingByValue(comparing(JournalSummary::getIntactPosition)));
    }

    private void printLosses(PrintWriter output, String sourceName, JournalSummary source) {
        output.println("Missing from " + sourceName + ":");
        journals.forEach((replica, journal) -> printLoss(
                output, source.getIntactPosition(), journal.reachedPosition(), "once held by " + replica.name()));
        seenEntries
                .replies()
                .forEach((node, seen) -> printLoss(
                        output,
                        source.intactEntries().getEndOfEpoch(seen.epoch()).position(),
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
