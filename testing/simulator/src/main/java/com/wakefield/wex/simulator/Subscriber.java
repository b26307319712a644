package com.wakefield.wex.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.checker.history.BookDigest;
import com.wakefield.wex.checker.history.MemoryHistory;
import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.cluster.ExpectedResults;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.simulator.cluster.SupervisedProcess;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs the production {@link FeedClient} with a random subscription, and records each book that it shows. */
public final class Subscriber extends SupervisedProcess {
    /** The catch-up limit, and as much again for a path with several faults. */
    private static final long MAX_UNMARKED_LAG_NS = SECONDS.toNanos(2);

    private record OldBook(long sequence, long sinceNs) {}

    private final Map<Listing, OldBook> oldBooks = new HashMap<>();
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

    /** Fails if a book has been behind the saved entries for too long, with neither an update nor a stale mark. */
    void checkStaleMarks(long nowNs) {
        for (Listing listing : listings) {
            long symbol = Symbols.encode(listing.symbol());
            Book book = findBook(symbol);
            long savedSequence =
                    cluster.getMonitor(listing.partition()).getExpectedResults().getSymbolSequence(symbol);
            OldBook old = oldBooks.get(listing);
            if (book == null || book.isStale() || book.getSequence() >= savedSequence || !isRunning()) {
                oldBooks.remove(listing);
            } else if (old == null || old.sequence() != book.getSequence()) {
                oldBooks.put(listing, new OldBook(book.getSequence(), nowNs));
            } else if (nowNs - old.sinceNs() > MAX_UNMARKED_LAG_NS) {
                throw new AssertionError(
                        getName() + " shows " + book + " as current, but the saved sequence is " + savedSequence);
            }
        }
    }

    @Override
    public void onStart(SimulatedProcess process) {
        RandomGenerator random = process.getLoop().getRandom();
        int depth = random.nextBoolean() ? Book.TOP_DEPTH : Book.MAX_DEPTH;
        FeedOptions options = new FeedOptions(
                        cluster.drawEndpoints(NodeKind.RELAY, Service.FEED),
                        cluster.getConfig()
                                .getAccounts(AccessProtocol.FEED)
                                .get(0)
                                .credentials(),
                        cluster.getDay().tradingDay(),
                        new Conflation(depth, Choices.pick(random, List.of(0, 0, 10, 100))))
                .withTransport((index + histories.size()) % 3 == 1 ? FeedTransport.TCP : FeedTransport.AUTO);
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
