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
import org.jspecify.annotations.Nullable;

/** A publisher's own copy of its partition's matcher, as the source of its conflated feed. */
final class PublisherBooks implements BookSource, AutoCloseable {
    private final MatchingEngine engine = new MatchingEngine(this::onReport);
    private final Conflator conflator;
    private final LevelCopier levelCopier = new LevelCopier();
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
    public void readBook(Book target) {
        OrderBook book = requireNonNull(engine.findBook(target.getSymbol()));
        target.setLastEvent(book.getSymbolSequence(), book.getLastEventTimestampNs());
        target.setTrades(book.getVolume(), book.getTradeCount(), book.getLastTradePrice(), book.getLastTradeQuantity());
        target.setStatus(TradingStatus.TRADING);
        target.setStale(!current);
        levelCopier.copySide(book, Side.BUY, target.getBids());
        levelCopier.copySide(book, Side.SELL, target.getAsks());
    }

    @Override
    public void close() {
        engine.close();
    }

    private void onReport(ReportDecoder report) {
        if (report.symbolSequence() != 0) {
            conflator.markChanged(report.symbol(), report.timestampNs());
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
