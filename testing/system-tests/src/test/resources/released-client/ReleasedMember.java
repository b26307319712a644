import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Arguments: GATEWAY RELAY YYYYMMDD, then the username and password of a trader, its drop copy and a subscriber. */
public final class ReleasedMember {
    private static final long ACME = Symbols.encode("ACME");
    private static final int PRICE = Prices.parse("10.25");

    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final List<ReportType> reports = new ArrayList<>();
    private final List<ReportType> copies = new ArrayList<>();
    private final TradingSession trader;
    private final FeedClient feed;
    private long orderId;
    private ReportType lastAnswer;

    private ReleasedMember(String[] args) {
        List<Endpoint> gateways = List.of(Endpoint.parse(args[0]));
        int day = Integer.parseInt(args[2]);
        SessionOptions options = new SessionOptions(gateways, new Credentials(args[3], args[4]), day);
        trader = new TradingSession(loop, options.withCancelOnDisconnectMs(60_000), this::onReport);
        new TradingSession(
                loop,
                new SessionOptions(gateways, new Credentials(args[5], args[6]), day),
                report -> copies.add(report.reportType()));
        List<Endpoint> relays = List.of(Endpoint.parse(args[1]));
        FeedOptions feedOptions = new FeedOptions(relays, new Credentials(args[7], args[8]), day, new Conflation(10, 10));
        feed = new FeedClient(loop, feedOptions, (book, changedSinceNs) -> {});
    }

    public static void main(String[] args) throws IOException {
        new ReleasedMember(args).trade();
    }

    private void trade() throws IOException {
        feed.subscribe(ACME);
        loop.runUntil(trader::isLoggedIn, 0);
        sendUntilAdmitted(() -> trader.enter(++orderId, ACME, Side.BUY, 100, PRICE, TimeInForce.DAY));
        long bidId = orderId;
        sendUntilAdmitted(() -> trader.enter(++orderId, ACME, Side.SELL, 40, PRICE, TimeInForce.IOC));
        sendUntilAdmitted(() -> trader.replace(++orderId, bidId, ACME, 90, PRICE));
        sendUntilAdmitted(() -> trader.cancel(bidId, ACME));
        sendUntilAdmitted(() -> trader.massCancel(++orderId, Symbols.ALL));
        System.out.println("reports " + reports.stream().filter(type -> type != ReportType.BUSY && type != ReportType.UNAVAILABLE).toList());
        loop.runUntil(() -> feed.findBook(ACME) != null && feed.findBook(ACME).getVolume() > 0, 0);
        System.out.println("volume " + feed.findBook(ACME).getVolume());

        reports.clear();
        long copyCount = trader.getStreamPositions().get(0).lastReportSequence();
        System.out.println("trading until the next line of input");
        while (System.in.available() == 0) {
            sendUntilAdmitted(() -> trader.enter(++orderId, ACME, Side.BUY, 1, PRICE, TimeInForce.IOC));
        }
        // Whether the failover has expired an order is chance. The sweep limit always gives a sequenced BUSY.
        sendUntilAdmitted(() -> trader.enter(++orderId, ACME, Side.SELL, 1_000_000, PRICE, TimeInForce.DAY));
        while (!reports.contains(ReportType.BUSY)) {
            for (int count = 0; count < 10; count++) {
                trader.enter(++orderId, ACME, Side.BUY, 1, PRICE, TimeInForce.IOC);
            }
            loop.runUntil(() -> trader.getUnansweredCount() == 0, 0);
        }
        sendUntilAdmitted(() -> trader.massCancel(++orderId, Symbols.ALL));
        loop.runUntil(() -> copies.size() == copyCount + reports.size(), 0);
        System.out.println("drop copy equal " + copies.subList((int) copyCount, copies.size()).equals(reports));
    }

    private void sendUntilAdmitted(LongSupplier request) {
        do {
            request.getAsLong();
            loop.runUntil(() -> trader.getUnansweredCount() == 0, 0);
        } while (lastAnswer == ReportType.BUSY || lastAnswer == ReportType.UNAVAILABLE);
    }

    private void onReport(ReportDecoder report) {
        if (report.requestId() != 0) {
            lastAnswer = report.reportType();
        }
        if (report.reportSequence() != 0) {
            reports.add(report.reportType());
        }
    }
}
