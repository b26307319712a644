package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.agrona.collections.LongArrayList;

/** The metrics that need a pass over all books. Publishers supply them, so that no replica's matcher has to pause. */
final class MarketMetrics {
    private static final int HOT_SYMBOL_COUNT = 10;

    /** Two readers that ask at nearly the same time get the same rates, instead of those of a very short window. */
    private static final long MIN_WINDOW_NS = MILLISECONDS.toNanos(900);

    private static final double NANOS_PER_SECOND = 1e9;

    private record SymbolRate(long symbol, double eventsPerSecond) {}

    private final PriorityQueue<SymbolRate> hottestSymbols =
            new PriorityQueue<>(Comparator.comparingDouble(SymbolRate::eventsPerSecond));

    /** By index in the engine's list of books, which only grows. */
    private final LongArrayList windowStartSequences = new LongArrayList();

    private long windowStartNs;

    void collectMetrics(MetricSink sink, MatchingEngine engine, long nowNs) {
        List<OrderBook> books = engine.getBooks();
        if (windowStartSequences.isEmpty() || nowNs - windowStartNs >= MIN_WINDOW_NS) {
            finishWindow(books, nowNs);
        }
        for (SymbolRate rate : hottestSymbols) {
            sink.addGauge(
                    "hot_symbol_events_per_second",
                    "The event rates of the partition's ten busiest symbols, since metrics were last read.",
                    rate.eventsPerSecond(),
                    "symbol",
                    Symbols.decode(rate.symbol()));
        }
        long tradeCount = 0;
        for (OrderBook book : books) {
            tradeCount += book.getTradeCount();
        }
        sink.addGauge("day_trades", "The partition's trades on this trading day.", tradeCount);
        sink.addGauge("resting_orders", "The open orders in the partition's books.", engine.getRestingOrderCount());
    }

    private void finishWindow(List<OrderBook> books, long nowNs) {
        double windowSeconds = (nowNs - windowStartNs) / NANOS_PER_SECOND;
        windowStartNs = nowNs;
        hottestSymbols.clear();
        double lowestRate = 0;
        for (int index = 0; index < windowStartSequences.size(); index++) {
            long sequence = books.get(index).getSymbolSequence();
            double rate = (sequence - windowStartSequences.setLong(index, sequence)) / windowSeconds;
            if (rate > lowestRate) {
                hottestSymbols.add(new SymbolRate(books.get(index).getSymbol(), rate));
                if (hottestSymbols.size() > HOT_SYMBOL_COUNT) {
                    lowestRate = hottestSymbols.remove().eventsPerSecond();
                }
            }
        }
        for (int index = windowStartSequences.size(); index < books.size(); index++) {
            windowStartSequences.addLong(books.get(index).getSymbolSequence());
        }
    }
}
