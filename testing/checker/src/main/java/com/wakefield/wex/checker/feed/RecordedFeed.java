package com.wakefield.wex.checker.feed;

import com.wakefield.wex.checker.digest.FeedDigest;
import com.wakefield.wex.checker.digest.FeedObservations;
import com.wakefield.wex.checker.digest.FeedObservations.BookGroup;
import com.wakefield.wex.checker.digest.FeedObservations.CatchUp;
import com.wakefield.wex.checker.digest.FeedObservations.CurrentPeriod;
import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.Violations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * What the subscribers of all histories saw of one symbol, for one replay by a {@link FeedVerifier}. The work that
 * grows with the number of histories is done here, before and after that replay, and can run in parallel for all
 * symbols.
 */
public final class RecordedFeed {
    final List<TrueBooks> trueBooks = new ArrayList<>();
    final Queue<CatchUp> catchUps = new PriorityQueue<>(Comparator.comparingLong(CatchUp::symbolSequence));
    final Queue<CurrentPeriod> currentPeriods =
            new PriorityQueue<>(Comparator.comparingLong(CurrentPeriod::symbolSequence));

    private final long symbol;
    private final List<FeedDigest> digests;

    public RecordedFeed(long symbol, List<FeedDigest> digests) {
        this.symbol = symbol;
        this.digests = digests;
        Int2ObjectHashMap<LongHashSet> sequencesByDepth = new Int2ObjectHashMap<>();
        for (FeedDigest digest : digests) {
            FeedObservations observations = digest.unpackObservations();
            for (BookGroup group : observations.bookGroups()) {
                LongHashSet sequences = sequencesByDepth.computeIfAbsent(group.depth(), unused -> new LongHashSet());
                for (long sequence : group.sequences()) {
                    sequences.add(sequence);
                }
            }
            catchUps.addAll(observations.catchUps());
            currentPeriods.addAll(observations.currentPeriods());
        }
        sequencesByDepth.forEachInt((depth, sequences) -> trueBooks.add(new TrueBooks(symbol, depth, sequences)));
    }

    public static Map<Long, List<FeedDigest>> groupBySymbol(List<HistoryDigest> histories) {
        return histories.stream()
                .flatMap(history -> history.feeds().stream())
                .collect(Collectors.groupingBy(FeedDigest::symbol));
    }

    public long getSymbol() {
        return symbol;
    }

    /** Compares the received books up to {@code maxSequence} with the true ones that the replay has recorded. */
    public List<Violations> checkBooks(long maxSequence) {
        Findings findings = new Findings();
        Int2ObjectHashMap<Consumer<BookGroup>> checksByDepth = new Int2ObjectHashMap<>();
        trueBooks.forEach(books -> checksByDepth.put(books.getDepth(), books.createGroupCheck(maxSequence, findings)));
        for (FeedDigest digest : digests) {
            for (BookGroup group : digest.unpackObservations().bookGroups()) {
                checksByDepth.get(group.depth()).accept(group);
            }
        }
        return findings.getViolations();
    }
}
