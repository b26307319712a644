package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.FeedConnector;
import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.link.ParentLink;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.Endpoint;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failover in the first partition while the second has no feed. */
@ParameterizedClass
@EnumSource(FeedTransport.class)
class PartialOutageTest {
    private final FeedTransport transport;
    private SimulatedFeed feed;

    PartialOutageTest(FeedTransport transport) {
        this.transport = transport;
    }

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void shouldLeaveARelayThatAlsoLacksTheFirstPartition(int tierCount) {
        startFeed(tierCount);
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 0);
        stopSecondPartition();

        cutRelay("relay-1-0", 0);
        feed.tradeFor(100);
        feed.runFor(700);

        assertThat(subscriber.isCurrent()).isTrue();
    }

    @Test
    void shouldUseTheRelayThatHasTheSubscribedPartitionIfEachLacksAnother() {
        startFeed(1);
        List<VerifyingSubscriber> subscribers = List.of(feed.startSubscriber(0, 10, 0), feed.startSubscriber(1, 10, 0));
        subscribers.forEach(subscriber -> subscriber.subscribe(TestClusters.ACME));
        VerifyingSubscriber subscriberOfBoth = feed.subscribeToAll(0, 10, 0);
        Endpoint expectedServer = subscriberOfBoth.client.findServer();

        cutRelay("relay-1-0", 0);
        cutRelay("relay-1-1", 1);
        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 100_000);

        for (int checkCount = 0; checkCount < 30; checkCount++) {
            feed.runFor(800);
            assertThat(subscribers).allMatch(VerifyingSubscriber::isCurrent);
            assertThat(subscriberOfBoth.client.findServer()).isEqualTo(expectedServer);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void shouldKeepBothPartitionsCurrentIfEachRelayLacksAnother(int tierCount) {
        startFeed(tierCount);
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 0);

        cutRelay("relay-1-0", 0);
        cutRelay("relay-1-1", 1);
        feed.runFor(1_000);

        assertEachPartitionIsCurrent(subscriber);
    }

    @Test
    void shouldUseTheRelayThatHasTheSubscribedPartitionIfTheRelaysAreAlsoCutFromEachOther() {
        startFeed(1);
        VerifyingSubscriber subscriber = feed.startSubscriber(0, 10, 0);
        subscriber.subscribe(TestClusters.ACME);
        feed.waitUntil(subscriber::isCurrent);

        feed.simulation.getNetwork().partition("relay-1-0", "relay-1-1");
        cutRelay("relay-1-0", 0);
        cutRelay("relay-1-1", 1);
        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 100_000);

        for (int checkCount = 0; checkCount < 30; checkCount++) {
            feed.runFor(800);
            assertThat(subscriber.isCurrent()).isTrue();
        }
    }

    @Test
    @ExpectedFailure(bug = 1131, message = "whether a book of each partition is current")
    void shouldKeepBothPartitionsCurrentIfTheRelaysAreAlsoCutFromEachOther() {
        startFeed(1);
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 0);

        feed.simulation.getNetwork().partition("relay-1-0", "relay-1-1");
        cutRelay("relay-1-0", 0);
        cutRelay("relay-1-1", 1);
        feed.runFor(1_000);

        assertEachPartitionIsCurrent(subscriber);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void shouldMarkBooksStaleIfTheSiblingLosesThePartitionToo(int tierCount) {
        List<VerifyingSubscriber> subscribers = startWithLinksBetweenSiblings(tierCount);

        cutRelay("relay-1-1", 0);
        feed.tradeFor(500);

        for (int checkCount = 0; checkCount < 100; checkCount++) {
            feed.tradeFor(50);
            assertThat(subscribers).allMatch(VerifyingSubscriber::isEveryBookStale);
        }
    }

    @ParameterizedTest
    @CsvSource({"relay-1-1, true", "relay-2-0, false"})
    void shouldOfferAPartitionFromASiblingToChildrenButNotToSiblings(String clientName, boolean expectedMissing) {
        startWithLinksBetweenSiblings(2);

        FeedConnector probe = new FeedConnector(
                feed.simulation.startProcess("probe").getLoop(),
                List.of(feed.getConfig("relay-1-0").getEndpoint(Service.FEED)),
                feed.cluster.getNodeCredentials(feed.getConfig(clientName)),
                feed.cluster.tradingDay(),
                ParentLink.FAILOVER,
                (connection, frame) -> {});
        feed.waitUntil(probe::isResponsive);

        assertThat(probe.getMissingPartitions().contains(0)).isEqualTo(expectedMissing);
        assertThat(probe.getMissingPartitions().contains(1)).isFalse();
    }

    @Test
    void shouldCountTheDelayOfASiblingInTheAgeOfABook() {
        Book book = startWithLinksBetweenSiblings(1).get(0).client.findBook(TestClusters.ACME);

        for (int delayMs = 0; delayMs <= 600; delayMs += 10) {
            feed.simulation
                    .getNetwork()
                    .getLink("relay-1-1", "relay-1-0")
                    .setFixedDelayNs(MILLISECONDS.toNanos(delayMs));
            feed.tradeFor(50);
        }
        feed.tradeFor(1_000);

        assertThat(book.isStale() || book.getAgeNs() >= MILLISECONDS.toNanos(600))
                .as("stale, or with an age of at least the delay: %d ns", book.getAgeNs())
                .isTrue();
    }

    @Test
    void shouldReturnFromTheSiblingToAnyPublisher() {
        VerifyingSubscriber subscriber = startWithLinksBetweenSiblings(1).get(0);
        int expectedStaleCount = subscriber.staleCount;

        feed.simulation.getNetwork().heal();
        feed.simulation.getNetwork().partition("relay-1-0", "publisher-0-0");
        feed.tradeFor(7_000);
        feed.getProcess("relay-1-1").crash();
        feed.tradeFor(100);
        feed.runFor(50);

        assertThat(subscriber.isCurrent()).isTrue();
        assertThat(subscriber.staleCount).isEqualTo(expectedStaleCount);
    }

    @Test
    void shouldMarkBooksStaleIfTheSiblingIsFrozen() {
        List<VerifyingSubscriber> subscribers = startWithLinksBetweenSiblings(1);

        feed.getProcess("relay-1-1").pause();
        feed.tradeFor(1_000);

        assertThat(subscribers).allMatch(VerifyingSubscriber::isEveryBookStale);
    }

    @Test
    void shouldReturnFromTheSiblingToAPublisherWithoutAStaleMark() {
        VerifyingSubscriber subscriber = startWithLinksBetweenSiblings(1).get(0);
        int expectedStaleCount = subscriber.staleCount;

        feed.simulation.getNetwork().heal();
        feed.tradeFor(3_000);
        feed.getProcess("relay-1-1").crash();
        feed.tradeFor(100);
        feed.runFor(50);

        assertThat(subscriber.isCurrent()).isTrue();
        assertThat(subscriber.staleCount).isEqualTo(expectedStaleCount);
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void shouldHaveCurrentBooksExactlyIfARelayReachesThePartitionAfterRandomCuts(int seed) {
        feed = new SimulatedFeed(
                seed,
                new MockPartition(TestClusters.LISTINGS),
                TestClusters.createCluster(Collections.nCopies(1 + seed % 2, 3), 2));
        feed.transport = transport;
        List<VerifyingSubscriber> subscribers = IntStream.range(0, 3)
                .mapToObj(index -> feed.subscribeToAll(index, index == 0 ? 1 : 10, 0))
                .toList();
        RandomGenerator random = new SplittableRandom(seed);

        for (int roundIndex = 0; roundIndex < 6; roundIndex++) {
            boolean isReachable = false;
            for (int changeIndex = 0; changeIndex < 3; changeIndex++) {
                feed.tradeFor(random.nextInt(1_000));
                isReachable = cutRandomLinks(random);
            }
            feed.runFor(5_000);
            feed.tradeFor(50);
            feed.runFor(50);

            assertThat(subscribers)
                    .as("round %d, partition 0 reachable: %b", roundIndex, isReachable)
                    .allMatch(isReachable ? VerifyingSubscriber::isCurrent : VerifyingSubscriber::isEveryBookStale);
        }
    }

    @Test
    void shouldLeaveAFrozenRelayAsFastAsWithoutTheOutage() {
        startFeed(1);
        List<VerifyingSubscriber> subscribers =
                Stream.generate(() -> feed.subscribeToAll(0, 1, 100)).limit(8).toList();
        stopSecondPartition();

        feed.getProcess("relay-1-0").pause();
        feed.tradeFor(100);
        feed.runFor(400);

        assertThat(subscribers).allMatch(VerifyingSubscriber::isCurrent);
    }

    private static void assertEachPartitionIsCurrent(VerifyingSubscriber subscriber) {
        assertThat(Stream.of(TestClusters.ACME, Symbols.encode(TestClusters.SECOND_PARTITION_LISTING.symbol()))
                        .map(symbol -> !subscriber.client.findBook(symbol).isStale()))
                .as("whether a book of each partition is current")
                .containsOnly(true);
    }

    private static IntStream getSeeds() {
        return IntStream.range(0, 10);
    }

    /** Replaces all cuts, and returns whether any of three first-tier relays reaches partition 0. */
    private boolean cutRandomLinks(RandomGenerator random) {
        feed.simulation.getNetwork().heal();
        boolean isReachable = false;
        for (int relayIndex = 0; relayIndex < 3; relayIndex++) {
            if (random.nextInt(3) > 0) {
                cutRelay("relay-1-" + relayIndex, 0);
            } else {
                isReachable = true;
            }
            if (random.nextInt(3) > 0) {
                cutRelay("relay-1-" + relayIndex, 1);
            }
        }
        return isReachable;
    }

    /** Returns a current subscriber of each edge relay, while each first-tier relay is cut off from one partition. */
    private List<VerifyingSubscriber> startWithLinksBetweenSiblings(int tierCount) {
        startFeed(tierCount);
        List<VerifyingSubscriber> subscribers = List.of(feed.subscribeToAll(0, 10, 0), feed.subscribeToAll(1, 10, 0));
        cutRelay("relay-1-0", 0);
        cutRelay("relay-1-1", 1);
        feed.tradeFor(1_000);
        feed.runFor(50);
        assertThat(subscribers).allMatch(VerifyingSubscriber::isCurrent);
        return subscribers;
    }

    private void startFeed(int tierCount) {
        feed = new SimulatedFeed(
                1,
                new MockPartition(TestClusters.LISTINGS),
                TestClusters.createCluster(Collections.nCopies(tierCount, 2), 2));
        feed.transport = transport;
    }

    private void stopSecondPartition() {
        Stream.of("publisher-1-0", "publisher-1-1").map(feed::getProcess).forEach(SimulatedProcess::crash);
        feed.runFor(40_000);
    }

    private void cutRelay(String relay, int partition) {
        IntStream.range(0, 2)
                .forEach(
                        index -> feed.simulation.getNetwork().partition(relay, "publisher-" + partition + "-" + index));
    }
}
