package com.wakefield.wex.cli.maintenance;

import static java.util.Comparator.comparing;

import com.wakefield.wex.admin.SeenEntry;
import com.wakefield.wex.cli.admin.NodeReplies;
import com.wakefield.wex.cli.cluster.TextTable;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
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
    private static final int ORDER_INPUT_LENGTH = Frame.HEADER_LENGTH + OrderInputEncoder.BLOCK_LENGTH;

    /**
     * Proposes the longest intact journal. An election would compare epochs first, but after a double fault the highest
     * epoch may be that of a primary that was elected without the saved entries.
     */
    RecoveryPlan proposePlan() {
        Map.Entry<NodeConfig, JournalSummary> longest = Collections.max(
                journals.entrySet(), Map.Entry.comparingByValue(comparing(JournalSummary::intactPosition)));
        long highestEpoch = findMax(
                journals.values().stream().mapToLong(JournalSummary::highestEpoch),
                seenEntries.replies().values().stream().mapToLong(SeenEntry::epoch));
        return new RecoveryPlan(
                Recoveries.getRecoveryNumber(highestEpoch) + 1,
                longest.getKey().name(),
                longest.getValue().intactPosition());
    }

    void print(PrintWriter output, RecoveryPlan plan) {
        TextTable table = new TextTable("REPLICA", "INTACT_TO", "LAST_ENTRY_TIME", "ONCE_REACHED", "HIGHEST_EPOCH");
        journals.forEach((replica, journal) -> table.addRow(
                replica.name(),
                journal.intactPosition(),
                journal.intactPosition() == 0 ? "" : Instant.EPOCH.plusNanos(journal.lastTimestampNs()),
                journal.reachedPosition(),
                journal.highestEpoch()));
        table.print(output);
        journals.forEach((replica, journal) ->
                journal.haltCause().ifPresent(cause -> output.println(replica.name() + " halted: " + cause)));
        seenEntries
                .replies()
                .forEach((node, seen) -> output.println(
                        node.name() + " has seen position " + seen.position() + " of epoch " + seen.epoch()));
        seenEntries.failures().forEach((node, cause) -> output.println(node.name() + " does not answer: " + cause));
        output.println(describeLoss(plan));
    }

    private String describeLoss(RecoveryPlan plan) {
        long reachedPosition = findMax(
                journals.values().stream().mapToLong(JournalSummary::reachedPosition),
                seenEntries.replies().values().stream().mapToLong(SeenEntry::position));
        String knownLoss = reachedPosition > plan.position()
                ? "positions " + plan.position() + " to " + reachedPosition + ", which held up to "
                        + (reachedPosition - plan.position()) / ORDER_INPUT_LENGTH + " order messages"
                : "nothing that the nodes above know of";
        return "Missing from " + plan.sourceName() + ": " + knownLoss
                + ". Members may have seen more through a gateway that has stopped since.";
    }

    private static long findMax(LongStream first, LongStream second) {
        return LongStream.concat(first, second).max().orElseThrow();
    }
}
