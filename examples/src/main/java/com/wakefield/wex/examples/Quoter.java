package com.wakefield.wex.examples;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.client.tracking.OrderTracker;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Quotes around the last trades. Arguments: GATEWAYS USER PASSWORD RELAYS USER PASSWORD STATE_DIRECTORY SYMBOL... */
public final class Quoter {
    private Quoter() {}

    public static void main(String[] args) {
        var loop = new EventLoop(new SystemPlatform());
        var options = new SessionOptions(Endpoint.parseList(args[0]), new Credentials(args[1], args[2]));
        var orders = new OrderTracker(loop, options.withCancelOnDisconnectMs(10_000), Path.of(args[6]), report -> {});
        loop.runUntil(orders::isReady, 0);
        int day = orders.getSession().getTradingDay();
        var feedLogin = new Credentials(args[4], args[5]);
        var feedOptions = new FeedOptions(Endpoint.parseList(args[3]), feedLogin, day, new Conflation(1, 50));
        var feed = new FeedClient(loop, feedOptions, (book, changedSinceNs) -> updateQuotes(orders, book));
        var symbols = Arrays.stream(args).skip(7).map(Symbols::encode).toList();
        symbols.forEach(feed::subscribe);
        Runnable updateAll = () -> symbols.forEach(symbol -> updateQuotes(orders, feed.findBook(symbol)));
        loop.createTimer(updateAll).scheduleRepeating(200_000_000);
        loop.createTimer(() -> System.out.println(orders)).scheduleRepeating(1_000_000_000);
        loop.runUntil(() -> false, 0);
    }

    private static void updateQuotes(OrderTracker orders, @Nullable Book book) {
        if (book != null && book.getTradeCount() > 0) {
            int quantity = book.isStale() ? 0 : 100;
            orders.setQuote(book.getSymbol(), Side.BUY, quantity, book.getLastTradePrice() - 200);
            orders.setQuote(book.getSymbol(), Side.SELL, quantity, book.getLastTradePrice() + 200);
        }
    }
}
