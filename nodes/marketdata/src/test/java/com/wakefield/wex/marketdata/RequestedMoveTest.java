package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.testsupport.ExpectedFailure;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestedMoveTest {
    private static final int STEP_MS = 50;

    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, 4);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldTryEveryRelayInOneMove(boolean areSiblingsDown) {
        List<VerifyingSubscriber> subscribers =
                Stream.generate(() -> feed.subscribeToAll(0, 1, 100)).limit(20).toList();
        if (areSiblingsDown) {
            Stream.of("relay-1-1", "relay-1-2")
                    .forEach(relay -> feed.getProcess(relay).crash());
        }

        for (int elapsedMs = 0; elapsedMs < 3_100; elapsedMs += STEP_MS) {
            delayPublishers(List.of("relay-1-0", "relay-1-1", "relay-1-2"), Math.min(1_500, elapsedMs));
            feed.partition.appendRandomOrder();
            feed.runFor(STEP_MS);
        }

        assertThat(subscribers)
                .extracting(subscriber -> subscriber.client.findServer().host())
                .containsOnly("relay-1-3");
    }

    @ParameterizedTest
    @ValueSource(ints = {450, 900})
    void shouldLeaveARelayWhoseLagIsBelowTheCatchUpLimit(int maxDelayMs) {
        List<VerifyingSubscriber> subscribers = subscribeToFirstRelay(20);

        tradeWithRisingDelay(List.of("relay-1-0"), maxDelayMs);

        assertThat(countOnFirstRelay(subscribers)).isZero();
    }

    @Test
    void shouldLeaveAPublisherWhoseLagIsBelowTheCatchUpLimit() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 1, 100);

        for (int elapsedMs = 0; elapsedMs < 8_000; elapsedMs += STEP_MS) {
            for (String replica : List.of("replica-0-0", "replica-0-1", "replica-0-2")) {
                feed.simulation
                        .getNetwork()
                        .getLink(replica, "publisher-0-0")
                        .setFixedDelayNs(MILLISECONDS.toNanos(Math.min(700, elapsedMs / 4)));
            }
            feed.partition.appendRandomOrder();
            feed.runFor(STEP_MS);
        }

        assertThat(subscriber.client.findBook(TestClusters.ACME).getAgeNs()).isLessThan(MILLISECONDS.toNanos(500));
    }

    @Test
    @ExpectedFailure(bug = 1107, message = "the subscribers that are late")
    void shouldCatchUpWithinASecondAfterASuddenLag() {
        List<VerifyingSubscriber> subscribers =
                Stream.generate(() -> feed.subscribeToAll(0, 1, 250)).limit(100).toList();
        for (int delayMs = 0; delayMs <= 900; delayMs += STEP_MS) {
            delayPublishers(List.of("relay-1-0"), delayMs);
            feed.tradeFor(STEP_MS);
        }

        feed.runFor(1_000);

        assertThat(subscribers.stream().filter(each -> !each.isCurrent()).count())
                .as("the subscribers that are late")
                .isZero();
    }

    @Test
    void shouldStayWhileEveryRelayLagsAlike() {
        List<VerifyingSubscriber> subscribers = subscribeToFirstRelay(20);

        tradeWithRisingDelay(List.of("relay-1-0", "relay-1-1", "relay-1-2", "relay-1-3"), 450);

        assertThat(countOnFirstRelay(subscribers)).isEqualTo(20);
        assertThat(subscribers).allMatch(subscriber -> subscriber.errors.isEmpty());
    }

    @Test
    void shouldLeaveASaturatedRelayOnlyUntilItDeliversInTime() {
        feed.transport = FeedTransport.TCP;
        List<VerifyingSubscriber> subscribers = subscribeToFirstRelay(500);

        feed.getProcess("relay-1-0").setSocketCallCostNs(MICROSECONDS.toNanos(700));
        feed.tradeFor(5_000);

        assertThat(countOnFirstRelay(subscribers)).isBetween(100L, 400L);
        assertThat(subscribers).allMatch(subscriber -> subscriber.client.getIntervalMs() < 500);
    }

    private List<VerifyingSubscriber> subscribeToFirstRelay(int count) {
        return Stream.generate(() -> feed.subscribeToAll(0, 1, 100))
                .limit(count)
                .toList();
    }

    private static long countOnFirstRelay(List<VerifyingSubscriber> subscribers) {
        return subscribers.stream()
                .filter(subscriber -> subscriber.client.findServer().host().equals("relay-1-0"))
                .count();
    }

    /** The delay rises in steps that cause no silence. */
    private void tradeWithRisingDelay(List<String> relays, int maxDelayMs) {
        for (int elapsedMs = 0; elapsedMs < 4_500; elapsedMs += STEP_MS) {
            delayPublishers(relays, Math.min(maxDelayMs, elapsedMs));
            feed.partition.appendRandomOrder();
            feed.runFor(STEP_MS);
        }
    }

    private void delayPublishers(List<String> relays, int delayMs) {
        for (String relay : relays) {
            for (String publisher : List.of("publisher-0-0", "publisher-0-1")) {
                feed.simulation.getNetwork().getLink(publisher, relay).setFixedDelayNs(MILLISECONDS.toNanos(delayMs));
            }
        }
    }
}
