package com.wakefield.wex.marketdata;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookPrefetcher;
import com.wakefield.wex.client.feed.BookSide;
import com.wakefield.wex.client.feed.TradingStatus;
import com.wakefield.wex.config.Listing;
import com.wakefield.wex.marketdata.conflation.BookSource;
import com.wakefield.wex.marketdata.conflation.BookTopics;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.EventLoop;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A publisher's own copy of its partition's matcher, as the source of its conflated feed. */
final class PublisherBooks implements BookSource, AutoCloseable {
    private static final byte ALL_SIDES = -1;

    private final MatchingEngine engine = new MatchingEngine(this::onReport);
    private final Conflator conflator;
    private final BookTopics topics;
    private final LevelCopier levelCopier = new LevelCopier();
    private final BookPrefetcher prefetcher = new BookPrefetcher();

    // By topic. An order book is null until its symbol is listed.
    private final OrderBook[] orderBooks;
    private final Book[] books;

    // By topic, a bit set of the sides with an event since the last read. Walking a side is most of the cost of
    // publishing a book.
    private final byte[] changedSides;
    private final OrderBookPrefetcher orderBookPrefetcher;
    private int publishedBookCount;
    private boolean current;

    PublisherBooks(EventLoop loop, List<Listing> listings) {
        conflator = new Conflator(loop, listings, this, FeedLimits.DEFAULTS);
        topics = conflator.getTopics();
        orderBooks = new OrderBook[topics.getCount()];
        orderBookPrefetcher = new OrderBookPrefetcher(topics, orderBooks);
        books = topics.createEmptyBooks();
        changedSides = new byte[topics.getCount()];
        Arrays.fill(changedSides, ALL_SIDES);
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
        engine.getBooks().forEach(book -> publishBook(book, book.getLastEventTimestampNs()));
    }

    void prefetchOrderBooks(LogRecord entry) {
        orderBookPrefetcher.prefetchEntry(entry);
    }

    /** Publishes the books that were listed since the last call, which no report announces. */
    void publishNewListings() {
        while (publishedBookCount < engine.getBooks().size()) {
            publishBook(engine.getBooks().get(publishedBookCount++), 0);
        }
    }

    @Override
    public void subscribe(int topicIndex) {
        OrderBook book = engine.findBook(topics.getSymbol(topicIndex));
        if (book != null) {
            publishBook(book, 0);
        }
    }

    @Override
    public Book getBook(int topicIndex) {
        if (changedSides[topicIndex] != 0) {
            readTotals(topicIndex);
            readSide(topicIndex, Side.BUY, Book.MAX_DEPTH);
            readSide(topicIndex, Side.SELL, Book.MAX_DEPTH);
            changedSides[topicIndex] = 0;
        }
        return books[topicIndex];
    }

    // Each pass is short enough for the cache misses of consecutive books to overlap. getBook repeats the reads.
    @Override
    public void prefetchBooks(int[] topicIndexes, int count, int depth) {
        prefetcher.prefetchBooks(books, topicIndexes, count, Book.MAX_DEPTH);
        for (int index = 0; index < count; index++) {
            if (changedSides[topicIndexes[index]] != 0) {
                readTotals(topicIndexes[index]);
            }
        }
        for (int index = 0; index < count; index++) {
            readSide(topicIndexes[index], Side.BUY, Book.TOP_DEPTH);
            readSide(topicIndexes[index], Side.SELL, Book.TOP_DEPTH);
        }
    }

    @Override
    public void close() {
        engine.close();
    }

    private void publishBook(OrderBook book, long changedSinceNs) {
        int topicIndex = topics.findIndex(book.getSymbol());
        if (topicIndex != BookTopics.NO_TOPIC) {
            orderBooks[topicIndex] = book;
            changedSides[topicIndex] = ALL_SIDES;
            conflator.markChanged(topicIndex, changedSinceNs);
        }
    }

    private void readTotals(int topicIndex) {
        OrderBook book = orderBooks[topicIndex];
        Book target = books[topicIndex];
        target.setLastEvent(book.getSymbolSequence(), book.getLastEventTimestampNs());
        target.setTrades(book.getVolume(), book.getTradeCount(), book.getLastTradePrice(), book.getLastTradeQuantity());
        target.setStatus(TradingStatus.TRADING);
        target.setStale(!current);
    }

    private void readSide(int topicIndex, Side side, int depth) {
        if ((changedSides[topicIndex] & side.value()) != 0) {
            Book target = books[topicIndex];
            levelCopier.copySide(
                    orderBooks[topicIndex], side, depth, side == Side.BUY ? target.getBids() : target.getAsks());
        }
    }

    private void onReport(ReportDecoder report) {
        // A standby has no subscriptions and tracks no changes: a topic's first subscriber causes a whole read.
        if (!conflator.hasSubscriptions() || report.symbolSequence() == 0) {
            return;
        }
        int topicIndex = topics.findIndex(report.symbol());
        if (topicIndex != BookTopics.NO_TOPIC) {
            byte sides = changedSides[topicIndex];
            changedSides[topicIndex] = (byte) (sides | report.sideRaw());
            if (sides == 0) {
                conflator.markChanged(topicIndex, report.timestampNs());
            }
        }
    }

    private static final class LevelCopier implements OrderBook.LevelVisitor {
        private @Nullable BookSide target;

        void copySide(OrderBook book, Side side, int depth, BookSide target) {
            this.target = target;
            target.clear();
            book.forEachLevel(side, depth, this);
        }

        @Override
        public void onLevel(int levelIndex, int price, long quantity, int orderCount) {
            requireNonNull(target).addLevel(price, quantity, orderCount);
        }
    }
}
