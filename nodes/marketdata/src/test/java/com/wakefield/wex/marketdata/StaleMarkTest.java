package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** No subscriber keeps an old book that is not marked as stale. */
@ParameterizedClass
@EnumSource(FeedTransport.class)
class StaleMarkTest {
    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, 2, 2);

    StaleMarkTest(FeedTransport transport) {
        feed.transport = transport;
    }

    @Test
    void shouldMarkTenLevelsStaleIfTheNewParentHasOnlyAStaleTopOfBook() {
        feed.getProcess("publisher-0-1").crash();
        VerifyingSubscriber topSubscriber = feed.subscribeToAll(1, 1, 0);
        VerifyingSubscriber deepSubscriber = feed.subscribeToAll(0, 10, 900);
        int updateCount = deepSubscriber.updateCount;
        while (deepSubscriber.updateCount == updateCount) {
            feed.tradeFor(1);
        }

        feed.getProcess("publisher-0-0").crash();
        feed.getProcess("relay-1-0").crash();
        feed.tradeFor(1_000);
        assertThat(deepSubscriber.isEveryBookStale()).isTrue();

        feed.startNode("publisher-0-0");
        feed.runFor(2_000);
        assertThat(List.of(topSubscriber, deepSubscriber)).allMatch(VerifyingSubscriber::isCurrent);
    }

    @Test
    void shouldMarkBooksStaleIfThePlannedParentLosesItsUpstreamBeforeItHasThem() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 0);
        feed.getProcess("relay-1-0").crash();
        feed.tradeFor(600);
        feed.startNode("relay-1-0");
        // The child returns to its planned parent 2 s after its start, before that notices the publishers' silence.
        feed.simulation.runFor(Duration.ofMillis(1_900).minusNanos(feed.simulation.getNowNs()));

        Stream.of("publisher-0-0", "publisher-0-1").map(feed::getProcess).forEach(SimulatedProcess::pause);
        feed.waitUntil(() -> RecordedMetrics.collectFrom(feed.getNode("relay-2-0"))
                .containsKey("feed_parent_ready parent "
                        + feed.getConfig("relay-1-0").getEndpoint(Service.FEED)));
        feed.getProcess("relay-1-1").crash();
        feed.tradeFor(900);

        assertThat(subscriber.isEveryBookStale()).isTrue();
    }

    @Test
    void shouldMarkBooksStaleThatALaggingNewParentCannotReplace() {
        VerifyingSubscriber subscriber = returnToLaggingParent();
        feed.getProcess("relay-1-1").crash();
        feed.tradeFor(1_500);

        assertThat(subscriber.client.isReady()).isTrue();
        assertThat(subscriber.isEveryBookStale()).isTrue();

        listLinksToPlannedParent().forEach(SimulatedLink::reset);
        feed.runFor(6_000);
        assertThat(subscriber.isCurrent()).isTrue();
    }

    @Test
    void shouldNotReturnToALaggingParent() {
        returnToLaggingParent();

        // A child that had returned would leave again after 2 s, so one sample could miss it.
        for (int elapsedMs = 0; elapsedMs <= 4_000; elapsedMs += 100) {
            assertThat(RecordedMetrics.collectFrom(feed.getNode("relay-2-0")))
                    .as("the parents of relay-2-0 after %d ms", elapsedMs)
                    .containsKey("feed_parent_ready parent "
                            + feed.getConfig("relay-1-1").getEndpoint(Service.FEED));
            feed.tradeFor(100);
        }
    }

    /** Returns a subscriber of relay-2-0, 1.5 s after that has been due to return to a parent that is 4 s behind. */
    private VerifyingSubscriber returnToLaggingParent() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 0);
        SimulatedLink childLink = feed.simulation.getNetwork().getLink("relay-2-0", "relay-1-0");
        childLink.setRefusing(true);
        // The steps are too small to cause a silence.
        for (int delayMs = 0; delayMs < 4_000; delayMs += 50) {
            long delayNs = MILLISECONDS.toNanos(delayMs);
            listLinksToPlannedParent().forEach(link -> link.setFixedDelayNs(delayNs));
            feed.tradeFor(50);
        }
        feed.tradeFor(5_000);
        childLink.reset();
        // The child tries its planned parent every 2 s from its start.
        feed.tradeFor((int) (11_500 - NANOSECONDS.toMillis(feed.simulation.getNowNs())));
        return subscriber;
    }

    private Stream<SimulatedLink> listLinksToPlannedParent() {
        return Stream.of("publisher-0-0", "publisher-0-1")
                .map(publisher -> feed.simulation.getNetwork().getLink(publisher, "relay-1-0"));
    }
}
