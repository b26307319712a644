package com.wakefield.wex.marketdata;

import com.wakefield.wex.marketdata.conflation.BookTopics;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;

/**
 * Loads the topic indexes and {@link OrderBook} views of an entry's symbols, so that their cache misses overlap. The
 * matcher does not prefetch them, because only a publisher's listeners use them.
 */
final class OrderBookPrefetcher implements InputHandler {
    private static final int BATCH_CAPACITY = 64;

    private final BookTopics topics;
    private final OrderBook[] orderBooks;
    private final Frame frame = new Frame();
    private final OrderInputDecoder orderInput = new OrderInputDecoder();
    private final long[] symbols = new long[BATCH_CAPACITY];
    private final int[] topicIndexes = new int[BATCH_CAPACITY];
    private int symbolCount;

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private long loadedSum;

    /** {@code orderBooks} is indexed by topic, and has null for a symbol that is not listed yet. */
    OrderBookPrefetcher(BookTopics topics, OrderBook[] orderBooks) {
        this.topics = topics;
        this.orderBooks = orderBooks;
    }

    void prefetchEntry(LogRecord entry) {
        entry.forEachInput(frame, this);
        loadBatch();
    }

    @Override
    public void onInput(long timestampNs, Frame input) {
        if (input.getType() == OrderInputDecoder.TEMPLATE_ID) {
            symbols[symbolCount++] = input.decode(orderInput).request().symbol();
            if (symbolCount == BATCH_CAPACITY) {
                loadBatch();
            }
        }
    }

    private void loadBatch() {
        for (int index = 0; index < symbolCount; index++) {
            topicIndexes[index] = topics.findIndex(symbols[index]);
        }
        for (int index = 0; index < symbolCount; index++) {
            int topicIndex = topicIndexes[index];
            if (topicIndex != BookTopics.NO_TOPIC && orderBooks[topicIndex] != null) {
                loadedSum += orderBooks[topicIndex].getListingIndex() + orderBooks[topicIndex].getSymbol();
            }
        }
        symbolCount = 0;
    }
}
