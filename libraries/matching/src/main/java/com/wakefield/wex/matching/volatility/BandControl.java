package com.wakefield.wex.matching.volatility;

import com.wakefield.wex.matching.BookEventPublisher;
import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.Matcher;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.ReportWriter;
import com.wakefield.wex.matching.StatusControl;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.RecordPool;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.Reason;
import java.util.BitSet;
import java.util.Objects;

/** Moves price bands, makes each move an event, cancels the orders that are then through a band, and pauses symbols. */
public final class BandControl {
    private final MarketState state;
    private final BandedBooks bandedBooks;
    private final Matcher matcher;
    private final StatusControl statuses;
    private final ReportWriter reports;
    private final BookEventPublisher bookEvents;

    public BandControl(
            MarketState state,
            Matcher matcher,
            StatusControl statuses,
            ReportWriter reports,
            BookEventPublisher bookEvents) {
        this.state = state;
        this.bandedBooks = state.bandedBooks;
        this.matcher = matcher;
        this.statuses = statuses;
        this.reports = reports;
        this.bookEvents = bookEvents;
    }

    /** The first bands of a new listing are no event. */
    public void setTier(OrderBook book, int tier, boolean isNewListing) {
        if (tier != book.getLuldTier()) {
            long previousBands = packBands(book);
            book.bands = tier == 0 ? null : new PriceBands(book, tier);
            state.updateRestrictions(book);
            if (!isNewListing) {
                recordChange(book, previousBands);
            }
        }
    }

    public void onReferencePriceChanged(OrderBook book) {
        if (book.bands != null) {
            long previousBands = packBands(book);
            book.bands.restart();
            recordChange(book, previousBands);
        }
    }

    public void onTradeBroken(OrderBook book, long tradeNumber, int price, boolean isRemovedFromMean) {
        if (book.bands != null) {
            long previousBands = packBands(book);
            book.bands.removeTrade(tradeNumber, price, isRemovedFromMean, state.rules);
            recordChange(book, previousBands);
        }
    }

    /** Call this after the journaled time has advanced. */
    public void advanceTime() {
        BitSet activeBooks = bandedBooks.activeBooks;
        for (int index = activeBooks.nextSetBit(0); index >= 0; index = activeBooks.nextSetBit(index + 1)) {
            OrderBook book = state.books.get(index);
            long previousBands = packBands(book);
            if (Objects.requireNonNull(book.bands).advanceTime(state.auctions.timeNs, bandedBooks.rules, state.rules)) {
                state.auctions.scheduleReopening(book, HaltReason.VOLATILITY, bandedBooks.rules.pauseMs());
                statuses.updateStatus(book);
            } else {
                recordChange(book, previousBands);
            }
        }
        runStep();
    }

    /** Cancels up to a step's number of the orders that are through a band. */
    public void runStep() {
        int remainingCount = Math.min(AuctionRules.MAX_STEP_SIZE, state.rules.maxSweepOrders());
        while (bandedBooks.needsStep()) {
            OrderBook book = state.books.get(bandedBooks.cancelingBooks.nextSetBit(0));
            int handle = bandedBooks.findOrderThroughBand(book);
            if (handle == RecordPool.NULL) {
                bandedBooks.cancelingBooks.clear(book.getListingIndex());
            } else if (remainingCount-- == 0) {
                return;
            } else {
                matcher.cancelRestingOrder(book.getAddress(), handle, Reason.PRICE_BAND);
            }
        }
    }

    private void recordChange(OrderBook book, long previousBands) {
        if (packBands(book) != previousBands) {
            bandedBooks.updateBook(book);
            Book.recordEvent(book.getAddress(), reports.getTimestampNs());
            bookEvents.publishBands(book);
        }
    }

    private static long packBands(OrderBook book) {
        return ((long) book.getUpperBand() << Integer.SIZE) | book.getLowerBand();
    }
}
