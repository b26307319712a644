package com.wakefield.wex.simulator;

import com.wakefield.wex.checker.history.BookDigest;
import com.wakefield.wex.checker.history.MemoryHistory;
import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.config.AccessProtocol;
import com.wakefield.wex.config.Listing;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs the production {@link FeedClient} with a random subscription, and records each book that it shows. */
final class Subscriber extends SupervisedProcess {
    private final SimulatedCluster cluster;
    private final int index;
    private final List<MemoryHistory> histories = new ArrayList<>();
    private List<Listing> listings = List.of();
    private @Nullable FeedClient client;

    Subscriber(SimulatedCluster cluster, int index) {
        super(cluster.getSimulation().getHost("subscriber-" + index));
        this.cluster = cluster;
        this.index = index;
    }

    List<MemoryHistory> getHistories() {
        return histories;
    }

    boolean isConnected() {
        return client != null && client.isReady();
    }

    @Nullable
    Book findBook(long symbol) {
        return client == null ? null : client.findBook(symbol);
    }

    /** Returns whether every subscribed book reflects all saved entries and is not marked as stale. */
    boolean isCaughtUp() {
        return listings.stream().allMatch(listing -> {
            long symbol = Symbols.encode(listing.symbol());
            ExpectedResults expected = cluster.getMonitor(listing.partition()).getExpectedResults();
            Book book = findBook(symbol);
            return book != null && !book.isStale() && book.getSequence() == expected.getSymbolSequence(symbol);
        });
    }

    @Override
    void onStart(SimulatedProcess process) {
        RandomGenerator random = process.getLoop().getRandom();
        int depth = random.nextBoolean() ? Book.TOP_DEPTH : Book.MAX_DEPTH;
        FeedOptions options = new FeedOptions(
                cluster.drawEndpoints(NodeKind.RELAY, Service.FEED),
                cluster.getConfig().getAccounts(AccessProtocol.FEED).get(0).credentials(),
                cluster.getDay().tradingDay(),
                new Conflation(depth, Choices.pick(random, List.of(0, 0, 10, 100))));
        MemoryHistory history = new MemoryHistory(getName() + "#" + histories.size());
        histories.add(history);
        FeedClient started = new FeedClient(process.getLoop(), options, (book, changedSinceNs) -> {
            RunLog.trace(history.getName(), book);
            RunLog.count(book.isStale() ? "subscriber: stale book" : "subscriber: book");
            long nowNs = process.getLoop().getClock().getWallClockNs();
            history.getWriter()
                    .recordBook(index, book.getSymbol(), book.getSequence(), depth, BookDigest.hashBook(book), nowNs);
        });
        client = started;
        process.addExitHook(() -> client = null);
        listings = Choices.rotate(random, cluster.getListings());
        if (random.nextInt(3) == 0) {
            started.subscribe(Symbols.ALL);
        } else {
            listings = listings.subList(0, 1 + random.nextInt(listings.size()));
            listings.forEach(listing -> started.subscribe(Symbols.encode(listing.symbol())));
        }
    }
}
