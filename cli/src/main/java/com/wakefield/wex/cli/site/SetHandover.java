package com.wakefield.wex.cli.site;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.cli.output.Timestamps;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.replication.backup.JournalCut;
import com.wakefield.wex.replication.backup.JournalEvidence;
import com.wakefield.wex.server.site.FencedNode;
import com.wakefield.wex.server.site.FencedNode.Entries;
import com.wakefield.wex.server.site.FencedNode.Range;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One replica set in a promotion: a journal of the new site, extended to the most advanced one of both sites. That
 * one's last entries may be uncommitted, but an election would have committed them too.
 *
 * @param keptCut the end of the entries of {@code source} that no known journal contradicts
 * @param lossCause empty if {@code source} provably has every saved entry
 */
record SetHandover(NodeConfig source, JournalCut cut, JournalCut keptCut, Optional<String> lossCause) {
    /** A replica that lacks more catches up sooner from a snapshot. */
    private static final long MAX_PEER_COPY_LENGTH = 16 << 20;

    /** The replicas of the set that have answered at one site, and whether that site was active last. */
    record Replicas(Map<NodeConfig, JournalEvidence> journals, boolean wasActive) {
        /** Selects the replicas of {@code setName}. */
        Replicas selectSet(String setName) {
            Map<NodeConfig, JournalEvidence> selected = new LinkedHashMap<>(journals);
            selected.values().removeIf(journal -> !journal.cut().replicaSet().equals(setName));
            return new Replicas(selected, wasActive);
        }
    }

    /** Copies each missing range from any replica that has it. */
    static SetHandover completeJournal(SiteClient client, Replicas own, Replicas old) {
        Map<NodeConfig, JournalEvidence> journals = new LinkedHashMap<>(own.journals());
        journals.putAll(old.journals());
        JournalEvidence best = Collections.max(journals.values(), comparing(JournalEvidence::toJournalEnd));
        NodeConfig source = Collections.max(
                        own.journals().entrySet(),
                        Map.Entry.comparingByValue(comparing((JournalEvidence journal) -> journal.isPrefixOf(best))
                                .thenComparing(JournalEvidence::toJournalEnd)))
                .getKey();
        JournalEvidence start = discardIfVoid(client, source, requireNonNull(journals.get(source)), best);
        journals.put(source, start);
        Map<NodeConfig, Long> commonPositions = new LinkedHashMap<>();
        journals.forEach((node, journal) -> commonPositions.put(node, journal.findCommonPosition(best)));
        JournalCut cut =
                start.isPrefixOf(best) ? copyEntries(client, commonPositions, source, start.cut()) : start.cut();
        JournalEvidence result = client.callNode(source, FencedNode.READ_EVIDENCE, new Empty());
        JournalCut keptCut = result.isPrefixOf(best)
                ? result.cut()
                : client.callNode(source, FencedNode.READ_CUT, new Range(0, result.findCommonPosition(best)));
        own.journals().forEach((peer, journal) -> {
            if (!peer.equals(source) && cut.endPosition() >= requireNonNull(commonPositions.get(peer))) {
                extendPeer(client, source, result, peer, discardIfVoid(client, peer, journal, best));
            }
        });
        Optional<String> lossCause = own.wasActive() || old.wasActive()
                ? findPossibleLoss(result, old, own).or(() -> findPossibleLoss(result, own, old))
                : Optional.of("the site that was active last has not answered");
        return new SetHandover(source, cut, keptCut, lossCause);
    }

    String describeLoss() {
        if (lossCause.isEmpty()) {
            return "nothing";
        }
        return keptCut.lastEntryNs() == 0
                ? "anything of this day"
                : "anything after " + Timestamps.format(keptCut.lastEntryNs());
    }

    /** Does what a standby replica does once it reaches the active site. Returns the journal that remains. */
    private static JournalEvidence discardIfVoid(
            SiteClient client, NodeConfig node, JournalEvidence journal, JournalEvidence best) {
        if (!journal.hasEntriesVoidedBy(best)
                || client.callNodes(List.of(node), FencedNode.DISCARD_JOURNAL, journal.cut())
                        .replies()
                        .isEmpty()) {
            return journal;
        }
        NodeReplies<JournalEvidence> emptied = client.pollNodes(
                List.of(node),
                FencedNode.READ_EVIDENCE,
                new Empty(),
                current -> current.cut().endPosition() == 0);
        return requireNonNull(SiteClient.requireAll(emptied, "a replica has not discarded its void entries")
                .get(node));
    }

    /** A replica that is behind its primary's snapshot would download that before it counts as a copy. */
    private static void extendPeer(
            SiteClient client, NodeConfig source, JournalEvidence result, NodeConfig peer, JournalEvidence journal) {
        long endPosition = result.cut().endPosition();
        if (journal.isPrefixOf(result) && endPosition - journal.cut().endPosition() <= MAX_PEER_COPY_LENGTH) {
            copyEntries(client, Map.of(source, endPosition), peer, journal.cut());
        }
    }

    private static Optional<String> findPossibleLoss(JournalEvidence result, Replicas site, Replicas otherSite) {
        if (!site.wasActive()) {
            return Optional.empty();
        }
        Collection<JournalEvidence> journals = site.journals().values();
        if (journals.size() < NodeCounts.REPLICAS_PER_PARTITION) {
            return Optional.of("only " + journals.size() + " of its old replicas have answered");
        }
        if (!Collections.max(journals, comparing(JournalEvidence::toJournalEnd)).isPrefixOf(result)) {
            return Optional.of("no old replica has supplied an entry that continues position "
                    + result.cut().endPosition());
        }
        return JournalEvidence.findPossibleLoss(journals, otherSite.journals().values());
    }

    /**
     * Extends {@code target} from the replicas of {@code limitPositions}, each up to its limit, and returns its end.
     */
    private static JournalCut copyEntries(
            SiteClient client, Map<NodeConfig, Long> limitPositions, NodeConfig target, JournalCut targetCut) {
        JournalCut cut = targetCut;
        long roundPosition;
        do {
            roundPosition = cut.endPosition();
            for (Map.Entry<NodeConfig, Long> origin : limitPositions.entrySet()) {
                while (cut.endPosition() < origin.getValue()) {
                    Entries entries = client.callNodes(
                                    List.of(origin.getKey()),
                                    FencedNode.READ_ENTRIES,
                                    new Range(cut.endPosition(), origin.getValue()))
                            .replies()
                            .get(origin.getKey());
                    JournalCut extended =
                            entries == null ? cut : client.callNode(target, FencedNode.APPEND_ENTRIES, entries);
                    if (extended.equals(cut)) {
                        break;
                    }
                    cut = extended;
                }
            }
        } while (cut.endPosition() > roundPosition);
        return cut;
    }
}
