package com.wakefield.wex.marketdata.conflation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.TestClusters;
import com.wakefield.wex.marketdata.VerifyingSubscriber;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.SimulatedLink;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The simulated time that a stalled subscriber needs to catch up, at an interval of 250 ms behind three tiers, with
 * round trips of 8 ms. Its relay is relay-3-0, and the next one is relay-3-1, a child of relay-2-1.
 */
@ParameterizedClass
@EnumSource(FeedTransport.class)
class CatchUpTest {
    private static final int TIMEOUT_MS = 3_000;

    private final SimulatedFeed feed = new SimulatedFeed(1, 1, 2, 3);
    private VerifyingSubscriber subscriber;

    CatchUpTest(FeedTransport transport) {
        feed.transport = transport;
    }

    @BeforeEach
    void stallSubscriber() {
        List<String> hosts = Stream.concat(
                        Stream.of("subscriber"), feed.cluster.nodes().stream().map(NodeConfig::name))
                .toList();
        for (String source : hosts) {
            for (String target : hosts) {
                feed.simulation.getNetwork().getLink(source, target).setLatencyNs(MILLISECONDS.toNanos(4));
            }
        }
        subscriber = feed.subscribeToAll(0, 10, 250);
        feed.tradeFor(500);
        subscriber.setReadEnabled(false);
        feed.tradeFor(3_000);
    }

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    @Test
    void shouldCatchUpByTheNextRoundWithoutAFault() {
        assertThat(measureCatchUpMs()).isLessThan(300);

        int backlogStaleCount = subscriber.staleCount;
        feed.runFor(1_000);
        assertThat(subscriber.staleCount).isEqualTo(backlogStaleCount);
        assertThat(subscriber.markedCount).isZero();
    }

    @Test
    void shouldStayWithARelayThatHasNothingToSendAfterAStall() {
        measureCatchUpMs();
        int backlogStaleCount = subscriber.staleCount;

        for (int stallMs = 400; stallMs < 700; stallMs += 50) {
            subscriber.setReadEnabled(false);
            feed.runFor(stallMs);
            subscriber.setReadEnabled(true);
            feed.runFor(500);
        }

        assertThat(subscriber.staleCount).isEqualTo(backlogStaleCount);
        assertThat(subscriber.markedCount).isZero();
    }

    @Test
    void shouldLeaveARelayThatLostPowerDuringTheStall() {
        losePower("relay-3-0");

        assertThat(measureCatchUpMs()).isLessThan(350);
    }

    @Test
    void shouldLeaveARelayThatResetsTheConnectionOnTheFirstWrite() {
        losePower("relay-3-0");
        feed.simulation.startProcess("relay-3-0");

        assertThat(measureCatchUpMs()).isLessThan(350);
    }

    @Test
    void shouldNotWaitForTheRetransmissionOfALostSyn() {
        losePower("relay-3-0");
        feed.simulation.startProcess("relay-3-0");
        Consumer<Boolean> setBlocked = feed.simulation.getNetwork().getLink("subscriber", "relay-3-1")::setBlocked;
        setBlocked.accept(true);
        feed.simulation.schedule(MILLISECONDS.toNanos(1_100), () -> setBlocked.accept(false));

        assertThat(measureCatchUpMs()).isLessThan(500);
    }

    @Test
    void shouldSkipANextRelayThatHasLostPowerToo() {
        losePower("relay-3-0");
        losePower("relay-3-1");

        assertThat(measureCatchUpMs()).isLessThan(500);
    }

    @Test
    @ExpectedFailure(bug = 1132, message = "the catch-up time in ms")
    void shouldSkipANextRelayThatIsFrozenToo() {
        feed.getProcess("relay-3-0").pause();
        feed.getProcess("relay-3-1").pause();

        assertThat(measureCatchUpMs()).as("the catch-up time in ms").isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 150, 175, 200, 225, 250, 300, 400, 450, 500})
    void shouldCatchUpWhenTheParentOfTheNextRelayLosesPowerToo(int faultDelayMs) {
        losePower("relay-3-0");
        feed.subscribeToAll(1, 1, 250);
        feed.simulation.schedule(MILLISECONDS.toNanos(faultDelayMs), () -> losePower("relay-2-1"));

        assertThat(measureCatchUpMs()).isLessThan(700);
    }

    /** The relay's input is delayed in steps that cause no silence, like that of a relay that is short of CPU time. */
    @Test
    void shouldCatchUpWithinASecondWhileOnlyItsOwnRelayLags() {
        List<SimulatedLink> links = Stream.of("relay-2-0", "relay-2-1")
                .map(parent -> feed.simulation.getNetwork().getLink(parent, "relay-3-0"))
                .toList();
        for (int delayMs = 0; delayMs <= 1_500; delayMs += 10) {
            long delayNs = MILLISECONDS.toNanos(delayMs);
            links.forEach(link -> link.setFixedDelayNs(delayNs));
            feed.tradeFor(40);
        }

        assertThat(measureCatchUpMs()).as("the catch-up time in ms").isLessThan(1_000);
    }

    private void losePower(String nodeName) {
        feed.simulation.getHost(nodeName).losePower();
    }

    /** Resumes reading, and trades until the subscriber has every event from before that. */
    private int measureCatchUpMs() {
        Map<Long, Long> expectedSequences =
                TestClusters.SYMBOLS.stream().collect(Collectors.toMap(symbol -> symbol, feed.partition::getSequence));
        subscriber.setReadEnabled(true);
        int elapsedMs = 0;
        while (elapsedMs < TIMEOUT_MS
                && TestClusters.SYMBOLS.stream()
                        .anyMatch(symbol ->
                                subscriber.client.findBook(symbol).getSequence() < expectedSequences.get(symbol))) {
            feed.tradeFor(1);
            elapsedMs++;
        }
        return elapsedMs;
    }
}
