package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.FeedDigest;
import com.wakefield.wex.checker.digest.FeedDigest.BookGroup;
import com.wakefield.wex.checker.digest.FeedDigest.CatchUp;
import com.wakefield.wex.checker.digest.FeedDigest.CurrentPeriod;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.reference.ReferenceBook;
import com.wakefield.wex.protocol.Symbols;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;

/** Compares what subscribers saw of one symbol with the reference book, as a replay advances that book. */
final class FeedVerifier {
    private final ReferenceBook book;
    private final PartitionOutages outages;
    private final Findings findings;
    private final Queue<GroupCursor> cursors =
            new PriorityQueue<>(Comparator.comparingLong(cursor -> cursor.symbolSequence));
    private final Queue<CatchUp> catchUps = new PriorityQueue<>(Comparator.comparingLong(CatchUp::symbolSequence));
    private final Queue<CurrentPeriod> currentPeriods =
            new PriorityQueue<>(Comparator.comparingLong(CurrentPeriod::symbolSequence));

    /** Of the current book, which many histories may have seen. */
    private final Int2ObjectHashMap<Long> digestsByDepth = new Int2ObjectHashMap<>();

    /** The lowest symbol sequence at which there is anything to check. */
    private long nextSequence;

    /** Starts at an empty {@code book}. */
    FeedVerifier(ReferenceBook book, List<FeedDigest> feeds, PartitionOutages outages, Findings findings) {
        this.book = book;
        this.outages = outages;
        this.findings = findings;
        for (FeedDigest feed : feeds) {
            feed.bookGroups().forEach(group -> cursors.add(new GroupCursor(group)));
            catchUps.addAll(feed.catchUps());
            currentPeriods.addAll(feed.currentPeriods());
            feed.currentPeriods().forEach(outages::addCurrentPeriod);
        }
        checkBooks();
    }

    static Map<Long, List<FeedDigest>> groupBySymbol(List<HistoryDigest> histories) {
        return histories.stream()
                .flatMap(history -> history.feeds().stream())
                .collect(Collectors.groupingBy(FeedDigest::symbol));
    }

    /** Checks the book as a whole input with the given timestamp left it. An auction counts as one input. */
    void onInputEnd(long timestampNs) {
        if (book.isInAuction()) {
            return;
        }
        checkStaleMarks(timestampNs);
        if (book.getSymbolSequence() >= nextSequence) {
            checkBooks();
            checkCatchUps(timestampNs);
            nextSequence = Math.min(
                    cursors.isEmpty() ? Long.MAX_VALUE : cursors.element().symbolSequence,
                    catchUps.isEmpty() ? Long.MAX_VALUE : catchUps.element().symbolSequence());
        }
    }

    boolean hasUncheckedBooks() {
        return !cursors.isEmpty();
    }

    /** Reports the books that are newer than the symbol's last event. */
    void onJournalEnd() {
        for (GroupCursor cursor : cursors) {
            addBookViolation(cursor.symbolSequence + " is past the last event, " + book.getSymbolSequence());
        }
    }

    private void checkBooks() {
        digestsByDepth.clear();
        while (!cursors.isEmpty() && cursors.element().symbolSequence <= book.getSymbolSequence()) {
            GroupCursor cursor = cursors.remove();
            cursor.digestSum += digestsByDepth.computeIfAbsent(cursor.group.depth(), book::computeDigest);
            if (cursor.symbolSequence < book.getSymbolSequence()) {
                addBookViolation(cursor.symbolSequence + " is from the middle of an input that ends at "
                        + book.getSymbolSequence());
            } else if (cursor.deltas.hasNext()) {
                cursor.symbolSequence += cursor.deltas.nextLong();
                cursors.add(cursor);
            } else if (cursor.digestSum != cursor.group.digestSum()) {
                long firstSequence = cursor.group.sequenceDeltas().iterator().nextLong();
                addBookViolation(
                        (firstSequence == cursor.symbolSequence ? "" : firstSequence + " to ") + cursor.symbolSequence
                                + " with depth " + cursor.group.depth() + " differs from the true book");
            }
        }
    }

    private void checkCatchUps(long timestampNs) {
        while (!catchUps.isEmpty() && catchUps.element().symbolSequence() < book.getSymbolSequence()) {
            CatchUp catchUp = catchUps.remove();
            if (timestampNs >= catchUp.startNs()) {
                continue;
            }
            if (catchUp.endNs() <= outages.computeDeadlineNs(catchUp)) {
                outages.recordPostponedDeadline();
                // The next book met a postponed deadline, so it must have every event from before the start.
                catchUps.add(CatchUp.createUnfinished(
                        catchUp.subscriber(), catchUp.nextSequence(), catchUp.startNs(), catchUp.limitNs()));
            } else {
                findings.addViolation(
                        Promise.FEED_CATCH_UP,
                        "subscriber " + catchUp.subscriber() + " still had " + Symbols.decode(book.getSymbol())
                                + " at symbolSequence " + catchUp.symbolSequence()
                                + " at its deadline; the next event was "
                                + TimeUnit.NANOSECONDS.toMillis(catchUp.startNs() - timestampNs)
                                + " ms old when load eased or reading resumed");
            }
        }
    }

    private void checkStaleMarks(long timestampNs) {
        while (!currentPeriods.isEmpty() && currentPeriods.element().symbolSequence() < book.getSymbolSequence()) {
            CurrentPeriod period = currentPeriods.remove();
            if (timestampNs < period.endNs()) {
                findings.addViolation(
                        Promise.FEED_STALE_MARK,
                        "subscriber " + period.subscriber() + " showed " + Symbols.decode(book.getSymbol())
                                + " at symbolSequence " + period.symbolSequence() + " as current for "
                                + TimeUnit.NANOSECONDS.toMillis(period.endNs() - timestampNs)
                                + " ms past the deadline of the next event");
            }
        }
    }

    private void addBookViolation(String sequenceAndProblem) {
        findings.addViolation(
                Promise.FEED_BOOKS,
                "a book of " + Symbols.decode(book.getSymbol()) + " at symbolSequence " + sequenceAndProblem);
    }

    /** The next book of a group, and the sum of the true digests of the books before it. */
    private static final class GroupCursor {
        final BookGroup group;
        final PrimitiveIterator.OfLong deltas;
        long symbolSequence;
        long digestSum;

        GroupCursor(BookGroup group) {
            this.group = group;
            this.deltas = group.sequenceDeltas().iterator();
            this.symbolSequence = deltas.nextLong();
        }
    }
}
