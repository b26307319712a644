package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.reference.RandomBreaks;
import com.wakefield.wex.checker.reference.ReferenceBook;
import com.wakefield.wex.checker.reference.ReferenceExchange;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.prefetch.RequestPrefetcher;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.packing.OrderPacker;
import com.wakefield.wex.protocol.trade.TradeBreak;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

class ReferenceEquivalenceTest {
    private static final int INPUT_COUNT = 10_000;
    private static final int MAX_ACTIVE_SYMBOL_COUNT = 10;

    @Property(tries = 200, seed = "20270108", shrinking = ShrinkingMode.OFF)
    void shouldReportTheSameBytesAsTheReferenceAcrossSnapshots(@ForAll long seed) throws IOException {
        compareAcrossSnapshots(seed, false);
    }

    @Property(tries = 200, seed = "20270110", shrinking = ShrinkingMode.OFF)
    void shouldReportTheSameBytesAsTheReferenceUnderProtectionsAndHalts(@ForAll long seed) throws IOException {
        compareAcrossSnapshots(seed, true);
    }

    @Property(tries = 40, seed = "20270111", shrinking = ShrinkingMode.OFF)
    void shouldReportTheSameBytesAsTheReferenceAfterRefusalsOfAGateway(@ForAll long seed) throws IOException {
        try (Comparison comparison = new Comparison()) {
            RandomJournal journal = new RandomJournal(new SplittableRandom(seed), comparison, false);
            for (int index = 0; index < 2_000; index++) {
                journal.writeInput();
                if (index % 40 == 0) {
                    journal.writeMark();
                    comparison.restoreFromSnapshot();
                }
            }
            comparison.compareBooks();
        }
    }

    @Property(tries = 300, seed = "20270112", shrinking = ShrinkingMode.OFF)
    void shouldReportTheSameBytesAndImbalancesAsTheReferenceInAuctions(@ForAll long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        try (Comparison comparison = new Comparison()) {
            RandomJournal journal = new RandomJournal(random, comparison, random.nextBoolean());
            journal.enableAuctions();
            for (int index = 0; index < INPUT_COUNT / 2; index++) {
                journal.writeInput();
                if (random.nextInt(comparison.engine.needsAuctionStep() ? 30 : 200) == 0) {
                    comparison.restoreFromSnapshot();
                    comparison.compareBooks();
                }
            }
            comparison.compareBooks();
        }
    }

    @Property(tries = 200, seed = "20270114", shrinking = ShrinkingMode.OFF)
    void shouldReportTheSameBytesAsTheReferenceUnderMarketControls(@ForAll long seed) throws IOException {
        compareMarket(seed, RandomJournal::enableBands);
    }

    @Property(tries = 300, seed = "20270115", shrinking = ShrinkingMode.OFF)
    void shouldReportTheSameBytesAsTheReferenceWithHiddenShares(@ForAll long seed) throws IOException {
        compareMarket(seed, journal -> {
            journal.enableHiddenOrders();
            if (seed % 3 == 0) {
                journal.enableBands();
            }
        });
    }

    @Property(tries = 5, seed = "20270116", shrinking = ShrinkingMode.OFF)
    void shouldReportTheSameBytesAsTheReferenceForSessionsWithSparseOrderLists(@ForAll long seed) throws IOException {
        int idleSymbolCount = 16_384;
        try (Comparison comparison = new Comparison()) {
            RandomJournal journal = new RandomJournal(new SplittableRandom(seed), comparison, false);
            LongStream.range(100, 100 + idleSymbolCount).forEach(new InputWriter(comparison)::listSymbol);
            long denseSessionCount = MatchingEngine.MAX_DENSE_LIST_BYTES / OrderList.HEADER_BYTES / idleSymbolCount;
            journal.writeBackgroundOrders((int) denseSessionCount * RandomJournal.LOW_OPEN_ORDER_LIMIT);
            for (int index = 0; index < INPUT_COUNT; index++) {
                journal.writeInput();
            }
            comparison.restoreFromSnapshot();
            comparison.compareBooks();
        }
    }

    @Property(tries = 100, seed = "20270117", shrinking = ShrinkingMode.OFF)
    void shouldReportTheSameBytesAsTheReferenceUnderRulesVersion4AndAfterItsUpgrade(@ForAll long seed)
            throws IOException {
        compareMarket(seed, journal -> {
            journal.setRulesVersion(4);
            journal.enableHiddenOrders();
            journal.enableBands();
            IntStream.range(0, INPUT_COUNT / 4).forEach(unused -> journal.writeInput());
            journal.setRulesVersion(seed % 2 == 0 ? 4 : MarketRules.VERSION);
        });
    }

    /** Some breaks are delayed, so that later trades, breaks and auctions precede them. */
    private static void compareMarket(long seed, Consumer<RandomJournal> enableFeatures) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        try (Comparison comparison = new Comparison()) {
            RandomJournal journal = new RandomJournal(random, comparison, random.nextBoolean());
            journal.enableAuctions();
            enableFeatures.accept(journal);
            Queue<TradeBreak> delayedBreaks = new ArrayDeque<>();
            for (int index = 0; index < INPUT_COUNT / 2; index++) {
                journal.writeInput();
                if (random.nextInt(60) == 0) {
                    comparison.trades.drawBreak(random).ifPresent(delayedBreaks::add);
                }
                if (!delayedBreaks.isEmpty() && random.nextInt(10) == 0) {
                    journal.writeBreak(delayedBreaks.remove());
                    comparison.compareBooks();
                }
                if (random.nextInt(comparison.engine.needsAuctionStep() ? 30 : 200) == 0) {
                    comparison.restoreFromSnapshot();
                    comparison.compareBooks();
                }
            }
            comparison.compareBooks();
        }
    }

    private static void compareAcrossSnapshots(long seed, boolean hasProtections) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        try (Comparison comparison = new Comparison()) {
            RandomJournal journal = new RandomJournal(random, comparison, hasProtections);
            for (int index = 0; index < INPUT_COUNT; index++) {
                journal.writeInput();
                if (random.nextInt(comparison.engine.hasUnfinishedMassCancel() ? 50 : 2_000) == 0) {
                    comparison.restoreFromSnapshot();
                    comparison.compareBooks();
                }
            }
            comparison.compareBooks();
        }
    }

    @Property(tries = 40, seed = "20270109", shrinking = ShrinkingMode.OFF)
    void shouldReportTheSameBytesForWholeEntriesOnBooksLargeEnoughToPrefetch(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<ReportCopy> expectedReports = new ArrayList<>();
        List<ReportCopy> actualReports = new ArrayList<>();
        ReferenceExchange reference = new ReferenceExchange(ReportCopy.createRecorder(expectedReports));
        EntryBuilder builder = new EntryBuilder();
        RandomJournal journal = new RandomJournal(random, builder, false);
        journal.writeBackgroundOrders(RequestPrefetcher.MIN_RESTING_ORDER_COUNT);
        try (MatchingEngine engine = new MatchingEngine(ReportCopy.createRecorder(actualReports))) {
            for (int index = 0; index < INPUT_COUNT; index++) {
                journal.writeInput();
                if (random.nextInt(100) == 0) {
                    LogRecord entry = builder.finishEntry(index);
                    List<Integer> expectedCounts = new ArrayList<>();
                    List<Integer> actualCounts = new ArrayList<>();
                    entry.forEachInput(new Frame(), (timestampNs, input) -> {
                        reference.onInput(timestampNs, input);
                        recordReportCountAtLogin(input, expectedReports, expectedCounts);
                    });
                    engine.onEntry(
                            entry,
                            (timestampNs, input) -> recordReportCountAtLogin(input, actualReports, actualCounts));
                    assertThat(actualCounts).isEqualTo(expectedCounts);
                    assertThat(actualReports).isEqualTo(expectedReports);
                    List.of(actualReports, expectedReports).forEach(List::clear);
                }
            }
            engine.validateInvariants();
            assertThat(engine.getRestingOrderCount()).isGreaterThanOrEqualTo(RequestPrefetcher.MIN_RESTING_ORDER_COUNT);
        }
    }

    private static void recordReportCountAtLogin(Frame input, List<ReportCopy> reports, List<Integer> counts) {
        if (input.getType() == LoginInputDecoder.TEMPLATE_ID) {
            counts.add(reports.size());
        }
    }

    private static final class EntryBuilder implements InputHandler {
        private final MutableDirectBuffer buffer = new ExpandableArrayBuffer();
        private final OrderPacker packer = new OrderPacker();
        private int length = LogRecord.HEADER_LENGTH;

        @Override
        public void onInput(long timestampNs, Frame input) {
            if (packer.getLength() > LogRecord.MAX_LENGTH / 2) {
                appendFrame(packer.finishFrame());
            }
            if (!packer.tryAdd(input)) {
                appendFrame(packer.finishFrame());
                appendFrame(input);
            }
        }

        LogRecord finishEntry(long timestampNs) {
            appendFrame(packer.finishFrame());
            buffer.putInt(LogRecord.LENGTH_OFFSET, length, ByteOrder.LITTLE_ENDIAN);
            buffer.putByte(LogRecord.VERSION_OFFSET, (byte) ProtocolVersion.CURRENT);
            buffer.putLong(LogRecord.TIMESTAMP_OFFSET, timestampNs, ByteOrder.LITTLE_ENDIAN);
            length = LogRecord.HEADER_LENGTH;
            return new LogRecord().wrap(buffer, 0);
        }

        private void appendFrame(Frame input) {
            buffer.putBytes(length, input.getBuffer(), input.getOffset(), input.getLength());
            length += input.getLength();
        }
    }

    /** Applies each input to the reference, to an engine, and to an engine that is restored from its own snapshots. */
    private static final class Comparison implements InputHandler, AutoCloseable {
        private final List<ReportCopy> expectedReports = new ArrayList<>();
        private final List<ReportCopy> engineReports = new ArrayList<>();
        private final List<ReportCopy> restoredReports = new ArrayList<>();
        private final ReferenceExchange reference = new ReferenceExchange(ReportCopy.createRecorder(expectedReports));
        private final RandomBreaks trades = new RandomBreaks();
        private final MatchingEngine engine = new MatchingEngine(report -> {
            trades.onReport(report);
            ReportCopy.createRecorder(engineReports).onReport(report);
        });
        private final MatchingEngine engineWithoutReports = MatchingEngine.createWithoutReports();
        private final BookMirror mirror = new BookMirror();
        private final Map<List<Long>, List<Object>> figuresByBookAndSequence = new HashMap<>();
        private MatchingEngine restored = new MatchingEngine(ReportCopy.createRecorder(restoredReports));

        Comparison() {
            engine.setBookListener(mirror);
        }

        @Override
        public void onInput(long timestampNs, Frame input) {
            reference.onInput(timestampNs, input);
            engine.onInput(timestampNs, input);
            restored.onInput(timestampNs, input);
            engineWithoutReports.onInput(timestampNs, input);
            assertThat(engineReports).isEqualTo(expectedReports).isEqualTo(restoredReports);
            assertThat(engine.hasUnfinishedMassCancel()).isEqualTo(reference.hasUnfinishedMassCancel());
            assertThat(restored.needsAuctionStep()).isEqualTo(reference.needsAuctionStep());
            List.of(expectedReports, engineReports, restoredReports).forEach(List::clear);
            if (engine.getRules().hasImbalanceEvents() && input.getType() != OrderInputDecoder.TEMPLATE_ID) {
                engine.getBooks().stream().limit(MAX_ACTIVE_SYMBOL_COUNT).forEach(this::checkSequenceIdentifiesBook);
            }
        }

        /** A feed publishes a book only when its sequence has changed. */
        private void checkSequenceIdentifiesBook(OrderBook book) {
            if (!book.isAuctionRunning()) {
                List<Object> figures = List.of(
                        book.getStatus(),
                        book.getStatusReason(),
                        book.getUpperBand(),
                        book.getLowerBand(),
                        book.shortSales.isInEffect(),
                        engine.computeImbalance(book).toString());
                List<Long> key = List.of(book.getSymbol(), book.getSymbolSequence());
                assertThat(figuresByBookAndSequence.computeIfAbsent(key, unused -> figures))
                        .isEqualTo(figures);
            }
        }

        void restoreFromSnapshot() throws IOException {
            byte[] snapshot = Snapshots.write(restored);
            assertThat(snapshot).isEqualTo(Snapshots.write(engine)).isEqualTo(Snapshots.write(engineWithoutReports));
            restored.close();
            restored = new MatchingEngine(ReportCopy.createRecorder(restoredReports));
            Snapshots.read(restored, snapshot);
            assertThat(restored.getTradingDay()).isEqualTo(InputWriter.TRADING_DAY);
            assertThat(restored.getLoginToken(1)).isEqualTo(engine.getLoginToken(1));
        }

        void compareBooks() {
            engine.validateInvariants();
            restored.validateInvariants();
            for (OrderBook book : restored.getBooks()) {
                ReferenceBook expected = reference.findBook(book.getSymbol());
                assertThat(book.getStatus()).isEqualTo(expected.getStatus());
                assertThat(book.getStatusReason()).isEqualTo(expected.getHaltReason());
                assertThat(book.isAuctionRunning()).isEqualTo(expected.isInAuction());
                assertThat(restored.computeImbalance(book))
                        .hasToString(reference.computeImbalance(expected).toString());
                assertThat(book.getSymbolSequence()).isEqualTo(expected.getSymbolSequence());
                assertThat(book.shortSales.isInEffect()).isEqualTo(expected.isShortSaleRestricted());
                assertThat(book.getLowerBand()).isEqualTo(expected.getBand(Side.SELL));
                assertThat(book.getUpperBand()).isEqualTo(expected.getBand(Side.BUY));
                assertThat(book.getVolume()).isEqualTo(expected.getVolume());
                assertThat(book.getTradeCount()).isEqualTo(expected.getTradeCount());
                assertThat(book.getLastTradePrice()).isEqualTo(expected.getLastTradePrice());
                assertThat(book.getLastTradeQuantity()).isEqualTo(expected.getLastTradeQuantity());
                for (Side side : List.of(Side.BUY, Side.SELL)) {
                    List<List<Number>> orders = new ArrayList<>();
                    book.forEachOrder(side, (id, price, quantity) -> orders.add(List.of(id, price, quantity)));
                    assertThat(orders).isEqualTo(mirror.getOrders(book.getListingIndex(), side));

                    List<List<Number>> levels = new ArrayList<>();
                    book.forEachLevel(
                            side,
                            Integer.MAX_VALUE,
                            (index, price, quantity, orderCount) -> levels.add(List.of(price, quantity, orderCount)));
                    assertThat(expected.getLevels(side))
                            .map(level -> List.<Number>of(level.getPrice(), level.getQuantity(), level.getOrderCount()))
                            .isEqualTo(levels);
                }
            }
        }

        @Override
        public void close() {
            engine.close();
            restored.close();
            engineWithoutReports.close();
        }
    }
}
