package com.wakefield.wex.matching.volatility;

import static com.wakefield.wex.matching.book.RecordPool.NULL;

import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.Request;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.PriceLevels;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.auction.VolatilityRules;
import java.util.BitSet;

/** Tracks which symbols of a partition have active {@link PriceBands}. Bits are by listing index. */
public final class BandedBooks {
    public VolatilityRules rules = VolatilityRules.INITIAL;

    final BitSet activeBooks = new BitSet();

    /** At least the symbols that have an order through a band. */
    final BitSet cancelingBooks = new BitSet();

    private final PriceLevels levels;

    public BandedBooks(PriceLevels levels) {
        this.levels = levels;
    }

    public boolean needsTimer() {
        return !activeBooks.isEmpty();
    }

    public boolean needsStep() {
        return !cancelingBooks.isEmpty();
    }

    /** Call this after a change of the status or the bands of {@code book}. */
    public void updateBook(OrderBook book) {
        PriceBands bands = book.bands;
        if (bands != null && book.status != MarketStatus.OPEN) {
            bands.deactivate();
        } else if (bands != null && !bands.isActive()) {
            bands.activate();
        }
        activeBooks.set(book.getListingIndex(), book.getUpperBand() != 0);
        cancelingBooks.set(book.getListingIndex(), findOrderThroughBand(book) != NULL);
    }

    /** Returns the handle of the best bid above the upper band, else of the best offer below the lower, or NULL. */
    public int findOrderThroughBand(OrderBook book) {
        if (book.getUpperBand() == 0) {
            return NULL;
        }
        int handle = findOrderThrough(book, Request.BUY, book.getUpperBand());
        return handle != NULL ? handle : findOrderThrough(book, Request.SELL, book.getLowerBand());
    }

    /** Displayed orders come before hidden ones. */
    private int findOrderThrough(OrderBook book, short side, int band) {
        int handle = findOrderThrough(Book.getSide(book.getAddress(), side), band);
        return handle != NULL ? handle : findOrderThrough(book.getHiddenSide(side), band);
    }

    private int findOrderThrough(long side, int band) {
        return BookSide.getBestKey(side) < BookSide.toKey(side, band) ? levels.getFirstOrder(side) : NULL;
    }
}
