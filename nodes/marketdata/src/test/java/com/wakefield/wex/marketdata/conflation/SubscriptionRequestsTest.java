package com.wakefield.wex.marketdata.conflation;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubscriptionRequestsTest {
    private static final int SYMBOL_COUNT = 4_000;
    private static final List<Listing> LISTINGS = Listings.generate(SYMBOL_COUNT);
    private static final long ACME = Symbols.encode("ACME");
    private static final long IPO = Symbols.encode("NEW.IPO");

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.startProcess("relay");
    private int depthChangeCount;
    private final Conflator conflator =
            new Conflator(process.getLoop(), LISTINGS, topicIndex -> depthChangeCount++, FeedLimits.DEFAULTS);

    @Test
    void shouldBoundTheStepsPerIterationAndPerSecond() {
        List<Integer> totals = new ArrayList<>(List.of(0));
        process.setIterationListener(() -> totals.add(depthChangeCount));
        Subscriber flooder = new Subscriber("flooder");

        for (int elapsedMs = 0; elapsedMs < 100; elapsedMs += 5) {
            flooder.requests.unsubscribe(Symbols.ALL);
            flooder.requests.subscribe(Symbols.ALL, 0);
            runFor(5);
        }

        assertThat(depthChangeCount).isBetween(50_000, 102_000);
        assertThat(IntStream.range(1, totals.size()).map(index -> totals.get(index) - totals.get(index - 1)))
                .allMatch(stepCount -> stepCount < 1_100);
    }

    @ParameterizedTest
    @CsvSource({"other,200", "flooder,20"})
    void shouldServeANewSubscriberDuringAFlood(String username, int flooderCount) {
        for (int index = 0; index < flooderCount; index++) {
            new Subscriber("flooder").requests.subscribe(Symbols.ALL, 0);
        }
        runFor(1);

        Subscriber subscriber = new Subscriber(username);
        subscriber.requests.subscribe(ACME, 0);
        runFor(2);

        assertThat(subscriber.session.getSubscriptionCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"1,250", "250,1"})
    void shouldChargeLongTasksToTheirAccount(int sessionCount, int tasksPerSession) {
        for (int sessionIndex = 0; sessionIndex < sessionCount; sessionIndex++) {
            Subscriber flooder = new Subscriber("flooder");
            for (int taskIndex = 0; taskIndex < tasksPerSession; taskIndex++) {
                flooder.requests.addTask(0, () -> 7_500);
            }
        }
        runFor(1);

        Subscriber subscriber = new Subscriber("other");
        subscriber.requests.subscribe(Symbols.ALL, 0);
        runFor(25);

        assertThat(subscriber.session.getSubscriptionCount()).isEqualTo(SYMBOL_COUNT);
    }

    @Test
    void shouldLeaveSubscriptionsForAnotherAccount() {
        List<Subscriber> subscribers =
                Stream.generate(() -> new Subscriber("large")).limit(751).toList();
        subscribers.forEach(subscriber -> subscriber.requests.subscribe(Symbols.ALL, 0));
        Subscriber other = new Subscriber("other");
        runFor(3_300);

        other.requests.subscribe(Symbols.ALL, 0);
        runFor(10);

        assertThat(subscribers)
                .flatMap(subscriber -> subscriber.rejections)
                .containsExactly(SubscribeRejectReason.SUBSCRIPTION_LIMIT);
        assertThat(other.session.getSubscriptionCount()).isEqualTo(SYMBOL_COUNT);
    }

    @Test
    void shouldCountExactlyTheSubscriptionsThatExist() {
        Subscriber subscriber = new Subscriber("account");
        subscriber.requests.subscribe(IPO, 0);
        subscriber.requests.subscribe(Symbols.ALL, 0);
        runFor(1);
        assertThat(subscriber.session.getSubscriptionCount()).isBetween(1, SYMBOL_COUNT - 1);

        subscriber.requests.unsubscribe(Symbols.ALL);
        subscriber.requests.subscribe(ACME, 0);
        subscriber.requests.subscribe(ACME, 0);
        runFor(10);

        assertThat(subscriber.session.getSubscriptionCount()).isOne();
        assertThat(conflator.getAccountQuotas().getSubscriptions().getTotalAmount())
                .isOne();
    }

    @Test
    void shouldStartASubscriptionAtTheListingUnlessItWasEnded() {
        Subscriber waiting = new Subscriber("account");
        Subscriber unsubscribed = new Subscriber("account");
        waiting.requests.subscribe(IPO, 0);
        unsubscribed.requests.subscribe(IPO, 0);
        unsubscribed.requests.unsubscribe(IPO);
        runFor(1);

        conflator.findOrAddTopic(IPO);
        runFor(1);

        assertThat(waiting.rejections).containsExactly(SubscribeRejectReason.UNKNOWN_SYMBOL);
        assertThat(waiting.session.getSubscriptionCount()).isOne();
        assertThat(unsubscribed.session.getSubscriptionCount()).isZero();
        assertThat(conflator.getAccountQuotas().getSubscriptions().getTotalAmount())
                .isOne();
    }

    @Test
    void shouldLimitTheUnlistedSymbolsOfASession() {
        Subscriber subscriber = new Subscriber("account");

        for (int index = 0; index <= SubscriptionRequests.MAX_UNLISTED_COUNT; index++) {
            subscriber.requests.subscribe(Symbols.encode("NO." + index), 0);
        }
        runFor(10);

        assertThat(subscriber.rejections)
                .endsWith(SubscribeRejectReason.UNKNOWN_SYMBOL, SubscribeRejectReason.SUBSCRIPTION_LIMIT);
    }

    private void runFor(int durationMs) {
        simulation.runFor(Duration.ofMillis(durationMs));
    }

    /** Gets no books, because the source publishes none. */
    private final class Subscriber implements UpdateSink {
        final List<SubscribeRejectReason> rejections = new ArrayList<>();
        final SubscriberSession session;
        final SubscriptionRequests requests;

        Subscriber(String username) {
            session = conflator.openSession(
                    new Conflation(1, 100),
                    new EncodingCache(conflator.getTopics(), (symbol, book) -> new UnsafeBuffer()),
                    this,
                    conflator.getAccountQuotas().tryReserve(username));
            requests = session.getRequests();
        }

        @Override
        public void sendBook(DirectBuffer encodedBook, long changedSinceNs) {}

        @Override
        public void sendPing(long position) {}

        @Override
        public void sendConfirmation(long timeNs) {
            throw new AssertionError("a confirmation without a probe");
        }

        @Override
        public void flush() {}

        @Override
        public void sendRejection(long symbol, SubscribeRejectReason reason) {
            rejections.add(reason);
        }
    }
}
