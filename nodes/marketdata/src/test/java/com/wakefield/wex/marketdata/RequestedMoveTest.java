package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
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
            for (String relay : List.of("relay-1-0", "relay-1-1", "relay-1-2")) {
                for (String publisher : List.of("publisher-0-0", "publisher-0-1")) {
                    feed.simulation
                            .getNetwork()
                            .getLink(publisher, relay)
                            .setFixedDelayNs(MILLISECONDS.toNanos(Math.min(1_500, elapsedMs)));
                }
            }
            feed.partition.appendRandomOrder();
            feed.runFor(STEP_MS);
        }

        assertThat(subscribers)
                .extracting(subscriber -> subscriber.client.findServer().host())
                .containsOnly("relay-1-3");
    }
}
