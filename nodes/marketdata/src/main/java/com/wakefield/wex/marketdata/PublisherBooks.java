package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookSide;
import com.wakefield.wex.client.feed.TradingStatus;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.marketdata.conflation.BookRecords;
import com.wakefield.wex.marketdata.conflation.BookSource;
import com.wakefield.wex.marketdata.conflation.BookTopics;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.prefetch.DepthPrefetcher;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.Arrays;
import java.util.List;

/**
 * Publishes the books of a publisher's matcher. It polls the subscribed books, because at a surge nearly all change in
 * every interval, and tracking changes would cost a cache miss for each order. Each poll covers one slice of the books,
 * so that it does not delay the journal and the ITCH feed for long.
 */
final class PublisherBooks implements BookSource {
    private static final int SLICE_COUNT = 5;
    private static final int BATCH_CAPACITY = 32;

    private final EventLoop loop;
    private final Conflator conflator;
    private final BookTopics topics;
    private final long pollIntervalNs;
    private final Timer pollTimer;
    private final DepthPrefetcher levelPrefetcher = new DepthPrefetcher();
    private final Book scratchBook = new Book(0);
    private final OrderBook.LevelVisitor bidCopier = createCopier(scratchBook.getBids());
    private final OrderBook.LevelVisitor askCopier = createCopier(scratchBook.getAsks());
    private final int[] batchTopicIndexes = new int[BATCH_CAPACITY];

    /** By slice, the timestamp of the first entry since its last poll, or 0 if there was none. */
    private final long[] sliceChangedSinceNs = new long[SLICE_COUNT];

    /** By slice with such an entry, the time that was confirmed before it. */
    private final long[] sliceConfirmedNs = new long[SLICE_COUNT];

    /** By topic. An element is null until its symbol is listed. */
    private OrderBook[] orderBooks;

    /** The topic whose book was due while its auction ran, or {@link BookTopics#NO_TOPIC}. */
    private int withheldTopicIndex = BookTopics.NO_TOPIC;

    private MatchingEngine engine;
    private int nextSlice;
    private int listedBookCount;

    private boolean current;
    private long confirmedNs;

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private long loadedSum;

    PublisherBooks(EventLoop loop, MatchingEngine engine, List<Listing> listings, int intervalMs) {
        this.loop = loop;
        this.engine = engine;
        this.conflator = new Conflator(loop, listings, this, FeedLimits.DEFAULTS);
        this.topics = conflator.getTopics();
        this.orderBooks = new OrderBook[topics.getCount()];
        this.pollIntervalNs = MILLISECONDS.toNanos(intervalMs) / SLICE_COUNT;
        this.pollTimer = loop.createTimer(this::pollNextSlice);
    }

    Conflator getConflator() {
        return conflator;
    }

    /** Continues with another matcher, which must not be behind the previous one. Call {@link #setCurrent} next. */
    void setEngine(MatchingEngine newEngine) {
        engine = newEngine;
        listedBookCount = 0;
    }

    /** Sets whether the matcher is at the end of the journal. While it is not, every book is published as stale. */
    void setCurrent(boolean current) {
        this.current = current;
        addNewListings();
        for (int topicIndex = 0; topicIndex < topics.getCount(); topicIndex++) {
            onRequestedDepthChange(topicIndex);
        }
    }

    /** Notes that the matcher has applied every entry that was saved before the monotonic time {@code timeNs}. */
    void setConfirmedNs(long timeNs) {
        confirmedNs = timeNs;
    }

    /** Notes that the matcher has applied an entry. */
    void onEntryApplied(long timestampNs) {
        for (int slice = 0; slice < SLICE_COUNT; slice++) {
            if (sliceChangedSinceNs[slice] == 0) {
                sliceChangedSinceNs[slice] = timestampNs;
                sliceConfirmedNs[slice] = confirmedNs;
            }
        }
        addNewListings();
        releaseWithheldBook();
        if (!pollTimer.isScheduled()) {
            schedulePoll();
        }
    }

    @Override
    public void onRequestedDepthChange(int topicIndex) {
        if (isPublished(topicIndex)) {
            publishBook(topicIndex, sliceChangedSinceNs[topicIndex / BATCH_CAPACITY % SLICE_COUNT]);
        }
    }

    /** The next slice has waited longest for its poll. */
    @Override
    public long refreshConfirmedNs(long nowNs) {
        long publishedNs = sliceChangedSinceNs[nextSlice] == 0 ? confirmedNs : sliceConfirmedNs[nextSlice];
        return current ? Math.min(nowNs, publishedNs) : nowNs;
    }

    private boolean isPublished(int topicIndex) {
        return topics.getRequestedDepth(topicIndex) > 0 && orderBooks[topicIndex] != null;
    }

    /** Starts to publish the books that the matcher has listed. */
    void addNewListings() {
        while (listedBookCount < engine.getBooks().size()) {
            OrderBook book = engine.getBooks().get(listedBookCount++);
            int topicIndex = conflator.findOrAddTopic(book.getSymbol());
            if (topicIndex == orderBooks.length) {
                orderBooks = Arrays.copyOf(orderBooks, 2 * topics.getCount());
            }
            orderBooks[topicIndex] = book;
            onRequestedDepthChange(topicIndex);
        }
    }

    /** Aligns to multiples of the interval, so that late timers do not lengthen it. */
    private void schedulePoll() {
        pollTimer.schedule(pollIntervalNs - loop.getNowNs() % pollIntervalNs);
    }

    private void pollNextSlice() {
        for (int startIndex = nextSlice * BATCH_CAPACITY;
                startIndex < topics.getCount();
                startIndex += SLICE_COUNT * BATCH_CAPACITY) {
            pollBatch(startIndex, Math.min(topics.getCount(), startIndex + BATCH_CAPACITY));
        }
        sliceChangedSinceNs[nextSlice] = 0;
        nextSlice = (nextSlice + 1) % SLICE_COUNT;
        if (sliceChangedSinceNs[nextSlice] != 0) {
            schedulePoll();
        }
    }

    /** Each step has a short loop of its own, so that the cache misses of the books overlap. */
    private void pollBatch(int startIndex, int endIndex) {
        int count = 0;
        for (int topicIndex = startIndex; topicIndex < endIndex; topicIndex++) {
            if (isPublished(topicIndex)) {
                batchTopicIndexes[count++] = topicIndex;
            }
        }
        BookRecords records = topics.getRecords();
        for (int index = 0; index < count; index++) {
            OrderBook book = orderBooks[batchTopicIndexes[index]];
            loadedSum += book.getSymbolSequence() + book.getTradeCount() + records.loadTop(batchTopicIndexes[index]);
        }
        int changedCount = 0;
        for (int index = 0; index < count; index++) {
            int topicIndex = batchTopicIndexes[index];
            if (orderBooks[topicIndex].getSymbolSequence() != records.getSequence(topicIndex)) {
                batchTopicIndexes[changedCount++] = topicIndex;
            }
        }
        for (int index = 0; index < changedCount; index++) {
            int topicIndex = batchTopicIndexes[index];
            levelPrefetcher.addBook(orderBooks[topicIndex], topics.getRequestedDepth(topicIndex));
            if (topics.getRequestedDepth(topicIndex) > Book.TOP_DEPTH) {
                loadedSum += records.loadDeepLevels(topicIndex);
            }
        }
        levelPrefetcher.loadLevels();
        for (int index = 0; index < changedCount; index++) {
            publishBook(batchTopicIndexes[index], sliceChangedSinceNs[nextSlice]);
        }
    }

    private void publishBook(int topicIndex, long changedSinceNs) {
        OrderBook book = orderBooks[topicIndex];
        if (book.isAuctionRunning()) {
            withholdBook(topicIndex);
            return;
        }
        int depth = topics.getRequestedDepth(topicIndex);
        scratchBook.setLastEvent(book.getSymbolSequence(), book.getLastEventTimestampNs());
        scratchBook.setTrades(
                book.getVolume(), book.getTradeCount(), book.getLastTradePrice(), book.getLastTradeQuantity());
        scratchBook.setStatus(TradingStatus.of(book.getStatus()));
        scratchBook.setHaltReason(book.getStatusReason());
        scratchBook.getImbalance().copyFrom(engine.computeImbalance(book));
        scratchBook.setBands(book.getLowerBand(), book.getUpperBand());
        scratchBook.setShortSaleRestricted(book.shortSales.isInEffect());
        scratchBook.setStale(!current);
        scratchBook.getBids().clear();
        scratchBook.getAsks().clear();
        book.forEachLevel(Side.BUY, depth, bidCopier);
        book.forEachLevel(Side.SELL, depth, askCopier);
        conflator.publishBook(topicIndex, scratchBook, depth, changedSinceNs);
    }

    /** Subscribers keep the book from before an auction until its last report. */
    private void withholdBook(int topicIndex) {
        withheldTopicIndex = topicIndex;
        if (!current && topics.getAvailableDepth(topicIndex) > 0) {
            conflator.markStale(topicIndex);
        }
    }

    /** An extended auction ends without an event, so no poll would notice it. */
    private void releaseWithheldBook() {
        int topicIndex = withheldTopicIndex;
        if (topicIndex != BookTopics.NO_TOPIC && !orderBooks[topicIndex].isAuctionRunning()) {
            withheldTopicIndex = BookTopics.NO_TOPIC;
            onRequestedDepthChange(topicIndex);
        }
    }

    private static OrderBook.LevelVisitor createCopier(BookSide target) {
        return (levelIndex, price, quantity, orderCount) -> target.addLevel(price, quantity, orderCount);
    }
}
