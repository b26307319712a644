package com.wakefield.wex.marketdata.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.VerifyingSubscriber;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedLink;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slow machine pauses for 80 ms of every 200, which is too short for a failover. */
class ParentSelectorTest {
    private static final String PARENT_METRIC = "feed_parent_ready parent ";

    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, 2, 2);

    private final VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 100);

    @ParameterizedTest
    @CsvSource({"relay-1-0,publisher-0-0,publisher-0-1", "relay-2-0,relay-1-0,relay-1-1"})
    void shouldLeaveASlowParentAndReturnAfterItsRecovery(String child, String planned, String other) {
        assertThat(recordParents(child, 6)).containsExactly(planned);

        Runnable endPauses = startPauses(planned);
        assertThat(recordParents(child, 10)).containsExactly(planned, other);
        assertThat(recordParents(child, 30)).containsExactly(other);

        endPauses.run();
        assertThat(recordParents(child, 40)).containsExactly(other, planned);
        assertThat(subscriber.staleCount).isZero();
        feed.waitUntil(subscriber::isCurrent);
    }

    /** Like a link that is short of capacity, this one is slow only while it carries the books. */
    @Test
    void shouldNotReturnOverASlowLinkUntilTheOtherParentFails() {
        SimulatedLink link = feed.simulation.getNetwork().getLink("publisher-0-0", "relay-1-0");
        for (int delayMs = 0; delayMs < 5_000 && findParent("relay-1-0").equals("publisher-0-0"); delayMs += 25) {
            link.setFixedDelayNs(MILLISECONDS.toNanos(delayMs));
            feed.tradeFor(50);
        }
        link.reset();

        assertThat(recordParents("relay-1-0", 30)).containsExactly("publisher-0-1");

        feed.getProcess("publisher-0-1").crash();
        feed.runFor(1_000);
        assertThat(findParent("relay-1-0")).isEqualTo("publisher-0-0");
    }

    @Test
    void shouldStayIfEveryParentIsSlow() {
        startPauses("relay-1-0");
        startPauses("relay-1-1");

        assertThat(recordParents("relay-2-0", 30)).containsExactly("relay-1-0");
    }

    @Test
    void shouldStayIfTheChildItselfIsSlow() {
        startPauses("relay-2-0");

        assertThat(recordParents("relay-2-0", 30)).containsExactly("relay-1-0");
    }

    private Runnable startPauses(String name) {
        return feed.getProcess(name)
                .startRepeatedPauses(() -> MILLISECONDS.toNanos(80), () -> MILLISECONDS.toNanos(120));
    }

    /** Trades for {@code seconds}, and returns the successive parents of {@code child}. */
    private List<String> recordParents(String child, int seconds) {
        List<String> parents = new ArrayList<>();
        for (int elapsedMs = 0; elapsedMs < 1_000 * seconds; elapsedMs += 20) {
            String parent = findParent(child);
            if (parents.isEmpty() || !parents.get(parents.size() - 1).equals(parent)) {
                parents.add(parent);
            }
            feed.tradeFor(1);
            feed.runFor(19);
        }
        return parents;
    }

    /** Returns the host of the metric's endpoint, which is the name of its node. */
    private String findParent(String child) {
        return RecordedMetrics.collectFrom(feed.getNode(child)).keySet().stream()
                .filter(key -> key.startsWith(PARENT_METRIC))
                .map(key -> key.substring(PARENT_METRIC.length(), key.indexOf(':')))
                .findFirst()
                .orElseThrow();
    }
}
