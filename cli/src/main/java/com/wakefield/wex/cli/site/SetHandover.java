package com.wakefield.wex.cli.site;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.cli.output.Timestamps;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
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
    /** A replica that lacks more catches up sooner from a snapshot. */
    private static final long MAX_PEER_COPY_LENGTH = 16 << 20;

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
        cut = copyEntries(site, old, source, cut);
        if (old.getValue().toJournalEnd().isAfter(cut.toJournalEnd())) {
            progress.accept("warning: the old site's " + old.getKey().name() + " has no entry that continues position "
                    + cut.endPosition());
        }
        boolean lossless = oldCuts.size() == NodeCounts.REPLICAS_PER_PARTITION
                && site.callNode(source, FencedNode.CONTAINS, old.getValue()).contained();
        return new SetHandover(source, cut, lossless);
    }

    /**
     * Extends the other journals of the set, which end at {@code cuts}. A replica that is behind its primary's snapshot
     * would download that before it counts as a copy.
     */
    void extendPeers(SiteClient site, Map<NodeConfig, JournalCut> cuts) {
        cuts.forEach((peer, peerCut) -> {
            if (!peer.equals(source) && cut.endPosition() - peerCut.endPosition() <= MAX_PEER_COPY_LENGTH) {
                copyEntries(site, Map.entry(source, cut), peer, peerCut);
            }
        });
    }

    String describeLoss() {
        if (lossless) {
            return "nothing";
        }
        return cut.lastEntryNs() == 0
                ? "anything of this day"
                : "anything after " + Timestamps.format(cut.lastEntryNs());
    }

    /** Returns the new end of {@code target}, which is before that of {@code origin} if the journals have diverged. */
    private static JournalCut copyEntries(
            SiteClient site, Map.Entry<NodeConfig, JournalCut> origin, NodeConfig target, JournalCut targetCut) {
        JournalCut cut = targetCut;
        while (origin.getValue().toJournalEnd().isAfter(cut.toJournalEnd())) {
            JournalCut extended = site.callNode(
                    target, FencedNode.APPEND_ENTRIES, site.callNode(origin.getKey(), FencedNode.READ_ENTRIES, cut));
            if (extended.equals(cut)) {
                break;
            }
            cut = extended;
        }
        return cut;
    }
}
