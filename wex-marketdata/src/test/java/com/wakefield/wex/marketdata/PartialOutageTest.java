package com.wakefield.wex.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.Endpoint;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failover in the first partition while the second has no feed. */
class PartialOutageTest {
    private SimulatedFeed feed;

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

    @Test
    @ExpectedFailure(bug = 338, message = "whether a book of each partition is current")
    void shouldKeepBothPartitionsCurrentIfEachRelayLacksAnother() {
        startFeed(2);
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 0);

        cutRelay("relay-1-0", 0);
        cutRelay("relay-1-1", 1);
        feed.runFor(1_000);

        assertThat(Stream.of(TestClusters.ACME, Symbols.encode(TestClusters.SECOND_PARTITION_LISTING.symbol()))
                        .map(symbol -> !subscriber.client.findBook(symbol).isStale()))
                .as("whether a book of each partition is current")
                .containsOnly(true);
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

    private void startFeed(int tierCount) {
        feed = new SimulatedFeed(
                1,
                new MockPartition(TestClusters.LISTINGS),
                TestClusters.createCluster(Collections.nCopies(tierCount, 2), 2));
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
