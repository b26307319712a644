package com.wakefield.wex.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedListener;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.client.listing.ListedSymbol;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.marketdata.directory.DirectoryAccess;
import com.wakefield.wex.marketdata.websocket.SimulatedBrowser;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SymbolDirectoryFeedTest {
    private static final List<Listing> LISTINGS = Listings.assignPartitions(Listings.generate(700), 1);

    @AutoClose
    private final SimulatedFeed feed =
            new SimulatedFeed(1, new MockPartition(LISTINGS), TestClusters.createCluster(List.of(2), 1, LISTINGS));

    private final List<String> errors = new ArrayList<>();
    private final FeedClient client = new FeedClient(
            feed.simulation.startProcess("vendor").getLoop(),
            new FeedOptions(
                    new FeedTopology(feed.cluster).getEdgeRelays(0),
                    TestClusters.FEED_CREDENTIALS,
                    feed.cluster.tradingDay(),
                    new Conflation(1, 100)),
            new FeedListener() {
                @Override
                public void onBook(Book book, long changedSinceNs) {}

                @Override
                public void onConnectionError(Endpoint server, DisconnectReason reason, String message) {
                    errors.add(message);
                }
            });

    private final List<List<ListedSymbol>> directories = new ArrayList<>();

    @Test
    void shouldListEverySymbolAlsoIfTheRelayFailsMeanwhile() {
        client.requestDirectory(directories::add);
        feed.waitUntil(() -> directories.size() == 1);
        client.requestDirectory(directories::add);
        feed.getProcess(client.findServer().host()).crash();
        feed.simulation.runUntil(() -> directories.size() == 2, Duration.ofSeconds(5));

        assertThat(directories)
                .containsOnly(LISTINGS.stream()
                        .sorted(Comparator.comparing(Listing::symbol))
                        .map(listing -> new ListedSymbol(
                                Symbols.encode(listing.symbol()), listing.referencePrice(), 100, 0, 0, 0))
                        .toList());
    }

    @Test
    void shouldDisconnectAClientThatReadsTheDirectoryInALoop() {
        readDirectoryRepeatedly();

        feed.waitUntil(() -> !errors.isEmpty());

        assertThat(errors.get(0)).contains(DirectoryAccess.LIMIT_TEXT);
        assertThat(directories).hasSizeBetween(4, 5);
    }

    @Test
    void shouldSpreadTheWebSocketRequestsOfManyConnectionsOverIterations() {
        List<SimulatedBrowser> browsers = Stream.generate(() -> new SimulatedBrowser(feed, "relay-1-0"))
                .limit(40)
                .toList();
        feed.runFor(100);
        SimulatedProcess relay = feed.getProcess("relay-1-0");
        relay.pause();
        for (SimulatedBrowser browser : browsers) {
            IntStream.range(0, 8).forEach(index -> browser.sendRequest("{'type':'directory','after':'ZZZZZZZZ'}"));
        }
        feed.runFor(10);

        relay.resume();

        feed.runFor(5);
        assertThat(countPages(browsers)).isBetween(1L, 100L);
        feed.runFor(100);
        assertThat(countPages(browsers)).isEqualTo(320);
    }

    private static long countPages(List<SimulatedBrowser> browsers) {
        browsers.forEach(SimulatedBrowser::readAndAnswerPings);
        return browsers.stream()
                .flatMap(browser -> browser.messages.stream())
                .filter("{'type':'directory','symbols':[],'remaining_count':0}"::equals)
                .count();
    }

    private void readDirectoryRepeatedly() {
        client.requestDirectory(directory -> {
            directories.add(directory);
            readDirectoryRepeatedly();
        });
    }
}
