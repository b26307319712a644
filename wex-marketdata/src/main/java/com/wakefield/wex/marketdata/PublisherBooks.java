package com.wakefield.wex.marketdata;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookSide;
import com.wakefield.wex.client.feed.TradingStatus;
import com.wakefield.wex.config.Listing;
import com.wakefield.wex.marketdata.conflation.BookSource;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** A publisher's own copy of its partition's matcher, as the source of its conflated feed. */
final class PublisherBooks implements BookSource, AutoCloseable {
    private static final long ALL_SIDES = -1;

    private final MatchingEngine engine = new MatchingEngine(this::onReport);
    private final Conflator conflator;
    private final LevelCopier levelCopier = new LevelCopier();

    // By symbol, a bit set of the sides with an event since the last read. Walking a side is most of the cost of
    // publishing a book.
    private final Long2LongHashMap changedSides = new Long2LongHashMap(ALL_SIDES);
    private int publishedBookCount;
    private boolean current;

    PublisherBooks(EventLoop loop, List<Listing> listings) {
        conflator = new Conflator(loop, listings, this, FeedLimits.DEFAULTS);
    }

    MatchingEngine getEngine() {
        return engine;
    }

    Conflator getConflator() {
        return conflator;
    }

    /** Sets whether the matcher is at the end of the journal. While it is not, every book is published as stale. */
    void setCurrent(boolean current) {
        this.current = current;
        engine.getBooks().forEach(book -> conflator.markChanged(book.getSymbol(), book.getLastEventTimestampNs()));
    }

    /** Publishes the books that were listed since the last call, which no report announces. */
    void publishNewListings() {
        while (publishedBookCount < engine.getBooks().size()) {
            conflator.markChanged(engine.getBooks().get(publishedBookCount++).getSymbol(), 0);
        }
    }

    @Override
    public void subscribe(long symbol) {
        if (engine.findBook(symbol) != null) {
            conflator.markChanged(symbol, 0);
        }
    }

    @Override
    public void readBook(Book previous, Book target) {
        OrderBook book = requireNonNull(engine.findBook(target.getSymbol()));
        target.setLastEvent(book.getSymbolSequence(), book.getLastEventTimestampNs());
        target.setTrades(book.getVolume(), book.getTradeCount(), book.getLastTradePrice(), book.getLastTradeQuantity());
        target.setStatus(TradingStatus.TRADING);
        target.setStale(!current);
        readSide(book, Side.BUY, previous.getBids(), target.getBids());
        readSide(book, Side.SELL, previous.getAsks(), target.getAsks());
        changedSides.put(book.getSymbol(), 0);
    }

    @Override
    public void close() {
        engine.close();
    }

    private void readSide(OrderBook book, Side side, BookSide previous, BookSide target) {
        if ((changedSides.get(book.getSymbol()) & side.value()) == 0) {
            target.copyFrom(previous);
        } else {
            levelCopier.copySide(book, side, target);
        }
    }

    private void onReport(ReportDecoder report) {
        if (report.symbolSequence() != 0) {
            long symbol = report.symbol();
            long sides = changedSides.get(symbol);
            if ((sides & report.sideRaw()) == 0) {
                changedSides.put(symbol, sides | report.sideRaw());
            }
            if (sides == 0) {
                conflator.markChanged(symbol, report.timestampNs());
            }
        }
    }

    private static final class LevelCopier implements OrderBook.LevelVisitor {
        private @Nullable BookSide target;

        void copySide(OrderBook book, Side side, BookSide target) {
            this.target = target;
            target.clear();
            book.forEachLevel(side, Book.MAX_DEPTH, this);
        }

        @Override
        public void onLevel(int levelIndex, int price, long quantity, int orderCount) {
            requireNonNull(target).addLevel(price, quantity, orderCount);
        }
    }
}
