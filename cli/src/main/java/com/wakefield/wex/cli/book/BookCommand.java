package com.wakefield.wex.cli.book;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookSide;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedListener;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.launcher.DirectoryOption;
import com.wakefield.wex.marketdata.FeedTopology;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.auction.Imbalance;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code wex book}. */
@Command(name = "book", description = "Prints a symbol's book from the conflated feed.")
public final class BookCommand implements Runnable, FeedListener {
    private static final long TIMEOUT_SECONDS = 10;
    private static final String ROW_FORMAT = "%7s %12s %12s";

    @Spec
    private CommandSpec spec;

    @Mixin
    private DirectoryOption directoryOption;

    @Parameters(paramLabel = "SYMBOL", description = "A listed symbol, such as ACME.")
    private String symbol;

    @Option(names = "--depth", paramLabel = "N", description = "Levels per side: 1 or 10 (default: ${DEFAULT-VALUE}).")
    private int depth = Book.MAX_DEPTH;

    @Option(names = "--watch", description = "Print the book again when it changes, until interrupted.")
    private boolean watch;

    @Option(
            names = "--interval-ms",
            paramLabel = "N",
            description = "Print at most one book per interval (default: ${DEFAULT-VALUE}).")
    private int intervalMs = 500;

    private String lastError = "the relay has no current book";
    private boolean printed;

    @Override
    public void run() {
        ClusterConfig cluster = directoryOption.openDirectory().loadConfig();
        Account account = cluster.getAccounts(AccessProtocol.FEED).stream()
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("credentials.csv has no account with protocol feed"));
        List<Endpoint> relays =
                new FeedTopology(cluster).getEdgeRelays(0, SiteFile.readOtherNodes(directoryOption.getPath()));
        FeedOptions options =
                new FeedOptions(relays, account.credentials(), cluster.tradingDay(), new Conflation(depth, intervalMs));
        try (EventLoop loop = new EventLoop(new SystemPlatform());
                FeedClient client = new FeedClient(loop, options, this)) {
            client.subscribe(Symbols.encode(symbol));
            loop.createTimer(this::requireBook).schedule(SECONDS.toNanos(TIMEOUT_SECONDS));
            loop.runUntil(() -> (printed && !watch) || System.out.checkError(), 0);
        }
    }

    @Override
    public void onBook(Book book, long changedSinceNs) {
        if (book.isStale() && !watch) {
            return;
        }
        PrintWriter output = spec.commandLine().getOut();
        if (printed) {
            output.println();
        }
        String lastTrade = book.getTradeCount() == 0
                ? "none"
                : book.getLastTradeQuantity() + " at " + Prices.format(book.getLastTradePrice());
        output.printf(
                "%s  %s  sequence %d  last trade %s  volume %d  trades %d%n",
                symbol,
                book.isStale() ? "STALE" : EnumNames.format(book.getStatus()),
                book.getSequence(),
                lastTrade,
                book.getVolume(),
                book.getTradeCount());
        printAuction(output, book);
        output.printf(ROW_FORMAT + " | " + ROW_FORMAT + "%n", "orders", "quantity", "bid", "orders", "quantity", "ask");
        int levelCount = Math.max(book.getBids().getLevelCount(), book.getAsks().getLevelCount());
        for (int level = 0; level < levelCount; level++) {
            output.println(
                    (formatLevel(book.getBids(), level) + " | " + formatLevel(book.getAsks(), level)).stripTrailing());
        }
        output.flush();
        printed = true;
    }

    @Override
    public void onSubscribeRejected(long encodedSymbol, SubscribeRejectReason reason) {
        throw new IllegalArgumentException("the relay rejected " + symbol + ": " + EnumNames.format(reason));
    }

    @Override
    public void onConnectionError(Endpoint server, DisconnectReason reason, String message) {
        lastError = "relay " + server + ": " + message;
    }

    @Override
    public void onLoginRefused(String cause) {
        throw new IllegalStateException("a relay refused the login: " + cause);
    }

    private static void printAuction(PrintWriter output, Book book) {
        if (book.getHaltReason() != HaltReason.NONE) {
            output.println("halt reason " + EnumNames.format(book.getHaltReason()));
        }
        if (book.isShortSaleRestricted()) {
            output.println("short sales restricted");
        }
        if (book.getUpperBand() != 0) {
            output.println(
                    "price bands " + Prices.format(book.getLowerBand()) + " to " + Prices.format(book.getUpperBand()));
        }
        Imbalance imbalance = book.getImbalance();
        if (imbalance.getType() != AuctionType.NONE) {
            output.printf(
                    "%s auction  indicative price %s  paired %d  %s surplus %d%n",
                    EnumNames.format(imbalance.getType()),
                    imbalance.getPrice() == 0 ? "none" : Prices.format(imbalance.getPrice()),
                    imbalance.getPairedQuantity(),
                    imbalance.getSurplus() < 0 ? "sell" : "buy",
                    Math.abs(imbalance.getSurplus()));
        }
    }

    private void requireBook() {
        if (!printed) {
            throw new IllegalStateException("no book of " + symbol + " within " + TIMEOUT_SECONDS + " s: " + lastError);
        }
    }

    private static String formatLevel(BookSide side, int level) {
        return level < side.getLevelCount()
                ? ROW_FORMAT.formatted(
                        side.getOrderCount(level), side.getQuantity(level), Prices.format(side.getPrice(level)))
                : ROW_FORMAT.formatted("", "", "");
    }
}
