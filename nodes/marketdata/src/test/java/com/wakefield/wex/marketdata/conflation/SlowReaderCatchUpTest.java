package com.wakefield.wex.marketdata.conflation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.VerifyingSubscriber;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulated time from the last order until a subscriber that reads 5 kB/s has ten current ten-level books. */
@ParameterizedClass
@EnumSource(FeedTransport.class)
class SlowReaderCatchUpTest {
    private static final int READ_BYTES_PER_SECOND = 5_000;
    private static final long CATCH_UP_LIMIT_MS = 1_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Short reads delay each pong until the bytes before its ping have been charged. */
    private static final int MAX_READ_BYTES = 50;

    private final FeedTransport transport;

    SlowReaderCatchUpTest(FeedTransport transport) {
        this.transport = transport;
    }

    @Test
    void shouldCatchUpWithin450MsWithoutAPause() {
        assertCatchUpWithinLimit(0, 450);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250})
    void shouldCatchUpWithinTheLimitIfAllRelaysPauseBriefly(int pauseMs) {
        assertCatchUpWithinLimit(pauseMs, CATCH_UP_LIMIT_MS);
    }

    @Test
    void shouldCatchUpWithinTheLimitIfAllRelaysPauseFor600Ms() {
        assertCatchUpWithinLimit(600, CATCH_UP_LIMIT_MS);
    }

    @Test
    void shouldCatchUpWithin1400MsIfAllRelaysPauseFor700Ms() {
        assertCatchUpWithinLimit(700, 1_400);
    }

    @ParameterizedTest
    @CsvSource({"500,1000", "600,1400", "700,1500"})
    void shouldCatchUpWithinTheDocumentedTimeIfAllRelaysPauseLonger(int pauseMs, long limitMs) {
        assertCatchUpWithinLimit(pauseMs, limitMs);
    }

    /** Varies the time of the last order, and the delay from it to the start of the pause. */
    private void assertCatchUpWithinLimit(int pauseMs, long limitMs) {
        long maxCatchUpMs = 0;
        for (int loadDurationMs = 3_000; loadDurationMs < 3_200; loadDurationMs += 50) {
            for (int pauseDelayMs = 0; pauseDelayMs < 400; pauseDelayMs += 50) {
                maxCatchUpMs = Math.max(maxCatchUpMs, measureCatchUpMs(loadDurationMs, pauseDelayMs, pauseMs));
            }
        }
        assertThat(maxCatchUpMs).as("the longest catch-up in ms").isLessThanOrEqualTo(limitMs);
    }

    private long measureCatchUpMs(int loadDurationMs, int pauseDelayMs, int pauseMs) {
        try (SimulatedFeed feed = new SimulatedFeed(1, 2)) {
            feed.transport = transport;
            VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 100);
            feed.simulation.getNetwork().setMaxReadBytes(MAX_READ_BYTES);
            subscriber.process.setReadCostNsPerByte(SECONDS.toNanos(1) / READ_BYTES_PER_SECOND);
            feed.tradeFor(loadDurationMs);
            long startNs = feed.simulation.getNowNs();
            for (String name : List.of("relay-1-0", "relay-1-1")) {
                SimulatedProcess relay = feed.getProcess(name);
                feed.simulation.schedule(MILLISECONDS.toNanos(pauseDelayMs), relay::pause);
                feed.simulation.schedule(MILLISECONDS.toNanos((long) pauseDelayMs + pauseMs), relay::resume);
            }

            feed.simulation.runUntil(subscriber::isCurrent, TIMEOUT);
            // The simulation applies a read at once, and charges its duration before the process's next iteration.
            AtomicBoolean isReadComplete = new AtomicBoolean();
            subscriber.process.execute(() -> isReadComplete.set(true));
            feed.simulation.runUntil(isReadComplete::get, TIMEOUT);
            return NANOSECONDS.toMillis(feed.simulation.getNowNs() - startNs);
        }
    }
}
