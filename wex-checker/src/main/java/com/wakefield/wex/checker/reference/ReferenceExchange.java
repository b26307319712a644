package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ContinueInputDecoder;
import com.wakefield.wex.protocol.codec.LinkProgressInputDecoder;
import com.wakefield.wex.protocol.codec.ListSymbolInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.StartDayInputDecoder;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The plain implementation of docs/matching.md for one partition. It shares no logic with the matcher, so that each is
 * a check on the other.
 */
public final class ReferenceExchange implements InputHandler {
    private final Reporter reporter;
    private final Long2ObjectHashMap<ReferenceBook> booksBySymbol = new Long2ObjectHashMap<>();
    private final List<ReferenceBook> books = new ArrayList<>();
    private final Queue<MassCancel> unfinishedMassCancels = new ArrayDeque<>();
    private final OrderInputDecoder orderInput = new OrderInputDecoder();
    private boolean dayStarted;
    private int maxOpenOrdersPerSession;

    public ReferenceExchange(ReportListener listener) {
        this.reporter = new Reporter(listener);
    }

    public @Nullable ReferenceBook findBook(long symbol) {
        return booksBySymbol.get(symbol);
    }

    /** Returns the books in listing order. */
    public List<ReferenceBook> getBooks() {
        return Collections.unmodifiableList(books);
    }

    public boolean hasUnfinishedMassCancel() {
        return !unfinishedMassCancels.isEmpty();
    }

    @Override
    public void onInput(long timestampNs, Frame input) {
        reporter.setTimestampNs(timestampNs);
        switch (input.getType()) {
            case OrderInputDecoder.TEMPLATE_ID -> onOrder(input.decode(orderInput));
            case StartDayInputDecoder.TEMPLATE_ID -> onStartDay(input.decode(new StartDayInputDecoder()));
            case ListSymbolInputDecoder.TEMPLATE_ID ->
                onListSymbol(input.decode(new ListSymbolInputDecoder()).symbol());
            case LoginInputDecoder.TEMPLATE_ID -> onLogin(input.decode(new LoginInputDecoder()));
            case ContinueInputDecoder.TEMPLATE_ID -> onContinue();
            case LinkProgressInputDecoder.TEMPLATE_ID -> {}
            default -> throw input.createUnexpectedTypeException();
        }
    }

    private void onStartDay(StartDayInputDecoder input) {
        if (dayStarted) {
            return;
        }
        if (input.rulesVersion() != MarketRules.VERSION) {
            throw new ProtocolException(
                    "the journal has rulesVersion " + input.rulesVersion() + ", expected " + MarketRules.VERSION);
        }
        dayStarted = true;
        reporter.setPartition(input.partition());
        maxOpenOrdersPerSession = input.maxOpenOrdersPerSession();
    }

    private void onListSymbol(long symbol) {
        if (!booksBySymbol.containsKey(symbol)) {
            ReferenceBook book = new ReferenceBook(symbol, reporter);
            booksBySymbol.put(symbol, book);
            books.add(book);
        }
    }

    private void onLogin(LoginInputDecoder input) {
        ReferenceSession session = reporter.getSession(input.session());
        session.loginNumber = Math.max(session.loginNumber, input.loginNumber());
    }

    private void onContinue() {
        MassCancel oldest = unfinishedMassCancels.peek();
        if (oldest != null && oldest.runStep()) {
            unfinishedMassCancels.remove();
        }
    }

    private void onOrder(OrderInputDecoder input) {
        ReferenceSession session = reporter.getSession(input.session());
        if (session.loginNumber == 0 || session.loginNumber != input.loginNumber()) {
            return;
        }
        RequestDecoder request = input.request();
        reporter.setAnswer(request.requestId(), input.queuedUs());
        boolean hasOrderId = request.action() != Action.CANCEL || request.orderId() != 0;
        if (hasOrderId && (request.orderId() <= session.highestOrderId || Booleans.decode(input.knownDuplicate()))) {
            refuseRequest(input, ReportType.DUPLICATE, Reason.NONE);
            return;
        }
        if (request.action() != Action.CANCEL) {
            session.highestOrderId = request.orderId();
        }
        ReferenceBook book = findBook(request.symbol());
        Reason reason = validateRequest(request, session);
        if (request.action() == Action.MASS_CANCEL && request.symbol() == Symbols.ALL) {
            startMassCancel(input, books);
        } else if (book == null) {
            refuseRequest(input, ReportType.REJECTED, Reason.UNKNOWN_SYMBOL);
        } else if (reason != Reason.NONE) {
            refuseRequest(input, ReportType.REJECTED, reason);
        } else {
            executeRequest(input, book);
        }
    }

    private void executeRequest(OrderInputDecoder input, ReferenceBook book) {
        RequestDecoder request = input.request();
        int session = input.session();
        if (request.action() == Action.ENTER) {
            book.enterOrder(
                    session,
                    request.orderId(),
                    request.side(),
                    request.quantity(),
                    request.price(),
                    request.timeInForce());
        } else if (request.action() == Action.MASS_CANCEL) {
            startMassCancel(input, List.of(book));
        } else if (!book.isOpen(session, request.firstOrderId())) {
            refuseRequest(input, ReportType.NOT_OPEN, Reason.NONE);
        } else if (request.action() == Action.CANCEL) {
            book.cancelOrder(session, request.firstOrderId(), request.quantity(), Reason.NONE);
        } else {
            book.replaceOrder(session, request.firstOrderId(), request.orderId(), request.quantity(), request.price());
        }
    }

    private void startMassCancel(OrderInputDecoder input, List<ReferenceBook> coveredBooks) {
        MassCancel massCancel = new MassCancel(input, coveredBooks, reporter);
        if (!massCancel.runStep()) {
            unfinishedMassCancels.add(massCancel);
        }
    }

    private Reason validateRequest(RequestDecoder request, ReferenceSession session) {
        return switch (request.action()) {
            case ENTER -> validateEnter(request, session);
            case REPLACE -> validateQuantityAndPrice(request, OrderType.LIMIT);
            case CANCEL -> request.quantity() < 0 ? Reason.INVALID_QUANTITY : Reason.NONE;
            default -> Reason.NONE;
        };
    }

    private Reason validateEnter(RequestDecoder request, ReferenceSession session) {
        if (getSide(request) == Side.NONE) {
            return Reason.INVALID_SIDE;
        }
        if (request.orderTypeRaw() > OrderType.MARKET.value()) {
            return Reason.INVALID_ORDER_TYPE;
        }
        if (request.timeInForceRaw() > TimeInForce.FOK.value()) {
            return Reason.INVALID_TIME_IN_FORCE;
        }
        Reason reason = validateQuantityAndPrice(request, request.orderType());
        boolean mayRest = request.orderType() == OrderType.LIMIT && request.timeInForce() == TimeInForce.DAY;
        if (reason == Reason.NONE && mayRest && session.openOrderCount >= maxOpenOrdersPerSession) {
            return Reason.OPEN_ORDER_LIMIT;
        }
        return reason;
    }

    private static Reason validateQuantityAndPrice(RequestDecoder request, OrderType orderType) {
        if (request.quantity() < 1 || request.quantity() > MarketRules.MAX_QUANTITY) {
            return Reason.INVALID_QUANTITY;
        }
        boolean validPrice = orderType == OrderType.MARKET ? request.price() == 0 : Prices.isValid(request.price());
        return validPrice ? Reason.NONE : Reason.INVALID_PRICE;
    }

    private void refuseRequest(OrderInputDecoder input, ReportType type, Reason reason) {
        RequestDecoder request = input.request();
        reporter.beginReport(type, input.session(), request.symbol())
                .reason(reason)
                .side(getSide(request))
                .orderId(request.orderId())
                .firstOrderId(request.firstOrderId())
                .quantity(request.quantity())
                .price(request.price());
        reporter.sendReport();
    }

    private static Side getSide(RequestDecoder request) {
        return request.sideRaw() > Side.SELL.value() ? Side.NONE : request.side();
    }
}
