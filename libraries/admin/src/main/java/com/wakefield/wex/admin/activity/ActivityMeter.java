package com.wakefield.wex.admin.activity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongCounterMap;

/**
 * Lists the sessions and symbols with the most messages, and the sessions with the most busy replies. Metrics need no
 * login, so they name no member.
 */
public final class ActivityMeter {
    /** Far above the console's rows, which sum all gateways' lists. Equals MAX_RANKING_LENGTH in cluster.js. */
    private static final int TOP_COUNT = 100;

    /** Two readers that ask at nearly the same time get the same rates, instead of those of a very short window. */
    private static final long MIN_WINDOW_NS = MILLISECONDS.toNanos(900);

    private static final double NANOS_PER_SECOND = 1e9;

    /** One session's counts in the present window. */
    public static final class MemberCounts {
        private long messageCount;
        private long busyCount;

        public void addMessages(int count) {
            messageCount += count;
        }

        public void addBusyReply() {
            busyCount++;
        }
    }

    private record Rate(String name, double perSecond) {}

    private final Int2ObjectHashMap<MemberCounts> countsBySession = new Int2ObjectHashMap<>();
    private final Long2LongCounterMap messageCountsBySymbol = new Long2LongCounterMap(0);
    private List<Rate> memberMessageRates = List.of();
    private List<Rate> memberBusyRates = List.of();
    private List<Rate> symbolMessageRates = List.of();
    private long windowStartNs;

    public ActivityMeter(long nowNs) {
        windowStartNs = nowNs;
    }

    public MemberCounts getMemberCounts(int session) {
        return countsBySession.computeIfAbsent(session, unused -> new MemberCounts());
    }

    /** {@code symbol} must be listed, which bounds the memory. */
    public void addSymbolMessages(long symbol, int count) {
        messageCountsBySymbol.addAndGet(symbol, count);
    }

    public void collectMetrics(MetricSink sink, long nowNs) {
        if (nowNs - windowStartNs >= MIN_WINDOW_NS) {
            finishWindow((nowNs - windowStartNs) / NANOS_PER_SECOND);
            windowStartNs = nowNs;
        }
        memberMessageRates.forEach(rate -> sink.addGauge(
                "hot_member_messages_per_second",
                "The request rates of the 100 sessions that send most, since metrics were last read.",
                rate.perSecond,
                "session",
                rate.name));
        memberBusyRates.forEach(rate -> sink.addGauge(
                "hot_member_busy_replies_per_second",
                "The rates of the 100 sessions that get the most busy replies, since metrics were last read.",
                rate.perSecond,
                "session",
                rate.name));
        symbolMessageRates.forEach(rate -> sink.addGauge(
                "hot_symbol_messages_per_second",
                "The request rates of the 100 busiest symbols, refused ones included, since metrics were last read.",
                rate.perSecond,
                "symbol",
                rate.name));
    }

    private void finishWindow(double windowSeconds) {
        TopRates messages = new TopRates(windowSeconds);
        TopRates busyReplies = new TopRates(windowSeconds);
        TopRates symbols = new TopRates(windowSeconds);
        countsBySession.forEachInt((session, counts) -> {
            if (messages.admitsCount(counts.messageCount)) {
                messages.addCount(Integer.toString(session), counts.messageCount);
            }
            if (busyReplies.admitsCount(counts.busyCount)) {
                busyReplies.addCount(Integer.toString(session), counts.busyCount);
            }
            counts.messageCount = 0;
            counts.busyCount = 0;
        });
        messageCountsBySymbol.forEach((symbol, count) -> {
            if (symbols.admitsCount(count)) {
                symbols.addCount(Symbols.decode(symbol), count);
            }
        });
        messageCountsBySymbol.clear();
        memberMessageRates = List.copyOf(messages.rates);
        memberBusyRates = List.copyOf(busyReplies.rates);
        symbolMessageRates = List.copyOf(symbols.rates);
    }

    private static final class TopRates {
        private final PriorityQueue<Rate> rates = new PriorityQueue<>(Comparator.comparingDouble(Rate::perSecond));
        private final double windowSeconds;

        TopRates(double windowSeconds) {
            this.windowSeconds = windowSeconds;
        }

        boolean admitsCount(long count) {
            return count / windowSeconds > (rates.size() < TOP_COUNT ? 0 : rates.element().perSecond);
        }

        void addCount(String name, long count) {
            rates.add(new Rate(name, count / windowSeconds));
            if (rates.size() > TOP_COUNT) {
                rates.remove();
            }
        }
    }
}
