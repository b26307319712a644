package com.wakefield.wex.marketdata.datagram;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.TestClusters;
import com.wakefield.wex.marketdata.VerifyingSubscriber;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Subscribers whose books come as datagrams, on paths that lose, duplicate, reorder or block them. */
class DatagramFeedTest {
    private static final String RELAY = "relay-1-0";
    private static final String SUBSCRIBER = "subscriber";
    private static final Endpoint OTHER_ADDRESS = new Endpoint("other-host", 7);

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Datagram(Endpoint source, Endpoint target, byte[] bytes) {}

    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, 2);

    private final SimulatedNetwork network = feed.simulation.getNetwork();
    private final Endpoint relayEndpoint = feed.getConfig(RELAY).getEndpoint(Service.FEED);
    private final List<Datagram> datagrams = new ArrayList<>();

    @BeforeEach
    void recordDatagrams() {
        network.setDatagramObserver((source, target, bytes) -> datagrams.add(new Datagram(source, target, bytes)));
    }

    @Test
    void shouldSendOneDatagramPerIntervalAndAcknowledgeAFewTimesASecond() {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(1, 100);
        feed.tradeFor(1_000);
        datagrams.clear();

        feed.tradeFor(10_000);

        assertThat(getDatagramsFrom(RELAY)).hasSizeBetween(99, 101);
        assertThat(getDatagramsFrom(SUBSCRIBER)).hasSizeBetween(10, 30);
        feed.waitUntil(subscriber::isCurrent);
    }

    @Test
    void shouldPaceASlowReaderWithAFewAcknowledgementsAndStopWhenItIsFastAgain() {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(10, 100);
        subscriber.process.setReadCostNsPerByte(200_000);
        feed.tradeFor(4_000);
        datagrams.clear();

        feed.tradeFor(10_000);
        assertThat(getDatagramsFrom(SUBSCRIBER)).hasSizeLessThanOrEqualTo(40);
        assertThat(getDatagramsFrom(RELAY).stream()
                        .mapToInt(datagram -> datagram.bytes().length)
                        .sum())
                .isBetween(40_000, 52_000);

        subscriber.process.setReadCostNsPerByte(0);
        feed.tradeFor(3_000);
        int updateCount = subscriber.updateCount;
        feed.tradeFor(1_000);
        assertThat(subscriber.updateCount - updateCount).isGreaterThanOrEqualTo(99);
    }

    @Test
    void shouldSendAPacedReaderNoTailProbesBetweenItsRoundsAfterALoss() {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(10, 100);
        subscriber.process.setReadCostNsPerByte(200_000);
        feed.tradeFor(3_000);
        network.getLink(RELAY, SUBSCRIBER).setDatagramsBlocked(true);
        feed.tradeFor(100);
        network.heal();
        feed.tradeFor(1_000);
        datagrams.clear();

        feed.tradeFor(5_000);

        assertThat(getDatagramsFrom(RELAY)).hasSizeLessThanOrEqualTo(55);
    }

    @Test
    void shouldBackOffTheRequestsToASilentRelay() {
        subscribeWithDatagrams(1, 100);
        feed.tradeFor(1_000);
        Stream.of(RELAY, "relay-1-1").forEach(name -> feed.getProcess(name).pause());
        feed.runFor(10);
        datagrams.clear();

        feed.runFor(900);

        assertThat(getDatagramsFrom(SUBSCRIBER)).hasSize(4);
    }

    @Test
    void shouldReplyWithTheBooksOfALateRound() {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(1, 100);
        feed.tradeFor(1_000);
        int updateCount = subscriber.updateCount;
        while (subscriber.updateCount == updateCount) {
            feed.tradeFor(1);
        }
        feed.tradeFor(50);
        feed.getProcess(RELAY).pause();
        feed.runFor(270);
        datagrams.clear();

        feed.getProcess(RELAY).resume();
        feed.runFor(5);

        assertThat(getDatagramsFrom(RELAY)).hasSize(1);
        feed.waitUntil(subscriber::isCurrent);
    }

    @ParameterizedTest
    @ValueSource(ints = {80, 200})
    void shouldKeepUpAfterLateAcknowledgementsInAQuietMarket(int delayMs) {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(10, 100);
        feed.runFor(1_000);
        network.getLink(SUBSCRIBER, RELAY).setFixedDelayNs(MILLISECONDS.toNanos(delayMs));
        for (int orderIndex = 0; orderIndex < 4; orderIndex++) {
            feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 90_000);
            feed.runFor(1_000);
        }
        network.heal();

        feed.tradeFor(1_000);
        feed.runFor(300);

        assertThat(subscriber.isCurrent()).isTrue();
    }

    @Test
    void shouldKeepTheIntervalOfADistantSubscriber() {
        changeLinks(link -> link.setFixedDelayNs(MILLISECONDS.toNanos(40)));
        VerifyingSubscriber subscriber = subscribeWithDatagrams(10, 100);
        feed.tradeFor(4_000);
        int updateCount = subscriber.updateCount;

        feed.tradeFor(5_000);

        assertThat(subscriber.updateCount - updateCount).isGreaterThanOrEqualTo(490);
    }

    @Test
    void shouldKeepTheConnectionWhileOnlyDatagramsFlow() {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(1, 100);

        feed.runFor(150_000);

        assertThat(subscriber.client.usesDatagrams()).isTrue();
        assertThat(subscriber.errors).isEmpty();
        assertThat(subscriber.staleCount).isZero();
    }

    @Test
    void shouldSendNoDatagramIfTcpIsChosen() {
        feed.transport = FeedTransport.TCP;
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 100);

        feed.tradeFor(1_000);

        feed.waitUntil(subscriber::isCurrent);
        assertThat(datagrams).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1,0", "10,0", "10,10", "1,100", "10,100", "10,250"})
    void shouldBeCurrentWithinASecondWithoutReconnectingOnALossyPath(int depth, int intervalMs) {
        List<VerifyingSubscriber> subscribers = Stream.generate(() -> subscribeWithDatagrams(depth, intervalMs))
                .limit(10)
                .toList();
        changeLinks(link -> {
            link.setLatencyNs(MILLISECONDS.toNanos(2));
            link.setLossProbability(0.05);
            link.setDuplicationProbability(0.05);
            link.setReorderingProbability(0.05);
        });

        for (int burstIndex = 0; burstIndex < 30; burstIndex++) {
            feed.tradeFor(1 + 7 * burstIndex);
            feed.waitUntil(() -> subscribers.stream().allMatch(VerifyingSubscriber::isCurrent));
            feed.runFor(30 * burstIndex);
        }

        assertThat(subscribers).allSatisfy(subscriber -> {
            assertThat(subscriber.client.findServer()).isEqualTo(relayEndpoint);
            assertThat(subscriber.errors).isEmpty();
            assertThat(subscriber.client.usesDatagrams()).isTrue();
        });
        assertThat(datagrams).allMatch(datagram -> datagram.bytes().length <= 1_400);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void shouldRepairTheLostUpdateOfAQuietSymbolAndNotConfirmTheOldBook(int intervalMs) {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(1, intervalMs);
        feed.runFor(1_000);
        long eventNs = feed.simulation.getNowNs();
        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 90_000);
        network.getLink(RELAY, SUBSCRIBER).setDatagramsBlocked(true);
        feed.runFor(intervalMs + 20);
        network.heal();
        Book book = subscriber.client.findBook(TestClusters.ACME);
        assertThat(book.getSequence()).isZero();

        while (book.getSequence() == 0) {
            long elapsedNs = feed.simulation.getNowNs() - eventNs;
            assertThat(elapsedNs).isLessThan(MILLISECONDS.toNanos(intervalMs + 320));
            assertThat(book.getAgeNs()).isGreaterThan(elapsedNs - MILLISECONDS.toNanos(1));
            feed.simulation.runFor(Duration.ofNanos(50_000));
        }

        assertThat(subscriber.staleCount).isZero();
    }

    @Test
    void shouldNotUnderstateTheAgeOfAnUpdateThatFollowsALostOne() {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(1, 100);
        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 90_000);
        feed.runFor(150);
        Book book = subscriber.client.findBook(TestClusters.ACME);
        long seenEventNs = book.getTimestampNs();
        network.getLink(RELAY, SUBSCRIBER).setDatagramsBlocked(true);
        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 90_000);
        feed.runFor(120);
        network.heal();

        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 90_000);
        feed.waitUntil(() -> book.getSequence() > 1);

        assertThat(subscriber.lastChangedSinceNs).isEqualTo(seenEventNs);
    }

    @Test
    void shouldLengthenTheIntervalDuringHeavyLossAndSaySo() {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(1, 100);
        network.getLink(RELAY, SUBSCRIBER).setLossProbability(0.25);
        feed.tradeFor(15_000);
        assertThat(subscriber.client.getIntervalMs()).isEqualTo(200);

        network.heal();
        datagrams.clear();
        feed.tradeFor(2_000);
        assertThat(getDatagramsFrom(RELAY)).hasSizeLessThan(13);

        feed.tradeFor(15_000);
        assertThat(subscriber.intervalsMs).contains(200).endsWith(100);
        assertThat(subscriber.client.findServer()).isEqualTo(relayEndpoint);
    }

    @ParameterizedTest
    @CsvSource({"relay-1-0,subscriber", "subscriber,relay-1-0"})
    void shouldStayOnTcpWhileUdpIsBlocked(String sourceHost, String targetHost) {
        network.getLink(sourceHost, targetHost).setDatagramsBlocked(true);
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 100);

        feed.tradeFor(3_000);
        feed.runFor(120);

        assertThat(subscriber.isCurrent()).isTrue();
        assertThat(subscriber.client.usesDatagrams()).isFalse();
        assertThat(subscriber.staleCount).isZero();
        network.heal();
        feed.simulation.runUntil(subscriber.client::usesDatagrams, Duration.ofSeconds(10));
    }

    @ParameterizedTest
    @CsvSource({"relay-1-0,subscriber,50", "subscriber,relay-1-0,2000"})
    void shouldFallBackToTcpWithinASecondWhenUdpBecomesBlocked(String sourceHost, String targetHost, int tradingMs) {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(10, 100);
        feed.tradeFor(1_000);

        network.getLink(sourceHost, targetHost).setDatagramsBlocked(true);
        feed.tradeFor(tradingMs);
        feed.runFor(800);

        assertThat(subscriber.isCurrent()).isTrue();
        assertThat(subscriber.client.usesDatagrams()).isFalse();
        assertThat(subscriber.client.findServer()).isEqualTo(relayEndpoint);
    }

    @Test
    void shouldKeepDatagramsWhenAllRelaysHavePaused() {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(10, 100);

        Stream.of(RELAY, "relay-1-1").forEach(name -> feed.getProcess(name).pause());
        feed.tradeFor(2_000);
        feed.getProcess(RELAY).resume();

        for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs++) {
            feed.runFor(1);
            assertThat(subscriber.client.usesDatagrams()).isTrue();
        }
        assertThat(subscriber.isCurrent()).isTrue();
    }

    @Test
    void shouldSpreadTheSubscribersOfADeadRelayOverTheOthers() {
        try (SimulatedFeed wideFeed = new SimulatedFeed(1, 4)) {
            List<VerifyingSubscriber> subscribers = IntStream.range(0, 12)
                    .mapToObj(index -> wideFeed.subscribeToAll(4 * index, 1, 100))
                    .toList();
            wideFeed.tradeFor(500);

            wideFeed.simulation.getHost(RELAY).losePower();
            wideFeed.tradeFor(100);
            wideFeed.runFor(700);

            assertThat(subscribers).allMatch(subscriber -> subscriber.isCurrent() && subscriber.client.usesDatagrams());
            assertThat(subscribers.stream()
                            .collect(groupingBy(subscriber -> subscriber.client.findServer(), counting()))
                            .values())
                    .containsExactly(4L, 4L, 4L);
        }
    }

    @Test
    void shouldLeaveADeadRelayWithin650MsDespiteAnEarlierLoss() {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(10, 100);
        network.getLink(RELAY, SUBSCRIBER).setDatagramsBlocked(true);
        feed.tradeFor(150);
        network.heal();
        feed.tradeFor(1_000);

        feed.simulation.getHost(RELAY).losePower();
        feed.tradeFor(100);
        feed.runFor(550);

        assertThat(subscriber.isCurrent()).isTrue();
    }

    @Test
    void shouldUseTcpForManyBooks() {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(1, 100);

        subscriber.process.execute(() ->
                IntStream.range(0, 100).forEach(index -> subscriber.client.subscribe(Symbols.encode("NEW" + index))));
        feed.tradeFor(3_000);

        feed.waitUntil(subscriber::isCurrent);
        assertThat(subscriber.client.usesDatagrams()).isFalse();
    }

    @Test
    void shouldIgnoreRepeatedAlteredAndTruncatedDatagrams() {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(10, 100);
        feed.tradeFor(500);
        subscriber.setReadEnabled(false);
        feed.runFor(10);
        subscriber.setReadEnabled(true);
        feed.runFor(200);
        List<Datagram> recorded = List.copyOf(datagrams);
        int updateCount = subscriber.updateCount;
        datagrams.clear();

        for (Datagram datagram : recorded) {
            byte[] bytes = datagram.bytes();
            network.deliverDatagram(datagram.source(), datagram.target(), bytes);
            network.deliverDatagram(OTHER_ADDRESS, datagram.target(), bytes);
            for (int offset = 0; offset < Math.min(bytes.length, 100); offset++) {
                byte[] altered = bytes.clone();
                altered[offset] ^= 0x40;
                network.deliverDatagram(datagram.source(), datagram.target(), altered);
                network.deliverDatagram(datagram.source(), datagram.target(), Arrays.copyOf(bytes, offset));
                feed.simulation.runFor(Duration.ofNanos(100_000));
            }
        }

        assertThat(subscriber.updateCount).isEqualTo(updateCount);
        assertThat(subscriber.errors).isEmpty();
        assertThat(getDatagramsFrom(RELAY)).as("heartbeats").hasSizeLessThanOrEqualTo(2);
        assertThat(datagrams).noneMatch(datagram -> datagram.target().equals(OTHER_ADDRESS));
        feed.tradeFor(200);
        feed.waitUntil(subscriber::isCurrent);
    }

    @Test
    void shouldSendOnlyOneChallengeToAnAddressThatDoesNotAnswer() {
        network.getLink(SUBSCRIBER, RELAY).setDatagramsBlocked(true);
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 100);
        feed.waitUntil(() -> !datagrams.isEmpty());
        byte[] hello = datagrams.get(0).bytes();

        network.deliverDatagram(OTHER_ADDRESS, relayEndpoint, hello);
        network.deliverDatagram(OTHER_ADDRESS, relayEndpoint, hello);
        feed.tradeFor(3_000);

        assertThat(getDatagramsFrom(RELAY))
                .singleElement()
                .satisfies(challenge -> assertThat(challenge.bytes()).hasSameSizeAs(hello));
        feed.waitUntil(subscriber::isCurrent);
    }

    @Test
    void shouldStopSendingToAStalledSubscriber() {
        VerifyingSubscriber subscriber = subscribeWithDatagrams(10, 100);
        subscriber.setReadEnabled(false);
        feed.runFor(4_000);
        feed.tradeFor(1_000);
        datagrams.clear();

        feed.tradeFor(3_000);
        assertThat(datagrams).isEmpty();

        subscriber.setReadEnabled(true);
        feed.runFor(150);
        assertThat(subscriber.isCurrent()).isTrue();
    }

    private VerifyingSubscriber subscribeWithDatagrams(int depth, int intervalMs) {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, depth, intervalMs);
        feed.waitUntil(subscriber.client::usesDatagrams);
        return subscriber;
    }

    private void changeLinks(Consumer<SimulatedLink> change) {
        for (String relay : List.of(RELAY, "relay-1-1")) {
            change.accept(network.getLink(relay, SUBSCRIBER));
            change.accept(network.getLink(SUBSCRIBER, relay));
        }
    }

    private List<Datagram> getDatagramsFrom(String host) {
        return datagrams.stream()
                .filter(datagram -> datagram.source().host().equals(host))
                .toList();
    }
}
