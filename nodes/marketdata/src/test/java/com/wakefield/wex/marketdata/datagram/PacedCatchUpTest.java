package com.wakefield.wex.marketdata.datagram;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.marketdata.MockPartition;
import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.TestClusters;
import com.wakefield.wex.marketdata.VerifyingSubscriber;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.SimulatedLink;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacedCatchUpTest {
    private static final List<Listing> LISTINGS = Listings.assignPartitions(Listings.generate(100), 1);

    @AutoClose
    private final SimulatedFeed feed =
            new SimulatedFeed(1, new MockPartition(LISTINGS), TestClusters.createCluster(List.of(1), 1, LISTINGS));

    @ParameterizedTest
    @ValueSource(ints = {40, 41, 42, 43, 44})
    void shouldCatchUpWithinASecondAfterLateAcknowledgements(int roundCount) {
        for (int level = 1; level <= 10; level++) {
            enterOrders(LISTINGS.size(), Side.BUY, 100_000 - 100 * level);
            enterOrders(LISTINGS.size(), Side.SELL, 100_000 + 100 * level);
        }
        feed.runFor(500);
        VerifyingSubscriber subscriber = feed.startSubscriber(0, 10, 100);
        LISTINGS.forEach(listing -> subscriber.subscribe(Symbols.encode(listing.symbol())));
        feed.runFor(3_000);
        assertThat(subscriber.client.usesDatagrams()).isTrue();
        SimulatedLink link = feed.simulation.getNetwork().getLink("subscriber", "relay-1-0");
        link.setLatencyNs(MILLISECONDS.toNanos(160));
        for (int round = 0; round < roundCount; round++) {
            enterOrders(10, Side.BUY, 99_900);
            feed.runFor(90);
        }

        enterOrders(LISTINGS.size(), Side.BUY, 99_900);
        link.setLatencyNs(MILLISECONDS.toNanos(1));
        feed.runFor(1_000);

        for (Listing listing : LISTINGS) {
            long symbol = Symbols.encode(listing.symbol());
            assertThat(subscriber.client.findBook(symbol).getSequence()).isEqualTo(feed.partition.getSequence(symbol));
        }
    }

    private void enterOrders(int symbolCount, Side side, int price) {
        LISTINGS.stream()
                .limit(symbolCount)
                .forEach(listing -> feed.partition.enterOrder(Symbols.encode(listing.symbol()), side, 137, price));
    }
}
