package com.wakefield.wex.checker;

import com.wakefield.wex.checker.SymbolReplay.RequestTerms;
import com.wakefield.wex.checker.digest.FeedDigest;
import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.StreamDigest.StreamId;
import com.wakefield.wex.checker.feed.RecordedFeed;
import com.wakefield.wex.checker.history.Futures;
import com.wakefield.wex.checker.history.History;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.checker.history.HistoryMerger;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** Checks matching, fills and feeds from the histories alone. An instance covers one shard of the symbols. */
final class EventReplay {
    private static final int MAX_SHARD_COUNT = 8;
    private static final int MIN_REPORTS_PER_SHARD = 500_000;

    /** Bounds the memory for events whose predecessor or counterpart went to a session outside the histories. */
    private static final int MAX_BUFFERED_EVENT_COUNT = 2_000_000;

    private final int shardIndex;
    private final int shardCount;
    private final Findings findings = new Findings();
    private final Long2ObjectHashMap<SymbolReplay> symbols = new Long2ObjectHashMap<>();
    private final Long2LongHashMap lastSequencesByStream = new Long2LongHashMap(0);
    private final Map<TradeId, Fill> unpairedFills = new HashMap<>();
    private int bufferedEventCount;

    private EventReplay(int shardIndex, int shardCount) {
        this.shardIndex = shardIndex;
        this.shardCount = shardCount;
    }

    /** Replays {@code histories}, and checks the feeds of {@code digests} against the result. */
    static void checkEvents(
            List<? extends History> histories, List<HistoryDigest> digests, Executor executor, Findings findings) {
        long reportCount =
                digests.stream().mapToLong(HistoryDigest::reportCount).sum();
        int shardCount = (int) Math.min(
                1 + reportCount / MIN_REPORTS_PER_SHARD,
                Math.min(MAX_SHARD_COUNT, Runtime.getRuntime().availableProcessors()));
        Map<Long, List<FeedDigest>> feeds = RecordedFeed.groupBySymbol(digests);
        List<SymbolReplay> replays = new ArrayList<>();
        for (EventReplay shard : Futures.mapInParallel(
                IntStream.range(0, shardCount).boxed().toList(),
                shardIndex -> new EventReplay(shardIndex, shardCount).replayShard(histories, feeds),
                executor)) {
            findings.addViolations(shard.findings.getViolations());
            replays.addAll(shard.symbols.values());
        }
        Futures.mapInParallel(replays, SymbolReplay::findViolations, executor).forEach(findings::addViolations);
        findings.addOmission(
                "symbols with cancels by self-trade prevention, a collar or the sweep limit, or a trade break, whose matching needs the journals",
                replays.stream().filter(SymbolReplay::needsJournal).count());
        findings.addOmission(
                "matching of reports that follow an event outside these histories",
                replays.stream().mapToLong(SymbolReplay::getUncheckedEventCount).sum());
        findings.addOmission(
                "expected reports that these histories did not receive",
                replays.stream()
                        .mapToLong(SymbolReplay::getUnreceivedEventCount)
                        .sum());
        findings.addUnreadData(
                "feeds",
                "symbols with feed books that follow an event outside these histories",
                replays.stream().filter(SymbolReplay::hasUncheckedBooks).count());
    }

    private EventReplay replayShard(List<? extends History> histories, Map<Long, List<FeedDigest>> feedsBySymbol) {
        feedsBySymbol.forEach((symbol, feeds) -> {
            if (coversSymbol(symbol)) {
                symbols.put(symbol, new SymbolReplay(symbol, feeds));
            }
        });
        HistoryMerger.mergeByTime(
                histories, reader -> reader.matchesSymbol(this::coversSymbol), history -> new Listener());
        return this;
    }

    private boolean coversSymbol(long symbol) {
        return Math.floorMod(Hashing.hash(symbol), shardCount) == shardIndex;
    }

    private void addEvent(ReportDecoder report, RequestTerms terms) {
        if (report.reportType() == ReportType.FILLED) {
            pairFill(report);
        }
        SymbolReplay replay = symbols.computeIfAbsent(report.symbol(), symbol -> new SymbolReplay(symbol, List.of()));
        bufferedEventCount -= replay.getBufferedEventCount();
        replay.addEvent(report, terms);
        bufferedEventCount += replay.getBufferedEventCount();
        if (bufferedEventCount + unpairedFills.size() > MAX_BUFFERED_EVENT_COUNT / shardCount) {
            symbols.values().forEach(SymbolReplay::discardBufferedEvents);
            unpairedFills.clear();
            bufferedEventCount = 0;
        }
    }

    private void pairFill(ReportDecoder report) {
        TradeId id = new TradeId(report.symbol(), report.symbolSequence());
        boolean buyerRests = (report.side() == Side.BUY) == (report.liquidity() == Liquidity.ADDED);
        Side restingSide = buyerRests ? Side.BUY : Side.SELL;
        Trade trade = new Trade(
                report.matchId(),
                report.quantity(),
                report.price(),
                report.liquidity() == Liquidity.AUCTION ? Side.NONE : restingSide);
        Fill fill = new Fill(report.side(), trade);
        Fill counterpart = unpairedFills.remove(id);
        if (counterpart == null) {
            unpairedFills.put(id, fill);
        } else if (counterpart.side() == fill.side() || !counterpart.trade().equals(fill.trade())) {
            findings.addViolation(
                    Promise.FILL_AGREEMENT,
                    Symbols.decode(id.symbol()) + " at symbolSequence " + id.symbolSequence() + " has " + counterpart
                            + " and " + fill);
        }
    }

    private record TradeId(long symbol, long symbolSequence) {}

    private record Trade(long matchId, int quantity, int price, Side restingSide) {}

    private record Fill(Side side, Trade trade) {}

    /** Selects the events of one history whose requests it also has: neither drop copies nor replays of the past. */
    private final class Listener implements HistoryListener {
        private final Long2LongHashMap loginSequencesByStream = new Long2LongHashMap(-1);
        private final Int2ObjectHashMap<Long2ObjectHashMap<RequestTerms>> termsBySession = new Int2ObjectHashMap<>();

        @Override
        public void onStreamOpened(int receivingSession, StreamOpenedDecoder stream, long timeNs) {
            if (receivingSession == stream.session()) {
                loginSequencesByStream.putIfAbsent(
                        StreamId.toKey(stream.session(), stream.partition()), stream.lastReportSequence());
            }
        }

        @Override
        public void onRequest(int session, RequestDecoder request, Attributes attributes, long timeNs) {
            short timeInForce = request.timeInForceRaw();
            if (request.action() == Action.CANCEL && request.quantity() > 0) {
                getTerms(session).put(request.requestId(), new RequestTerms(TimeInForce.DAY, request.quantity()));
            } else if (timeInForce > TimeInForce.DAY.value() && timeInForce <= TimeInForce.ON_CLOSE.value()) {
                getTerms(session).put(request.requestId(), new RequestTerms(request.timeInForce(), 0));
            }
        }

        @Override
        public void onReport(int receivingSession, ReportDecoder report, long timeNs) {
            // After these two answers, a copy that the client library resent can still take effect.
            if (receivingSession != report.session()
                    || report.reportType() == ReportType.UNAVAILABLE
                    || report.reportType() == ReportType.NOT_OPEN) {
                return;
            }
            RequestTerms terms = getTerms(receivingSession).remove(report.requestId());
            long stream = StreamId.toKey(report.session(), report.partition());
            if (report.symbolSequence() != 0
                    && report.reportSequence()
                            > Math.max(loginSequencesByStream.get(stream), lastSequencesByStream.get(stream))) {
                lastSequencesByStream.put(stream, report.reportSequence());
                RequestTerms defaultTerms =
                        report.quantity() == 0 ? RequestTerms.REPEATED_CANCEL : RequestTerms.DEFAULT;
                addEvent(report, terms != null ? terms : defaultTerms);
            }
        }

        /** Returns the terms that are not the default, by request ID, until the final answer. */
        private Long2ObjectHashMap<RequestTerms> getTerms(int session) {
            return termsBySession.computeIfAbsent(session, unused -> new Long2ObjectHashMap<>());
        }
    }
}
