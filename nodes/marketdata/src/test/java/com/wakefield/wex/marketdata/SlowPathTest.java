package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.testsupport.SimulatedLink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A book whose path is slow, but not silent, is marked as stale within the limit of {@code FEED_STALE_MARK}. */
@ParameterizedClass
@EnumSource(FeedTransport.class)
class SlowPathTest {
    private static final List<Listing> LISTINGS = Listings.assignPartitions(Listings.generate(1_000), 1);
    private static final List<Long> SYMBOLS =
            LISTINGS.stream().map(listing -> Symbols.encode(listing.symbol())).toList();
    private static final int MAX_UNMARKED_AGE_MS = 2_000;
    private static final int STEP_MS = 10;

    @AutoClose
    private final SimulatedFeed feed =
            new SimulatedFeed(1, new MockPartition(LISTINGS), TestClusters.createCluster(List.of(1, 1), 1, LISTINGS));

    private final VerifyingSubscriber subscriber;

    /** By symbol, the time at which the book had reached each sequence. */
    private final Map<Long, NavigableMap<Long, Integer>> sequenceTimesMs = new HashMap<>();

    private int nowMs;

    SlowPathTest(FeedTransport transport) {
        feed.transport = transport;
        subscriber = feed.startSubscriber(0, 10, 100);
    }

    @BeforeEach
    void subscribeToAllSymbols() {
        SYMBOLS.forEach(subscriber::subscribe);
        feed.waitUntil(subscriber::isCurrent);
    }

    @Test
    void shouldMarkNoBookOnAFastPath() {
        assertThat(measureUnmarkedAgeMs(3_000, elapsedMs -> {})).isLessThan(300);
        assertThat(subscriber.staleCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"relay-1-0", "relay-2-0"})
    void shouldMarkTheBooksOfARelayThatReadsSlowly(String relay) {
        feed.getProcess(relay).setReadCostNsPerByte(30_000);
        feed.getProcess(relay).enableWriteDelay();

        assertThat(measureUnmarkedAgeMs(10_000, elapsedMs -> {})).isLessThan(MAX_UNMARKED_AGE_MS);

        feed.getProcess(relay).setReadCostNsPerByte(0);
        feed.runFor(10_000);
        assertThat(subscriber.isCurrent()).isTrue();
    }

    @Test
    void shouldMarkBooksWhileTheLinkBetweenRelaysIsSlow() {
        SimulatedLink link = feed.simulation.getNetwork().getLink("relay-1-0", "relay-2-0");

        assertThat(measureUnmarkedAgeMs(10_000, createLatencyRamp(link))).isLessThan(MAX_UNMARKED_AGE_MS);

        link.reset();
        feed.runFor(1_500);
        assertThat(subscriber.isCurrent()).isTrue();
    }

    @Test
    void shouldMarkBooksWhileAllReplicasReachThePublishersLate() {
        List<SimulatedLink> links = Stream.of("publisher-0-0", "publisher-0-1")
                .flatMap(publisher -> feed.cluster.getReplicas(0).stream()
                        .map(replica -> feed.simulation.getNetwork().getLink(replica.name(), publisher)))
                .toList();

        int ageMs = measureUnmarkedAgeMs(
                6_000, elapsedMs -> links.forEach(link -> link.setFixedDelayNs(MILLISECONDS.toNanos(elapsedMs))));
        assertThat(ageMs).isLessThan(MAX_UNMARKED_AGE_MS);

        links.forEach(SimulatedLink::reset);
        feed.runFor(8_000);
        assertThat(subscriber.isCurrent()).isTrue();
    }

    @Test
    void shouldAddUpTheDelaysOfTwoTiers() {
        List<SimulatedLink> links = Stream.of(
                        List.of("publisher-0-0", "relay-1-0"),
                        List.of("publisher-0-1", "relay-1-0"),
                        List.of("relay-1-0", "relay-2-0"))
                .map(hosts -> feed.simulation.getNetwork().getLink(hosts.get(0), hosts.get(1)))
                .toList();

        int ageMs = measureUnmarkedAgeMs(
                10_000,
                elapsedMs -> links.forEach(
                        link -> link.setFixedDelayNs(MILLISECONDS.toNanos(Math.min(400, elapsedMs / 4)))));

        // The relays' limit, plus one interval until the subscriber's round starts and one for its credit.
        assertThat(ageMs).isLessThanOrEqualTo(1_000 + 2 * 100);
    }

    @Test
    void shouldNotSendOldBooksAsCurrentAfterAPause() {
        measureUnmarkedAgeMs(1_000, elapsedMs -> {});
        feed.getProcess("relay-2-0").pause();
        measureUnmarkedAgeMs(3_000, elapsedMs -> {});
        feed.getProcess("relay-2-0").resume();

        assertThat(measureUnmarkedAgeMs(1_000, elapsedMs -> {})).isLessThan(MAX_UNMARKED_AGE_MS);

        feed.waitUntil(subscriber::isCurrent);
    }

    @Test
    void shouldKeepThePublishersMarksWhenTheLagEnds() {
        SimulatedLink link = feed.simulation.getNetwork().getLink("relay-1-0", "relay-2-0");
        measureUnmarkedAgeMs(5_000, createLatencyRamp(link));

        feed.cluster
                .getReplicas(0)
                .forEach(replica -> feed.getProcess(replica.name()).pause());
        feed.runFor(3_000);
        link.reset();
        feed.runFor(3_000);

        assertThat(subscriber.isEveryBookStale()).isTrue();
    }

    @Test
    void shouldMarkBooksWhileTheSubscribersOwnLinkIsSlow() {
        SimulatedLink link = feed.simulation.getNetwork().getLink("relay-2-0", "subscriber");

        assertThat(measureUnmarkedAgeMs(10_000, createLatencyRamp(link)))
                .as("the age of an unmarked book in ms")
                .isLessThan(MAX_UNMARKED_AGE_MS);
    }

    /** Like a thread of {@code wex load} that has more subscribers than it can read. */
    @Test
    void shouldMarkBooksWhileTheSubscribersThreadIsSaturated() {
        subscriber.process.setReadCostNsPerByte(50_000);
        subscriber.process.enableWriteDelay();

        assertThat(measureUnmarkedAgeMs(10_000, elapsedMs -> {}))
                .as("the age of an unmarked book in ms")
                .isLessThan(MAX_UNMARKED_AGE_MS);
    }

    /** Raises the latency to 300 ms in steps that cause no silence. */
    private static IntConsumer createLatencyRamp(SimulatedLink link) {
        return elapsedMs -> link.setLatencyNs(MILLISECONDS.toNanos(Math.min(300, elapsedMs / 4)));
    }

    /** Trades for {@code durationMs}, and returns the highest age of an event that an unmarked book lacked. */
    private int measureUnmarkedAgeMs(int durationMs, IntConsumer onStep) {
        int maxAgeMs = 0;
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS, nowMs += STEP_MS) {
            onStep.accept(elapsedMs);
            for (int count = 0; count < 3 * STEP_MS; count++) {
                feed.partition.appendRandomOrder();
            }
            feed.runFor(STEP_MS);
            for (long symbol : SYMBOLS) {
                maxAgeMs = Math.max(maxAgeMs, computeUnmarkedAgeMs(symbol));
            }
        }
        return maxAgeMs;
    }

    private int computeUnmarkedAgeMs(long symbol) {
        NavigableMap<Long, Integer> timesMs = sequenceTimesMs.computeIfAbsent(symbol, unused -> new TreeMap<>());
        timesMs.putIfAbsent(feed.partition.getSequence(symbol), nowMs);
        Book book = subscriber.client.findBook(symbol);
        Map.Entry<Long, Integer> missingEvent = timesMs.higherEntry(book.getSequence());
        int ageMs = missingEvent == null ? 0 : nowMs - missingEvent.getValue();
        if (book.getAgeNs() < MILLISECONDS.toNanos(ageMs)) {
            throw new AssertionError("getAgeNs() is " + book.getAgeNs() + ", but an event is " + ageMs + " ms old");
        }
        return book.isStale() ? 0 : ageMs;
    }
}
