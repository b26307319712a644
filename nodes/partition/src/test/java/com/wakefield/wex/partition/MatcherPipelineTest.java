package com.wakefield.wex.partition;

import static com.wakefield.wex.partition.TestEntries.SYMBOL;
import static com.wakefield.wex.partition.TestEntries.createEntry;
import static com.wakefield.wex.partition.TestEntries.createFirstEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.matching.BookListener;
import com.wakefield.wex.partition.pipeline.MatcherPipeline;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MatcherPipelineTest {
    private static final InputHandler IGNORED_INPUTS = (timestampNs, input) -> {};

    @AutoClose("shutdown")
    private final ExecutorService matcherThread = Executors.newSingleThreadExecutor();

    private final OutOfMemoryError failure = new OutOfMemoryError("no native memory");
    private long orderId;

    @Test
    void shouldGiveTheSameResultsOnASecondThread() {
        List<LogRecord> entries = new ArrayList<>(List.of(createFirstEntry(1)));
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 1; index <= 2_000; index++) {
            entries.add(createEntry(Stream.generate(() -> encodeOrder(Side.BUY, 1))
                    .limit(random.nextInt(200))
                    .toList()));
            if (index % 100 == 0) {
                entries.add(createEntry(List.of(encodeOrder(Side.SELL, 9_000))));
                entries.add(createEntry(List.of(ControlInputs.encodeHalt(SYMBOL, index % 300 == 0))));
            }
        }
        try (PartitionState inline = new PartitionState(null);
                PartitionState pipelined = new PartitionState(matcherThread)) {
            assertThat(applyEntries(pipelined, entries)).isEqualTo(applyEntries(inline, entries));
            assertThat(pipelined.getEngine().getLastReportSequence(1)).isGreaterThan(2 * orderId);
        }
    }

    @Test
    void shouldDeclineAnEntryWithAnInputOtherThanAnOrder() {
        try (PartitionState state = new PartitionState(matcherThread)) {
            assertThat(state.getPipeline().offerEntry(createFirstEntry(1))).isFalse();
        }
    }

    @Test
    void shouldBoundTheOrdersThatADrainWaitsFor() {
        try (PartitionState state = new PartitionState(task -> {})) {
            applyEntry(state, createFirstEntry(1));
            LogRecord entry = createEntry(
                    Stream.generate(() -> encodeOrder(Side.BUY, 1)).limit(150).toList());
            assertThat(state.getPipeline().offerEntry(entry)).isTrue();
            assertThat(state.getPipeline().offerEntry(entry)).isTrue();
            assertThat(state.getPipeline().offerEntry(entry)).isFalse();

            state.getPipeline().awaitCompletion();
            applyEntry(state, state.getPipeline().peekCompletedEntry());

            assertThat(state.getPipeline().offerEntry(entry)).isTrue();
        }
    }

    @Test
    void shouldWithholdTheEngineUntilAStalledPipelineIsDrained() {
        try (PartitionState state = new PartitionState(task -> {})) {
            applyEntry(state, createFirstEntry(1));
            state.getPipeline().offerEntry(createEntry(List.of(encodeOrder(Side.BUY, 1))));
            assertThat(state.getPipeline().peekCompletedEntry()).isNull();
            assertThatThrownBy(state::getEngine).hasMessage("the engine is in use by 1 entries");

            state.getPipeline().awaitCompletion();
            applyEntry(state, state.getPipeline().peekCompletedEntry());

            assertThat(state.getEngine().getRestingOrderCount()).isEqualTo(1);
        }
    }

    @Test
    void shouldDeliverNothingAfterAnExceptionOnTheMatcherThread() {
        List<Runnable> tasks = new ArrayList<>();
        List<ReportType> delivered = new ArrayList<>();
        ReportListener listener = report -> delivered.add(report.reportType());
        try (MatcherPipeline pipeline = new MatcherPipeline(listener::onBatch, tasks::add)) {
            pipeline.applyEntry(createFirstEntry(1), IGNORED_INPUTS);
            pipeline.getEngine().setBookListener(createListenerThatFailsOnce());
            LogRecord entry = createEntry(List.of(encodeOrder(Side.BUY, 1), encodeOrder(Side.SELL, 1)));
            pipeline.offerEntry(entry);
            pipeline.offerEntry(createEntry(List.of(encodeOrder(Side.BUY, 1))));

            tasks.forEach(Runnable::run);

            assertFailed(pipeline, entry);
        }
        assertThat(delivered).isEmpty();
    }

    @Test
    void shouldDeliverNothingAfterAnExceptionDuringADrain() {
        List<Runnable> tasks = new ArrayList<>();
        List<ReportType> delivered = new ArrayList<>();
        ReportListener listener = report -> delivered.add(report.reportType());
        try (MatcherPipeline pipeline = new MatcherPipeline(listener::onBatch, tasks::add)) {
            pipeline.applyEntry(createFirstEntry(1), IGNORED_INPUTS);
            pipeline.getEngine().setBookListener(createListenerThatFailsOnce());
            LogRecord entry = createEntry(List.of(encodeOrder(Side.BUY, 1)));
            pipeline.offerEntry(entry);

            assertThatThrownBy(pipeline::awaitCompletion).hasRootCause(failure);
            tasks.forEach(Runnable::run);

            assertFailed(pipeline, entry);
        }
        assertThat(delivered).isEmpty();
    }

    @Test
    void shouldDeliverNoLaterEntryAfterAnExceptionOfTheListener() {
        List<ReportType> delivered = new ArrayList<>();
        ReportListener listener = report -> {
            delivered.add(report.reportType());
            throw failure;
        };
        try (MatcherPipeline pipeline = new MatcherPipeline(listener::onBatch, Runnable::run)) {
            pipeline.applyEntry(createFirstEntry(1), IGNORED_INPUTS);
            LogRecord entry = createEntry(List.of(encodeOrder(Side.BUY, 1)));
            pipeline.offerEntry(entry);
            pipeline.offerEntry(createEntry(List.of(encodeOrder(Side.BUY, 1))));

            assertThatThrownBy(() -> pipeline.applyEntry(pipeline.peekCompletedEntry(), IGNORED_INPUTS))
                    .isSameAs(failure);

            assertFailed(pipeline, entry);
        }
        assertThat(delivered).hasSize(1);
    }

    private void assertFailed(MatcherPipeline pipeline, LogRecord entry) {
        assertThatThrownBy(pipeline::awaitCompletion).hasRootCause(failure);
        assertThatThrownBy(pipeline::peekCompletedEntry).hasRootCause(failure);
        assertThatThrownBy(pipeline::getEngine).hasRootCause(failure);
        assertThatThrownBy(() -> pipeline.applyEntry(entry, IGNORED_INPUTS)).hasRootCause(failure);
    }

    /** A second attempt at the same entry would succeed, as after a failed allocation. */
    private BookListener createListenerThatFailsOnce() {
        AtomicBoolean hasFailed = new AtomicBoolean();
        return (BookListener) Proxy.newProxyInstance(
                BookListener.class.getClassLoader(),
                new Class<?>[] {BookListener.class},
                (proxy, method, arguments) -> {
                    if (!hasFailed.getAndSet(true)) {
                        throw failure;
                    }
                    return null;
                });
    }

    /** Keeps the pipeline as full as it gets, and returns the state hash after each entry. */
    private static List<Long> applyEntries(PartitionState state, List<LogRecord> entries) {
        List<Long> hashes = new ArrayList<>();
        int startedCount = 0;
        while (hashes.size() < entries.size()) {
            if (startedCount < entries.size() && state.getPipeline().offerEntry(entries.get(startedCount))) {
                startedCount++;
            } else if (startedCount == hashes.size()) {
                hashes.add(applyEntry(state, entries.get(startedCount++)));
            } else if (state.getPipeline().peekCompletedEntry() != null) {
                hashes.add(applyEntry(state, state.getPipeline().peekCompletedEntry()));
            } else {
                Thread.yield();
            }
        }
        return hashes;
    }

    private static long applyEntry(PartitionState state, LogRecord entry) {
        state.apply(entry, (payload, offset, length) -> 0);
        return state.getStateHash();
    }

    private DirectBuffer encodeOrder(Side side, int quantity) {
        OrderInputEncoder order = new OrderInputEncoder();
        DirectBuffer frame = Frame.allocate(order);
        order.session(1).loginNumber(1);
        order.request()
                .action(Action.ENTER)
                .orderId(++orderId)
                .symbol(SYMBOL)
                .side(side)
                .quantity(quantity)
                .price(Prices.UNITS_PER_DOLLAR);
        return frame;
    }
}
