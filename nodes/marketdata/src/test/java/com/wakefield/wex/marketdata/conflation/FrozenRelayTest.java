package com.wakefield.wex.marketdata.conflation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.marketdata.FeedTopology;
import com.wakefield.wex.marketdata.MockPartition;
import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.TestClusters;
import com.wakefield.wex.marketdata.VerifyingSubscriber;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The simulated time that subscribers need when their relay freezes as the load eases. */
class FrozenRelayTest {
    private static final String RELAY = "relay-1-0";
    private static final int CATCH_UP_LIMIT_MS = 1_000;
    private static final int READ_BYTES_PER_SECOND = 5_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    @Test
    void shouldMoveAThousandClientsOfOneBusyEventLoopWithinTheLimit() {
        try (SimulatedFeed feed = new SimulatedFeed(1, 2)) {
            SimulatedProcess process = feed.simulation.startProcess("subscriber");
            FeedOptions options = new FeedOptions(
                    new FeedTopology(feed.cluster).getEdgeRelays(0),
                    TestClusters.FEED_CREDENTIALS,
                    feed.cluster.tradingDay(),
                    new Conflation(1, 100));
            List<FeedClient> clients = Stream.generate(
                            () -> new FeedClient(process.getLoop(), options, (book, changedSinceNs) -> {}))
                    .limit(1_000)
                    .toList();
            process.execute(() -> clients.forEach(client -> client.subscribe(TestClusters.ACME)));
            feed.simulation.runUntil(() -> clients.stream().allMatch(FeedClient::usesDatagrams), TIMEOUT);
            feed.tradeFor(500);
            process.getLoop().addAgent(nowNs -> {
                process.chargeCpuTime(MILLISECONDS.toNanos(2));
                return 0;
            });

            feed.getProcess(RELAY).pause();
            feed.runFor(CATCH_UP_LIMIT_MS);

            assertThat(clients.stream()
                            .filter(client -> client.findServer().host().equals(RELAY))
                            .count())
                    .as("the clients that are still on the frozen relay")
                    .isZero();
        }
    }

    /** The limit for datagrams leaves 200 ms for the round trips and pauses of real machines. */
    @ParameterizedTest
    @CsvSource({"TCP,false,1000", "AUTO,false,800", "AUTO,true,800"})
    void shouldLetASlowReaderCatchUpWithinTheLimit(FeedTransport transport, boolean losesDatagram, long limitMs) {
        long maxCatchUpMs = 0;
        for (int loadDurationMs : List.of(2_000, 2_100)) {
            for (int freezeDelayMs = 0; freezeDelayMs < 300; freezeDelayMs += 50) {
                maxCatchUpMs = Math.max(
                        maxCatchUpMs, measureCatchUpMs(transport, losesDatagram, loadDurationMs, freezeDelayMs));
            }
        }
        assertThat(maxCatchUpMs).as("the longest catch-up in ms").isLessThanOrEqualTo(limitMs);
    }

    private static long measureCatchUpMs(
            FeedTransport transport, boolean losesDatagram, int loadDurationMs, int freezeDelayMs) {
        try (SimulatedFeed feed = new SimulatedFeed(loadDurationMs + freezeDelayMs, 2)) {
            feed.transport = transport;
            fillBooks(feed.partition);
            VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 100);
            feed.simulation.getNetwork().setMaxReadBytes(50);
            subscriber.process.setReadCostNsPerByte(SECONDS.toNanos(1) / READ_BYTES_PER_SECOND);
            feed.tradeFor(2_000);
            feed.simulation.getNetwork().getLink(RELAY, "subscriber").setDatagramsBlocked(losesDatagram);
            feed.tradeFor(100);
            feed.simulation.getNetwork().heal();
            feed.tradeFor(loadDurationMs);
            Map<Long, Long> expectedSequences =
                    TestClusters.SYMBOLS.stream().collect(toMap(symbol -> symbol, feed.partition::getSequence));
            long startNs = feed.simulation.getNowNs();
            feed.simulation.schedule(MILLISECONDS.toNanos(freezeDelayMs), feed.getProcess(RELAY)::pause);

            while (feed.simulation.getNowNs() - startNs < TIMEOUT.toNanos()
                    && TestClusters.SYMBOLS.stream()
                            .anyMatch(symbol ->
                                    subscriber.client.findBook(symbol).getSequence() < expectedSequences.get(symbol))) {
                feed.tradeFor(1);
            }
            // The simulation applies a read at once, and charges its duration before the process's next iteration.
            AtomicBoolean isReadComplete = new AtomicBoolean();
            subscriber.process.execute(() -> isReadComplete.set(true));
            feed.simulation.runUntil(isReadComplete::get, TIMEOUT);
            return NANOSECONDS.toMillis(feed.simulation.getNowNs() - startNs);
        }
    }

    /** Makes each image about 100 bytes long, like the longest in a surge. Random orders cancel the second copies. */
    private static void fillBooks(MockPartition partition) {
        for (int copyIndex = 0; copyIndex < 2; copyIndex++) {
            for (long symbol : TestClusters.SYMBOLS) {
                for (int priceOffset = 100; priceOffset <= 1_000; priceOffset += 100) {
                    partition.enterOrder(symbol, Side.BUY, 50_001, 100_000 - priceOffset);
                    partition.enterOrder(symbol, Side.SELL, 50_001, 100_000 + priceOffset);
                }
            }
        }
    }
}
