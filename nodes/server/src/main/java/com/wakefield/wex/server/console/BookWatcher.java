package com.wakefield.wex.server.console;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedListener;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.marketdata.FeedTopology;
import com.wakefield.wex.marketdata.websocket.UpdateJsonEncoder;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.server.http.EventStream;
import com.wakefield.wex.server.http.Json;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the books that pages show, as an ordinary subscriber of the relay tree, so a page shows what subscribers see.
 * The subscriber has its own event loop and thread, which owns all mutable state.
 */
final class BookWatcher implements FeedListener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BookWatcher.class);
    private static final Conflation CONFLATION = new Conflation(Book.MAX_DEPTH, 100);

    private final Executor httpExecutor;
    private final NodeConfig node;
    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final Map<EventStream, Long> symbolsByPage = new HashMap<>();
    private final UpdateJsonEncoder jsonEncoder = new UpdateJsonEncoder();
    private ClusterConfig config;
    private List<Endpoint> relays = List.of();
    private @Nullable FeedClient client;
    private boolean closed;

    BookWatcher(Executor httpExecutor, ClusterConfig config, NodeConfig node) {
        this.httpExecutor = httpExecutor;
        this.config = config;
        this.node = node;
        Thread thread = new Thread(this::runLoop, "console-feed");
        // The default handler halts the process, and a console must never stop its node.
        thread.setUncaughtExceptionHandler(
                (failed, failure) -> LOG.warn("the console's feed subscriber has stopped", failure));
        thread.start();
    }

    /** Follows the relays of {@code newConfig}. Call this before the first page is added. */
    void applyConfig(ClusterConfig newConfig) {
        loop.execute(() -> connectToRelays(newConfig));
    }

    /**
     * Sends {@code page} the book of {@code symbol} until it closes. The default is the symbol of the highest weight.
     */
    void addPage(EventStream page, Optional<String> symbol) {
        loop.execute(() -> subscribePage(page, symbol.orElseGet(this::findHeaviestSymbol)));
        page.addCloseListener(() -> loop.execute(() -> unsubscribePage(page)));
    }

    @Override
    public void onBook(Book book, long changedSinceNs) {
        DirectBuffer json = jsonEncoder.encodeBook(book.getSymbol(), book);
        sendToPages(book.getSymbol(), json.getStringWithoutLengthAscii(0, json.capacity()));
    }

    @Override
    public void onSubscribeRejected(long symbol, SubscribeRejectReason reason) {
        sendToPages(
                symbol,
                formatError(
                        Symbols.decode(symbol) + ": " + EnumNames.format(reason).replace('-', ' ')));
    }

    @Override
    public void close() {
        loop.execute(() -> closed = true);
    }

    private void runLoop() {
        try (loop) {
            loop.runUntil(() -> closed, 0);
        }
    }

    private String findHeaviestSymbol() {
        return Collections.max(config.listings(), Comparator.comparingDouble(Listing::weight))
                .symbol();
    }

    /** Accepts a listed symbol in any case, unless several differ only in case. */
    private String findListedSpelling(String text) {
        List<String> matches = config.listings().stream()
                .map(Listing::symbol)
                .filter(text::equalsIgnoreCase)
                .toList();
        return matches.size() == 1 ? matches.get(0) : text;
    }

    private void subscribePage(EventStream page, String symbolText) {
        try {
            symbolsByPage.put(page, Symbols.encode(findListedSpelling(symbolText)));
        } catch (IllegalArgumentException e) {
            httpExecutor.execute(() -> page.sendEvent(formatError(String.valueOf(e.getMessage()))));
            return;
        }
        subscribeSymbol(requireNonNull(symbolsByPage.get(page)));
    }

    private void subscribeSymbol(long symbol) {
        if (client == null) {
            sendToPages(symbol, formatError("The cluster has no relay"));
        } else {
            if (client.findBook(symbol) == null) {
                sendToPages(symbol, Json.formatValue(Map.of("type", "book_pending", "symbol", Symbols.decode(symbol))));
            }
            client.subscribe(symbol);
        }
    }

    private void unsubscribePage(EventStream page) {
        Long symbol = symbolsByPage.remove(page);
        if (symbol != null && client != null && !symbolsByPage.containsValue(symbol)) {
            client.unsubscribe(symbol);
        }
    }

    private void connectToRelays(ClusterConfig newConfig) {
        config = newConfig;
        if (config.getNodes(NodeKind.RELAY).isEmpty()) {
            return;
        }
        List<Endpoint> newRelays = new FeedTopology(config).getEdgeRelays(0);
        if (!newRelays.equals(relays)) {
            relays = newRelays;
            CloseHelper.close(client);
            FeedOptions options =
                    new FeedOptions(relays, config.getNodeCredentials(node), config.tradingDay(), CONFLATION);
            client = new FeedClient(loop, options, this);
            Set.copyOf(symbolsByPage.values()).forEach(this::subscribeSymbol);
        }
    }

    private void sendToPages(long symbol, String json) {
        symbolsByPage.forEach((page, pageSymbol) -> {
            if (pageSymbol == symbol) {
                httpExecutor.execute(() -> page.sendEvent(json));
            }
        });
    }

    private static String formatError(String message) {
        return Json.formatValue(Map.of("type", "book_error", "message", message));
    }
}
