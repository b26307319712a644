package com.wakefield.wex.marketdata.conflation;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriberSessionTest {
    private static final int UPDATE_LENGTH = 150;
    private static final List<Listing> LISTINGS = Listings.generate(10);
    private static final List<Long> SYMBOLS =
            LISTINGS.stream().map(listing -> Symbols.encode(listing.symbol())).toList();

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.startProcess("relay");
    private final CountingSource source = new CountingSource();
    private final Conflator conflator =
            new Conflator(process.getLoop(), LISTINGS, source, new FeedLimits(20, 30, 1 << 20, 1 << 20));
    private final EncodingCache encodings =
            new EncodingCache(conflator.getTopics(), (symbol, book) -> source.encodeBook(symbol));

    private String username = "feed-1";
    private FeedQuotas quotas = conflator.getAccountQuotas();

    @ParameterizedTest
    @ValueSource(ints = {5, 50, 500})
    void shouldKeepUnreadBytesBelow400MsOfAnyReadRate(int bytesPerMs) {
        Reader reader = new Reader(Symbols.ALL);

        for (int elapsedMs = 0; elapsedMs < 5_000; elapsedMs++) {
            runMillisecond(() -> {
                SYMBOLS.forEach(this::markChanged);
                reader.readBytes(bytesPerMs);
            });
            assertThat(reader.sentPosition - reader.readPosition).isLessThan(400L * bytesPerMs);
        }

        assertThat(reader.readPosition).as("bytes read").isGreaterThan(4_900L * bytesPerMs);
    }

    @Test
    void shouldNotLetAHotSymbolStarveAQuietOne() {
        Reader reader = new Reader(Symbols.ALL);
        long hotSymbol = SYMBOLS.get(0);
        long quietSymbol = SYMBOLS.get(1);
        Runnable tradeHotSymbol = () -> {
            markChanged(hotSymbol);
            reader.readBytes(5);
        };
        IntStream.range(0, 1_000).forEach(index -> runMillisecond(tradeHotSymbol));

        reader.sentSymbols.clear();
        runMillisecond(() -> markChanged(quietSymbol));
        IntStream.range(0, 500).forEach(index -> runMillisecond(tradeHotSymbol));

        assertThat(reader.sentSymbols.subList(0, 2)).contains(quietSymbol);
    }

    @ParameterizedTest
    @CsvSource({"false,32,50", "true,24,27"})
    void shouldCombineOnlyASlowReadersRoundsAndOnlyWhileBehind(boolean behind, int minWriteCount, int maxWriteCount) {
        Reader slow = new Reader(Symbols.ALL, 100);
        List<Reader> healthy =
                Stream.generate(() -> new Reader(SYMBOLS.get(0), 100)).limit(10).toList();

        for (int elapsedMs = 0; elapsedMs < 5_000; elapsedMs++) {
            if (behind && elapsedMs % 10 != 0) {
                process.pause();
            } else {
                process.resume();
            }
            runMillisecond(() -> {
                SYMBOLS.forEach(this::markChanged);
                slow.readBytes(5);
                healthy.forEach(reader -> reader.readBytes(10_000));
            });
        }

        assertThat(healthy).allMatch(reader -> reader.writeTimesMs.size() >= 50);
        assertThat(slow.writeTimesMs).hasSizeBetween(minWriteCount, maxWriteCount);
    }

    @Test
    void shouldSpreadTheRoundOfALargeGroupOverIterations() {
        quotas = conflator.getNodeQuotas();
        List<Reader> readers =
                Stream.generate(() -> new Reader(SYMBOLS.get(0))).limit(3_000).toList();
        Supplier<List<Reader>> updatedReaders = () -> readers.stream()
                .filter(reader -> reader.sentSymbols.size() == 2)
                .toList();

        process.execute(() -> markChanged(SYMBOLS.get(0)));
        simulation.runUntil(() -> !updatedReaders.get().isEmpty(), Duration.ofMillis(1));
        assertThat(updatedReaders.get()).hasSizeLessThan(1_000);

        updatedReaders.get().get(0).session.close();
        simulation.runFor(Duration.ofMillis(1));
        assertThat(updatedReaders.get()).hasSize(3_000);
    }

    @Test
    void shouldNotLetOneAccountsManyIntervalsDelayAnotherAccount() {
        quotas = conflator.getNodeQuotas();
        List<Reader> readers = IntStream.range(0, 5_000)
                .mapToObj(index -> new Reader(SYMBOLS.get(0), 2 + index % 200))
                .toList();
        username = "feed-2";
        Reader other = new Reader(SYMBOLS.get(1));
        runMillisecond(() -> markChanged(SYMBOLS.get(0)));
        process.pause();
        simulation.runFor(Duration.ofMillis(250));
        process.resume();

        process.execute(() -> markChanged(SYMBOLS.get(1)));
        simulation.runUntil(() -> other.sentSymbols.size() == 2, Duration.ofSeconds(1));

        assertThat(readers.stream()
                        .filter(reader -> reader.sentSymbols.size() == 2)
                        .count())
                .isLessThan(3_000);
    }

    @Test
    void shouldEncodeAVersionOnceForAllSubscribers() {
        List<Reader> readers =
                Stream.generate(() -> new Reader(SYMBOLS.get(0))).limit(5).toList();

        runMillisecond(() -> markChanged(SYMBOLS.get(0)));

        assertThat(readers).allMatch(reader -> reader.sentSymbols.size() == 2);
        assertThat(source.encodeCount).isEqualTo(2);
    }

    @Test
    void shouldSubscribeUpstreamOnlyWhileASymbolHasSubscribers() {
        Reader first = new Reader(SYMBOLS.get(0));
        Reader second = new Reader(SYMBOLS.get(0));

        first.session.close();
        assertThat(source.symbols).containsExactly(SYMBOLS.get(0));
        runMillisecond(() -> second.session.getRequests().unsubscribe(SYMBOLS.get(0)));

        assertThat(source.symbols).isEmpty();
    }

    @Test
    void shouldRejectSubscriptionsPastTheLimitUntilOthersEnd() {
        Reader first = new Reader(Symbols.ALL);
        new Reader(Symbols.ALL);

        assertThat(new Reader(Symbols.ALL).rejection).isEqualTo(SubscribeRejectReason.SUBSCRIPTION_LIMIT);
        first.session.close();
        first.reservation.releaseAll();
        assertThat(new Reader(Symbols.ALL).rejection).isNull();
    }

    @Test
    void shouldRefuseConnectionsPastTheLimitUntilOthersEnd() {
        List<FeedQuotas.Reservation> reservations =
                Stream.generate(() -> quotas.tryReserve("feed-1")).limit(16).toList();
        assertThat(reservations).doesNotContainNull();
        assertThat(quotas.tryReserve("feed-1")).isNull();

        reservations.get(0).releaseAll();

        assertThat(quotas.tryReserve("feed-1")).isNotNull();
        assertThat(quotas.tryReserve("feed-2")).isNotNull();
    }

    @Test
    void shouldRefuseOnlyLargeOutputBuffersOnceAnAccountHasUsedItsQuota() {
        assertThat(quotas.tryReserve("feed-1").trySetOutputBytes(840_000)).isTrue();

        assertThat(quotas.tryReserve("feed-1").trySetOutputBytes(100_000)).isFalse();
        assertThat(quotas.tryReserve("feed-1").trySetOutputBytes(1_000)).isTrue();
        assertThat(quotas.tryReserve("feed-2").trySetOutputBytes(100_000)).isTrue();
    }

    private void markChanged(long symbol) {
        conflator.publishBook(SYMBOLS.indexOf(symbol), new Book(symbol), Book.MAX_DEPTH, 0);
    }

    private void runMillisecond(Runnable task) {
        process.execute(task);
        simulation.runFor(Duration.ofMillis(1));
    }

    private final class CountingSource implements BookSource {
        final List<Long> symbols = new ArrayList<>();
        int encodeCount;

        @Override
        public void onRequestedDepthChange(int topicIndex) {
            if (conflator.getTopics().getRequestedDepth(topicIndex) == 0) {
                symbols.remove(SYMBOLS.get(topicIndex));
            } else {
                symbols.add(SYMBOLS.get(topicIndex));
                markChanged(SYMBOLS.get(topicIndex));
            }
        }

        DirectBuffer encodeBook(long symbol) {
            encodeCount++;
            UnsafeBuffer update = new UnsafeBuffer(new byte[UPDATE_LENGTH]);
            update.putLong(0, symbol);
            return update;
        }
    }

    private final class Reader implements UpdateSink {
        final FeedQuotas.Reservation reservation = quotas.tryReserve(username);
        final SubscriberSession session;
        final Set<Long> writeTimesMs = new HashSet<>();
        final List<Long> sentSymbols = new ArrayList<>();
        final Queue<Long> pings = new ArrayDeque<>();
        SubscribeRejectReason rejection;
        long sentPosition;
        long readPosition;

        Reader(long symbol) {
            this(symbol, 0);
        }

        Reader(long symbol, int intervalMs) {
            session = conflator.openSession(new Conflation(10, intervalMs), encodings, this, reservation);
            runMillisecond(() -> session.getRequests().subscribe(symbol, 0));
        }

        void readBytes(int length) {
            readPosition = Math.min(sentPosition, readPosition + length);
            while (!pings.isEmpty() && pings.peek() <= readPosition) {
                session.onPong(pings.remove());
            }
        }

        @Override
        public void sendBook(DirectBuffer encodedBook, long changedSinceNs) {
            sentSymbols.add(encodedBook.getLong(0));
            writeTimesMs.add(simulation.getNowNs() / 1_000_000);
            sentPosition += encodedBook.capacity();
        }

        @Override
        public void sendPing(long position) {
            pings.add(position);
        }

        @Override
        public void sendConfirmation(long timeNs) {
            throw new AssertionError("a confirmation without a probe");
        }

        @Override
        public void flush() {}

        @Override
        public void sendRejection(long symbol, SubscribeRejectReason reason) {
            rejection = reason;
        }
    }
}
