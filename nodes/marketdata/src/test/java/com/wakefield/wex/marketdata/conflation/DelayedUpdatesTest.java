package com.wakefield.wex.marketdata.conflation;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.TestClusters;
import com.wakefield.wex.marketdata.VerifyingSubscriber;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Whether a subscriber moves when its updates are delayed. A paused relay stands for TCP's retransmission delay. */
@ParameterizedClass
@EnumSource(FeedTransport.class)
class DelayedUpdatesTest {
    private final SimulatedFeed feed = new SimulatedFeed(1, 2);
    private VerifyingSubscriber subscriber;

    DelayedUpdatesTest(FeedTransport transport) {
        feed.transport = transport;
    }

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    @Test
    void shouldMarkBooksStaleButStayAfterOneRetransmissionAtALongInterval() {
        subscriber = feed.subscribeToAll(0, 1, 250);

        assertThat(movesAfterSilence(500)).isFalse();
        assertThat(subscriber.staleCount).isPositive();
    }

    @Test
    void shouldCatchUpWithinTheLimitAfterASilentFailureAtALongInterval() {
        subscriber = feed.subscribeToAll(0, 1, 250);

        pauseRelayAfterAnUpdate();
        feed.tradeFor(100);
        feed.runFor(700);

        assertThat(subscriber.isCurrent()).isTrue();
    }

    @Test
    void shouldStayAtTheSecondSilenceInARow() {
        subscriber = feed.subscribeToAll(0, 1, 100);

        assertThat(movesAfterSilence(600)).isTrue();
        assertThat(movesAfterSilence(600)).isFalse();
    }

    @Test
    void shouldLeaveARelayInTimeHoweverOftenItHasPaused() {
        subscriber = feed.subscribeToAll(0, 1, 250);
        IntStream.range(0, 5)
                .forEach(unused -> assertThat(movesAfterSilence(500)).isFalse());

        pauseRelayAfterAnUpdate();
        feed.tradeFor(100);
        feed.runFor(700);

        assertThat(subscriber.isCurrent()).isTrue();
    }

    @Test
    void shouldWaitLongerWhileTheRelayKeepsResumingAndAttemptsLosePackets() {
        subscribeAndResumeTwice();
        Consumer<Boolean> setBlocked = feed.simulation.getNetwork().getLink("subscriber", "relay-1-1")::setBlocked;
        setBlocked.accept(true);
        assertThat(movesAfterSilence(950)).isFalse();
        setBlocked.accept(false);

        assertThat(movesAfterSilence(900)).isFalse();

        feed.runFor(10_000);
        assertThat(movesAfterSilence(900)).isTrue();
    }

    @Test
    void shouldNotWaitLongerAfterRepeatedFailures() {
        subscriber = feed.subscribeToAll(0, 1, 100);

        for (int failureCount = 0; failureCount < 5; failureCount++) {
            assertThat(movesAfterSilence(800)).isTrue();
        }
    }

    @Test
    void shouldNotCarryALongerWaitOverToTheNextRelay() {
        subscribeAndResumeTwice();

        assertThat(movesAfterSilence(1_200)).isTrue();
        assertThat(movesAfterSilence(800)).isTrue();
    }

    @Test
    void shouldNotReconnectBecauseOfPacketLossAlone() {
        feed.transport = FeedTransport.AUTO;
        assertStaysDespitePacketLoss(1);
    }

    @Test
    @ExpectedFailure(bug = 455, message = "the relays used")
    void shouldNotReconnectOverTcpBecauseOfPacketLossAlone() {
        feed.transport = FeedTransport.TCP;
        assertStaysDespitePacketLoss(10);
    }

    @Test
    void shouldWaitLongerOverTcpForAMinuteAfterARetransmittedWrite() {
        feed.transport = FeedTransport.TCP;
        subscriber = feed.subscribeToAll(0, 1, 100);
        assertThat(movesAfterLosingAllPackets(600, "relay-1-0", "relay-1-1")).isFalse();
        feed.runFor(20_000);

        assertThat(movesAfterLosingAllPackets(1_200, "relay-1-0")).isFalse();

        feed.runFor(61_000);
        assertThat(movesAfterLosingAllPackets(1_200, "relay-1-0")).isTrue();
    }

    @Test
    void shouldMarkEveryOldBookWhileMostPacketsAreLost() {
        subscriber = feed.subscribeToAll(0, 1, 100);
        Stream.of("relay-1-0", "relay-1-1")
                .forEach(relay -> getLinkToSubscriber(relay).setLossProbability(0.8));
        Book book = subscriber.client.findBook(TestClusters.ACME);
        List<Long> sequences = new ArrayList<>(Collections.nCopies(15, 0L));

        for (int stepIndex = 0; stepIndex < 600; stepIndex++) {
            feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 90_000);
            sequences.add(feed.partition.getSequence(TestClusters.ACME));
            feed.runFor(100);
            assertThat(book.isStale() || book.getSequence() >= sequences.get(stepIndex))
                    .as("stale, or with the events of 1.6 s ago, in step %d", stepIndex)
                    .isTrue();
        }
        assertThat(subscriber.staleCount).isPositive();
    }

    private boolean movesAfterLosingAllPackets(int durationMs, String... relays) {
        Endpoint server = subscriber.client.findServer();
        feed.tradeFor(500);
        Stream.of(relays).forEach(relay -> getLinkToSubscriber(relay).setBlocked(true));
        feed.tradeFor(durationMs);
        Stream.of("relay-1-0", "relay-1-1").forEach(relay -> {
            getLinkToSubscriber(relay).setBlocked(false);
            feed.tradeFor(300);
        });
        feed.waitUntil(subscriber::isCurrent);
        return !server.equals(subscriber.client.findServer());
    }

    private SimulatedLink getLinkToSubscriber(String relay) {
        return feed.simulation.getNetwork().getLink(relay, "subscriber");
    }

    private void assertStaysDespitePacketLoss(int subscriberCount) {
        List<VerifyingSubscriber> subscribers = Stream.generate(() -> feed.subscribeToAll(0, 1, 100))
                .limit(subscriberCount)
                .toList();
        Stream.of("relay-1-0", "relay-1-1")
                .forEach(relay -> feed.simulation
                        .getNetwork()
                        .getLink(relay, "subscriber")
                        .setLossProbability(0.3));
        Set<Endpoint> servers = new HashSet<>();

        for (int elapsedMs = 0; elapsedMs < 100_000; elapsedMs += 100) {
            feed.tradeFor(100);
            subscribers.forEach(each -> servers.add(each.client.findServer()));
            assertThat(servers).as("the relays used").hasSize(1);
        }
    }

    private void subscribeAndResumeTwice() {
        subscriber = feed.subscribeToAll(0, 1, 250);
        assertThat(movesAfterSilence(500)).isFalse();
        assertThat(movesAfterSilence(500)).isFalse();
    }

    private boolean movesAfterSilence(int durationMs) {
        Endpoint server = subscriber.client.findServer();
        SimulatedProcess relay = pauseRelayAfterAnUpdate();
        feed.tradeFor(durationMs);
        relay.resume();
        feed.tradeFor(1_000);
        feed.waitUntil(subscriber::isCurrent);
        return !server.equals(subscriber.client.findServer());
    }

    private SimulatedProcess pauseRelayAfterAnUpdate() {
        int updateCount = subscriber.updateCount;
        while (subscriber.updateCount == updateCount) {
            feed.tradeFor(1);
        }
        boolean isOnFirstRelay =
                feed.getConfig("relay-1-0").getEndpoint(Service.FEED).equals(subscriber.client.findServer());
        SimulatedProcess relay = feed.getProcess(isOnFirstRelay ? "relay-1-0" : "relay-1-1");
        relay.pause();
        return relay;
    }
}
