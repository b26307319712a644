package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.PartitionRules;
import com.wakefield.wex.protocol.trade.TradeFinder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** An engine with two symbols and two sessions, whose reports and book changes are recorded as text. */
public abstract class EngineFixture {
    public static final long ACME = Symbols.encode("ACME");
    public static final long BOLT = Symbols.encode("BOLT");
    static final int BUYER = 1;
    public static final int SELLER = 2;
    public static final int MAX_OPEN_ORDERS = 20_000;

    public final List<String> bookChanges = new ArrayList<>();
    private final List<String> reports = new ArrayList<>();
    private final List<ReportDecoder> allReports = new ArrayList<>();
    public final MatchingEngine engine = new MatchingEngine(report -> {
        reports.add(describeReport(report));
        allReports.add(Reports.decodeFrame(Reports.copyFrame(report)));
    });
    public final InputWriter inputs = new InputWriter(engine);

    @BeforeEach
    void openMarket() {
        engine.setBookListener(new BookChangeRecorder());
        inputs.startDay(MarketRules.VERSION, MAX_OPEN_ORDERS);
        inputs.listSymbol(ACME);
        inputs.listSymbol(BOLT);
        inputs.addSession(BUYER);
        inputs.addSession(SELLER);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    public List<String> enterBuy(long orderId, int quantity, String price) {
        return enterOrder(ACME, Side.BUY, orderId, quantity, price, TimeInForce.DAY);
    }

    public List<String> enterSell(long orderId, int quantity, String price) {
        return enterOrder(ACME, Side.SELL, orderId, quantity, price, TimeInForce.DAY);
    }

    public List<String> enterOrder(
            long symbol, Side side, long orderId, int quantity, String price, TimeInForce timeInForce) {
        return sendRequest(
                side == Side.BUY ? BUYER : SELLER,
                Action.ENTER,
                symbol,
                request -> request.orderId(orderId)
                        .side(side)
                        .quantity(quantity)
                        .price(Prices.parse(price))
                        .timeInForce(timeInForce));
    }

    public List<String> enterOrder(
            Side side, long orderId, int quantity, String price, TimeInForce timeInForce, Attributes attributes) {
        return enterOrder(side, orderId, quantity, Prices.parse(price), timeInForce, attributes);
    }

    public List<String> enterMarketOrder(
            Side side, long orderId, int quantity, TimeInForce timeInForce, Attributes attributes) {
        return enterOrder(side, orderId, quantity, 0, timeInForce, attributes);
    }

    private List<String> enterOrder(
            Side side, long orderId, int quantity, int price, TimeInForce timeInForce, Attributes attributes) {
        OrderInputEncoder input = new OrderInputEncoder();
        DirectBuffer frame = Requests.allocateInput(input);
        input.session(side == Side.BUY ? BUYER : SELLER)
                .loginNumber(1)
                .request()
                .action(Action.ENTER)
                .symbol(ACME)
                .orderId(orderId)
                .side(side)
                .quantity(quantity)
                .orderType(price == 0 ? OrderType.MARKET : OrderType.LIMIT)
                .price(price)
                .timeInForce(timeInForce);
        attributes.setAsPayload(input);
        return sendInput(frame);
    }

    public List<String> replaceBuy(long firstOrderId, long orderId, int quantity, String price) {
        return sendRequest(
                BUYER,
                Action.REPLACE,
                ACME,
                request -> request.firstOrderId(firstOrderId)
                        .orderId(orderId)
                        .quantity(quantity)
                        .price(Prices.parse(price)));
    }

    public List<String> cancelBuy(long firstOrderId, int quantity) {
        return sendRequest(
                BUYER,
                Action.CANCEL,
                ACME,
                request -> request.firstOrderId(firstOrderId).quantity(quantity));
    }

    public List<String> massCancelBuys(long orderId, long symbol) {
        return sendRequest(BUYER, Action.MASS_CANCEL, symbol, request -> request.orderId(orderId));
    }

    public List<String> continueMassCancel() {
        return collectReports(inputs::continueMassCancel);
    }

    public List<String> sendRequest(int session, Action action, long symbol, Consumer<RequestEncoder> fields) {
        return collectReports(() -> inputs.sendRequest(session, action, symbol, fields));
    }

    /** Sends {@code action} in ACME for the buyer's current login, after {@code fields} has set the rest. */
    List<String> sendBuyerInput(Action action, Consumer<OrderInputEncoder> fields) {
        return collectReports(() -> inputs.send(new OrderInputEncoder(), input -> {
            input.session(BUYER).loginNumber(engine.getLoginNumber(BUYER));
            input.request().action(action).symbol(ACME);
            fields.accept(input);
        }));
    }

    public void setLimits(int maxOpenOrders, int maxSweepOrders) {
        sendInput(ControlInputs.encodePartitionRules(
                new PartitionRules(MarketRules.VERSION, MAX_OPEN_ORDERS, maxOpenOrders, maxSweepOrders)));
    }

    public List<String> sendInput(DirectBuffer input) {
        return collectReports(() -> inputs.send(input));
    }

    public DirectBuffer encodeBreak(long matchId) {
        TradeFinder finder = new TradeFinder(matchId, engine.getBrokenMatchIds());
        allReports.forEach(finder::onReport);
        return finder.findBreak().orElseThrow().encodeInput();
    }

    public List<String> getLevels(Side side) {
        List<String> levels = new ArrayList<>();
        engine.findBook(ACME)
                .forEachLevel(
                        side,
                        Integer.MAX_VALUE,
                        (index, price, quantity, orderCount) ->
                                levels.add(describeTerms(quantity, price) + " orders=" + orderCount));
        return levels;
    }

    private List<String> collectReports(Runnable action) {
        reports.clear();
        action.run();
        return List.copyOf(reports);
    }

    private static String describeReport(ReportDecoder report) {
        String details = switch (report.reportType()) {
            case ACCEPTED, REPLACED, CANCELED, FILLED, BROKEN ->
                " " + describeTerms(report.quantity(), report.price()) + " leaves=" + report.leavesQuantity();
            case MASS_CANCELED -> " count=" + report.quantity();
            default -> "";
        };
        return report.reportType() + " #" + report.orderId() + details
                + (report.reason() == Reason.NONE ? "" : " " + report.reason());
    }

    private static String describeTerms(long quantity, int price) {
        return quantity + "@" + Prices.format(price);
    }

    private final class BookChangeRecorder implements BookListener {
        @Override
        public void onStatusChanged(OrderBook book) {
            bookChanges.add(
                    Symbols.decode(book.getSymbol()) + " " + book.getStatus() + " at " + book.getSymbolSequence());
        }

        @Override
        public void onHiddenOrderExecuted(int listingIndex, int price, int quantity, long matchId) {
            bookChanges.add("hidden " + describeTerms(quantity, price));
        }

        @Override
        public void onTradeBroken(OrderBook book, long matchId) {
            bookChanges.add("broken match=" + matchId);
        }

        @Override
        public void onOrderAdded(int listingIndex, long exchangeOrderId, Side side, int price, int quantity) {
            bookChanges.add("added " + exchangeOrderId + " " + side + " " + describeTerms(quantity, price));
        }

        @Override
        public void onOrderExecuted(int listingIndex, long exchangeOrderId, int price, int quantity, long matchId) {
            bookChanges.add("executed " + exchangeOrderId + " " + describeTerms(quantity, price) + " match=" + matchId);
        }

        @Override
        public void onOrderReduced(int listingIndex, long exchangeOrderId, int canceledQuantity) {
            bookChanges.add("reduced " + exchangeOrderId + " by " + canceledQuantity);
        }

        @Override
        public void onOrderDeleted(int listingIndex, long exchangeOrderId) {
            bookChanges.add("deleted " + exchangeOrderId);
        }

        @Override
        public void onOrderReplaced(
                int listingIndex, long previousId, long exchangeOrderId, Side side, int price, int quantity) {
            bookChanges.add(
                    "replaced " + previousId + " with " + exchangeOrderId + " " + describeTerms(quantity, price));
        }
    }
}
