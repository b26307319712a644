package com.wakefield.wex.checker.feed;

import com.wakefield.wex.checker.digest.FeedObservations.CatchUp;
import com.wakefield.wex.checker.digest.FeedObservations.CurrentPeriod;
import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.reference.ReferenceBook;
import com.wakefield.wex.protocol.Symbols;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Follows the reference book of one symbol through a replay: records its true books, and checks the feed's timing. */
public final class FeedVerifier {
    private final ReferenceBook book;
    private final List<TrueBooks> trueBooks;
    private final Queue<CatchUp> catchUps;
    private final Queue<CurrentPeriod> currentPeriods;
    private final PartitionOutages outages;
    private final Findings findings;

    /** The lowest symbol sequence at which there is anything to check. */
    private long nextSequence;

    /** Starts at an empty {@code book}. */
    public FeedVerifier(ReferenceBook book, RecordedFeed feed, PartitionOutages outages, Findings findings) {
        this.book = book;
        this.trueBooks = feed.trueBooks;
        this.catchUps = feed.catchUps;
        this.currentPeriods = feed.currentPeriods;
        this.outages = outages;
        this.findings = findings;
        currentPeriods.forEach(outages::addCurrentPeriod);
        trueBooks.forEach(books -> books.recordBook(book, findings));
    }

    /** Checks the book as a whole input with the given timestamp left it. An auction counts as one input. */
    public void onInputEnd(long timestampNs) {
        if (book.isInAuction() || book.getSymbolSequence() < nextSequence) {
            return;
        }
        checkStaleMarks(timestampNs);
        checkCatchUps(timestampNs);
        nextSequence = Math.min(
                catchUps.isEmpty() ? Long.MAX_VALUE : catchUps.element().symbolSequence(),
                currentPeriods.isEmpty()
                        ? Long.MAX_VALUE
                        : currentPeriods.element().symbolSequence());
        for (TrueBooks books : trueBooks) {
            books.recordBook(book, findings);
            nextSequence = Math.min(nextSequence, books.getNextSequence());
        }
    }

    public boolean hasUncheckedBooks() {
        return !trueBooks.stream().allMatch(TrueBooks::isComplete);
    }

    public void onJournalEnd() {
        trueBooks.forEach(books -> books.checkComplete(book, findings));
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
}
