package com.wakefield.wex.gateway.reports;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays the streams of a random journal in a random order. Each report's {@code requestId} is its journal index. */
class RandomMergeTest {
    private static final int SYMBOL_COUNT = 5;

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final EventLoop loop =
            exchange.getSimulation().startProcess("merger").getLoop();
    private final Connection link = ReportMergerTest.connectLink(exchange, loop);
    private final Random random = new Random(1);
    private final List<ReportDecoder> journal = new ArrayList<>();
    private final List<ReportDecoder> released = new ArrayList<>();
    private final List<Stream> streams = new ArrayList<>();
    private final List<Stream> requestingStreams = new ArrayList<>();

    private final class Stream {
        private final List<Frame> frames = new ArrayList<>();
        private final ReportMerger.Input input;
        private int receivedCount;
        private boolean isRequesting;

        Stream(ReportMerger merger) {
            input = merger.addInput(this::requestBatch);
        }

        void requestBatch() {
            if (!isRequesting && !input.isFull() && receivedCount < frames.size()) {
                isRequesting = true;
                requestingStreams.add(this);
            }
        }

        void receiveBatch() {
            for (int count = input.getMaxBatchSize();
                    count > 0 && receivedCount < frames.size() && input.hasCapacity();
                    count--) {
                input.addReport(frames.get(receivedCount++), null);
            }
            input.onLinkProgress(link, frames.size(), true);
            isRequesting = false;
            requestBatch();
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 10, 20000", "3, 3000, 20000", "40, 10, 20000", "40, 3000, 50000", "5000, 3000, 400000"})
    void shouldReleaseEachSymbolsEventsInOrderWithinTheBudget(int streamCount, int reportsPerTime, int reportCount) {
        ReportMerger merger = new ReportMerger(
                loop, report -> released.add(report.decode(new ReportDecoder())), new MergeBudget(), streamCount);
        while (streams.size() < streamCount) {
            streams.add(new Stream(merger));
        }
        createJournal(reportsPerTime, reportCount);
        for (Stream stream : streams) {
            stream.input.open(1);
            stream.input.onLinkProgress(link, stream.frames.size(), true);
            stream.requestBatch();
        }

        long maxHeldBytes = 0;
        for (int idleCount = 0; released.size() < journal.size() && idleCount < 1_000; idleCount++) {
            for (int count = 0; count < 50 && !requestingStreams.isEmpty(); count++) {
                requestingStreams
                        .remove(random.nextInt(requestingStreams.size()))
                        .receiveBatch();
                idleCount = 0;
            }
            maxHeldBytes = Math.max(maxHeldBytes, merger.getHeldBytes());
            exchange.getSimulation().runFor(Duration.ofNanos(100_000));
        }

        assertThat(released.size()).isEqualTo(journal.size());
        assertThat(listEventsBySymbol(released).equals(listEventsBySymbol(journal)))
                .as("the events are in the journal's order")
                .isTrue();
        assertThat(maxHeldBytes).isLessThan(50 << 20);
    }

    private void createJournal(int reportsPerTime, int reportCount) {
        long[] symbolSequences = new long[SYMBOL_COUNT];
        long timeNs = 0;
        while (journal.size() < reportCount) {
            timeNs += random.nextInt(reportsPerTime) == 0 ? 1 : 0;
            int symbol = random.nextInt(SYMBOL_COUNT);
            // Other members' events leave gaps.
            symbolSequences[symbol] += 1 + random.nextInt(2);
            long sequence = symbolSequences[symbol];
            switch (random.nextInt(4)) {
                case 0 -> addReport(ReportType.NOT_OPEN, timeNs, symbol, 0);
                case 1 -> addReport(ReportType.CANCELED, timeNs, symbol, sequence);
                case 2 -> {
                    addReport(ReportType.FILLED, timeNs, symbol, sequence)
                            .liquidity(Liquidity.ADDED)
                            .side(Side.SELL);
                    addReport(ReportType.FILLED, timeNs, symbol, sequence)
                            .liquidity(Liquidity.REMOVED)
                            .side(Side.BUY);
                }
                default -> {
                    ReportType type = random.nextBoolean() ? ReportType.FILLED : ReportType.BROKEN;
                    for (Side side : List.of(Side.BUY, Side.SELL)) {
                        addReport(type, timeNs, symbol, sequence)
                                .liquidity(Liquidity.AUCTION)
                                .side(side);
                    }
                }
            }
        }
    }

    private ReportEncoder addReport(ReportType type, long timeNs, int symbol, long symbolSequence) {
        Stream stream = streams.get(random.nextInt(8) == 0 ? 0 : random.nextInt(streams.size()));
        ReportEncoder encoder = new ReportEncoder();
        Frame frame = new Frame().wrap(Frame.allocate(encoder), 0);
        stream.frames.add(frame);
        journal.add(frame.decode(new ReportDecoder()));
        return encoder.reportType(type)
                .requestId(journal.size())
                .reportSequence(stream.frames.size())
                .timestampNs(timeNs)
                .symbol(symbol)
                .symbolSequence(symbolSequence);
    }

    private static Map<Long, List<Long>> listEventsBySymbol(List<ReportDecoder> reports) {
        return reports.stream()
                .filter(report -> report.symbolSequence() != 0)
                .collect(Collectors.groupingBy(
                        ReportDecoder::symbol, Collectors.mapping(ReportDecoder::requestId, Collectors.toList())));
    }
}
