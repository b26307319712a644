package com.wakefield.wex.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedListener;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.Endpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A subscriber that fails the test if it is shown a book that never existed, or an older book than it had. */
public final class VerifyingSubscriber implements FeedListener {
    public final SimulatedProcess process;
    public final FeedClient client;
    public final List<String> errors = new ArrayList<>();
    public final List<String> refusals = new ArrayList<>();
    public final List<Integer> intervalsMs = new ArrayList<>();
    public int updateCount;
    public int staleCount;
    public int markedCount;
    public long lastChangedSinceNs;

    private final MockPartition partition;

    private final int depth;
    private final Map<Long, Long> sequences = new HashMap<>();

    public VerifyingSubscriber(SimulatedFeed feed, FeedOptions options) {
        partition = feed.partition;
        depth = options.conflation().depth();
        process = feed.simulation.startProcess("subscriber");
        client = new FeedClient(process.getLoop(), options, this);
    }

    public void subscribe(long symbol) {
        (symbol == Symbols.ALL ? TestClusters.SYMBOLS : List.of(symbol))
                .forEach(each -> sequences.putIfAbsent(each, 0L));
        process.execute(() -> client.subscribe(symbol));
    }

    public void setReadEnabled(boolean enabled) {
        process.execute(() -> client.setReadEnabled(enabled));
    }

    public boolean isCurrent() {
        return sequences.keySet().stream()
                .map(client::findBook)
                .allMatch(book -> book != null
                        && !book.isStale()
                        && book.getSequence() == partition.getSequence(book.getSymbol()));
    }

    boolean isEveryBookStale() {
        return sequences.keySet().stream().map(client::findBook).allMatch(Book::isStale);
    }

    @Override
    public void onBook(Book book, long changedSinceNs) {
        if (book.getSymbol() == Symbols.encode(TestClusters.SECOND_PARTITION_LISTING.symbol())) {
            return;
        }
        assertThat(book.toString()).isEqualTo(partition.findTrueBook(book.getSymbol(), book.getSequence(), depth));
        assertThat(book.getSequence()).isGreaterThanOrEqualTo(sequences.getOrDefault(book.getSymbol(), 0L));
        sequences.put(book.getSymbol(), book.getSequence());
        updateCount++;
        staleCount += book.isStale() ? 1 : 0;
        markedCount += book.isMarkedStale() ? 1 : 0;
        lastChangedSinceNs = changedSinceNs;
    }

    @Override
    public void onSubscribeRejected(long symbol, SubscribeRejectReason reason) {
        sequences.remove(symbol);
        errors.add(Symbols.decode(symbol) + ": " + reason);
    }

    @Override
    public void onIntervalChange(int intervalMs) {
        intervalsMs.add(intervalMs);
    }

    @Override
    public void onLoginRefused(String cause) {
        refusals.add(cause);
    }

    @Override
    public void onConnectionError(Endpoint server, DisconnectReason reason, String message) {
        errors.add(message);
    }
}
