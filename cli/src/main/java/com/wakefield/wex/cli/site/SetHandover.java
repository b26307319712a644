package com.wakefield.wex.cli.site;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.cli.output.Timestamps;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeCounts;
import com.wakefield.wex.replication.backup.JournalCut;
import com.wakefield.wex.server.site.FencedNode;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One replica set in a promotion: the most advanced journal of the new site, extended by what the old site still has.
 *
 * @param lossless whether all three old replicas have answered, and {@code source} has everything that any of them has
 */
record SetHandover(NodeConfig source, JournalCut cut, boolean lossless) {
    private static final Comparator<Map.Entry<NodeConfig, JournalCut>> BY_END =
            Map.Entry.comparingByValue(Comparator.comparing(JournalCut::toJournalEnd));

    /**
     * Copies the missing entries from the most advanced of {@code oldCuts}. Its last ones may be uncommitted, but an
     * election would have committed them too.
     */
    static SetHandover completeJournal(
            SiteClient site,
            Map<NodeConfig, JournalCut> cuts,
            Map<NodeConfig, JournalCut> oldCuts,
            Consumer<String> progress) {
        NodeConfig source = Collections.max(cuts.entrySet(), BY_END).getKey();
        JournalCut cut = requireNonNull(cuts.get(source));
        if (oldCuts.isEmpty()) {
            return new SetHandover(source, cut, false);
        }
        Map.Entry<NodeConfig, JournalCut> old = Collections.max(oldCuts.entrySet(), BY_END);
        while (old.getValue().toJournalEnd().isAfter(cut.toJournalEnd())) {
            JournalCut extended = site.callNode(
                    source, FencedNode.APPEND_ENTRIES, site.callNode(old.getKey(), FencedNode.READ_ENTRIES, cut));
            if (extended.equals(cut)) {
                progress.accept("warning: the old site's " + old.getKey().name()
                        + " has no entry that continues position " + cut.endPosition());
                break;
            }
            cut = extended;
        }
        boolean lossless = oldCuts.size() == NodeCounts.REPLICAS_PER_PARTITION
                && site.callNode(source, FencedNode.CONTAINS, old.getValue()).contained();
        return new SetHandover(source, cut, lossless);
    }

    String describeLoss() {
        if (lossless) {
            return "nothing";
        }
        return cut.lastEntryNs() == 0
                ? "anything of this day"
                : "anything after " + Timestamps.format(cut.lastEntryNs());
    }
}
