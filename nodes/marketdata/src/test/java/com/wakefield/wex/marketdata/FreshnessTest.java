package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.websocket.SimulatedBrowser;
import com.wakefield.wex.transport.Endpoint;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The age of books on their reader's clock, and the moves that it causes. */
@ParameterizedClass
@EnumSource(FeedTransport.class)
class FreshnessTest {
    private static final String MOVE = "{'type':'move'}";
    private static final String CONFIRMATION_PREFIX = "{'type':'confirmation','time_ms':";
    private static final int STEP_MS = 50;

    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, 2);

    FreshnessTest(FeedTransport transport) {
        feed.transport = transport;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 5_000})
    void shouldConfirmBooksWhetherOrNotTheyChange(int intervalMs) {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, intervalMs);

        for (int elapsedMs = 0; elapsedMs < 30_000; elapsedMs += STEP_MS) {
            if (elapsedMs / 10_000 == 1) {
                feed.partition.appendRandomOrder();
            }
            feed.runFor(STEP_MS);
            assertThat(NANOSECONDS.toMillis(findBook(subscriber).getAgeNs())).isLessThan(intervalMs + 500);
        }

        assertThat(subscriber.staleCount).isZero();
    }

    @Test
    void shouldShowABookAsStaleWhileTheApplicationBlocksTheThread() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 100);
        Book copy = new Book(TestClusters.ACME).copyFrom(findBook(subscriber));

        subscriber.process.pause();
        feed.runFor(1_000);
        assertThat(findBook(subscriber).isStale()).isFalse();
        feed.runFor(501);
        assertThat(subscriber.isEveryBookStale()).isTrue();
        assertThat(copy.isStale()).isFalse();

        int updateCount = subscriber.updateCount;
        subscriber.process.resume();
        feed.waitUntil(subscriber::isCurrent);
        assertThat(subscriber.staleCount).isEqualTo(TestClusters.SYMBOLS.size());
        assertThat(subscriber.updateCount - updateCount).isEqualTo(2 * TestClusters.SYMBOLS.size());
    }

    @Test
    void shouldDeliverTheBacklogOfAPauseAsStale() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 100);
        feed.tradeFor(500);

        subscriber.setReadEnabled(false);
        feed.tradeFor(3_000);
        int currentCount = subscriber.updateCount - subscriber.staleCount;
        feed.getProcess("relay-1-0").pause();
        subscriber.setReadEnabled(true);
        feed.runFor(20);

        assertThat(subscriber.staleCount).isGreaterThan(TestClusters.SYMBOLS.size());
        assertThat(subscriber.updateCount - subscriber.staleCount).isEqualTo(currentCount);
    }

    @Test
    void shouldTellTheListenerOfBooksThatExpireWithoutAnUpdate() {
        feed.getProcess("relay-1-1").crash();
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 100);

        for (int delayMs = 0; delayMs < 2_000; delayMs += 10) {
            setDelay("relay-1-0", "subscriber", delayMs);
            feed.runFor(STEP_MS);
        }

        assertThat(subscriber.client.isReady()).isTrue();
        assertThat(subscriber.staleCount).isGreaterThanOrEqualTo(TestClusters.SYMBOLS.size());
        assertThat(findBook(subscriber).isMarkedStale()).isFalse();
    }

    @Test
    void shouldMoveFromALaggingRelayAtDifferentTimes() {
        List<VerifyingSubscriber> subscribers =
                Stream.generate(() -> feed.subscribeToAll(0, 1, 100)).limit(20).toList();
        Set<Long> movedCounts = new HashSet<>();

        tradeWithRisingDelay(8_000, delayMs -> {
            delayPublishers("relay-1-0", delayMs);
            movedCounts.add(subscribers.stream().filter(this::isOnSecondRelay).count());
        });

        assertThat(subscribers).allMatch(this::isOnSecondRelay);
        assertThat(movedCounts).hasSizeGreaterThan(10);
        feed.waitUntil(() -> subscribers.stream().allMatch(VerifyingSubscriber::isCurrent));
    }

    @Test
    void shouldLeaveEachOfSeveralLaggingRelaysAsSoon() {
        List<VerifyingSubscriber> subscribers =
                Stream.generate(() -> feed.subscribeToAll(0, 1, 100)).limit(20).toList();

        for (String relay : List.of("relay-1-0", "relay-1-1", "relay-1-0")) {
            tradeWithRisingDelay(3_100, delayMs -> delayPublishers(relay, delayMs));

            assertThat(subscribers)
                    .noneMatch(
                            subscriber -> subscriber.client.findServer().host().equals(relay));
            delayPublishers(relay, 0);
            feed.runFor(4_000);
        }
    }

    @Test
    void shouldMoveFromARelayWhoseLinkIsSlow() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 1, 100);

        tradeWithRisingDelay(8_000, delayMs -> setDelay("relay-1-0", "subscriber", delayMs));

        assertThat(isOnSecondRelay(subscriber)).isTrue();
    }

    @Test
    void shouldStayWhileTheOtherRelayIsNotClearlyFresher() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 1, 100);
        SimulatedBrowser browser = new SimulatedBrowser(feed, "relay-1-0");

        tradeWithRisingDelay(40_000, delayMs -> {
            delayPublishers("relay-1-0", delayMs);
            delayPublishers("relay-1-1", Math.min(600, delayMs));
            browser.readAndAnswerPings();
            assertThat(isOnSecondRelay(subscriber)).isFalse();
        });

        assertThat(subscriber.isEveryBookStale()).isTrue();
        assertThat(subscriber.errors).as("the refused attempts").hasSizeBetween(1, 6);
        assertThat(browser.messages).doesNotContain(MOVE);
    }

    @Test
    void shouldTellAWebSocketClientOfAFresherRelayOnce() {
        SimulatedBrowser browser = new SimulatedBrowser(feed, "relay-1-0");
        browser.sendRequest("{'type':'subscribe','symbols':['ACME']}");

        tradeWithRisingDelay(10_000, delayMs -> {
            delayPublishers("relay-1-0", delayMs);
            browser.readAndAnswerPings();
        });

        assertThat(browser.messages)
                .containsOnlyOnce(MOVE)
                .noneMatch(message -> message.startsWith(CONFIRMATION_PREFIX));
        assertThat(browser.messages)
                .filteredOn(message -> message.contains("'book'"))
                .last()
                .asString()
                .contains("'stale':true");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void shouldConfirmAWebSocketClientsBooksOnItsOwnClock(int upstreamDelayMs) {
        long clockOffsetMs = 1_800_000_000_000L;
        SimulatedBrowser browser = new SimulatedBrowser(feed, "relay-1-0");
        browser.sendRequest("{'type':'probe','time_ms':" + (clockOffsetMs + getNowMs()) + ".5}");
        browser.sendRequest("{'type':'subscribe','symbols':'all'}");

        tradeWithRisingDelay(5_000, delayMs -> {
            delayPublishers("relay-1-0", Math.min(upstreamDelayMs, delayMs));
            browser.readAndAnswerPings();
        });

        assertThat(browser.messages.get(1)).startsWith(CONFIRMATION_PREFIX);
        long confirmedMs = browser.messages.stream()
                .filter(message -> message.startsWith(CONFIRMATION_PREFIX))
                .mapToLong(message -> Long.parseLong(message.replaceAll("\\D", "")))
                .max()
                .orElseThrow();
        assertThat(clockOffsetMs + getNowMs() - confirmedMs).isBetween((long) upstreamDelayMs, upstreamDelayMs + 400L);
    }

    /** The delay rises to 1.5 s in steps that cause no silence. */
    private void tradeWithRisingDelay(int durationMs, IntConsumer delayListener) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
            delayListener.accept(Math.min(1_500, elapsedMs));
            feed.partition.appendRandomOrder();
            feed.runFor(STEP_MS);
        }
    }

    private void delayPublishers(String relay, int delayMs) {
        Stream.of("publisher-0-0", "publisher-0-1").forEach(publisher -> setDelay(publisher, relay, delayMs));
    }

    private void setDelay(String source, String target, int delayMs) {
        feed.simulation.getNetwork().getLink(source, target).setFixedDelayNs(MILLISECONDS.toNanos(delayMs));
    }

    private boolean isOnSecondRelay(VerifyingSubscriber subscriber) {
        Endpoint secondRelay = feed.getConfig("relay-1-1").getEndpoint(Service.FEED);
        return secondRelay.equals(subscriber.client.findServer());
    }

    private long getNowMs() {
        return NANOSECONDS.toMillis(feed.simulation.getNowNs());
    }

    private static Book findBook(VerifyingSubscriber subscriber) {
        return subscriber.client.findBook(TestClusters.ACME);
    }
}
