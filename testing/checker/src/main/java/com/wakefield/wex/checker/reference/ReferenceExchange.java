package com.wakefield.wex.checker.reference;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.Imbalance;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The plain implementation of docs/matching.md for one partition. It shares no logic with the matcher, so that each is
 * a check on the other.
 */
public final class ReferenceExchange implements InputHandler {
    private final Reporter reporter;
    private final ReferenceMarket market;
    private final AttributeDecoder attributes = new AttributeDecoder();
    private final OrderInputDecoder orderInput = new OrderInputDecoder();

    private @Nullable OrderInputDecoder deferredCancel;

    public ReferenceExchange(ReportListener listener) {
        this.reporter = new Reporter(listener);
        this.market = new ReferenceMarket(reporter);
    }

    public @Nullable ReferenceBook findBook(long symbol) {
        return market.booksBySymbol.get(symbol);
    }

    /** Returns the books in listing order. */
    public List<ReferenceBook> getBooks() {
        return Collections.unmodifiableList(market.books);
    }

    public boolean needsAuctionStep() {
        return market.auctions.needsStep();
    }

    /** Returns the book whose auction has been sequenced but not wholly reported, or null. */
    public @Nullable ReferenceBook findAuctionBook() {
        return reporter.auctionBook;
    }

    public Imbalance computeImbalance(ReferenceBook book) {
        return market.auctions.computeImbalance(book);
    }

    /** During a report that answers a cancel which has waited for an auction, returns that cancel; otherwise null. */
    public @Nullable OrderInputDecoder findDeferredCancel() {
        return deferredCancel;
    }

    public boolean hasUnfinishedMassCancel() {
        return !market.massCancels.isEmpty();
    }

    @Override
    public void onInput(long timestampNs, Frame input) {
        reporter.setTimestampNs(timestampNs);
        if (input.getType() == OrderInputDecoder.TEMPLATE_ID) {
            onOrder(input.decode(orderInput));
        } else {
            reporter.setAnswer(0, 0);
            market.onControlInput(input);
        }
    }

    private void onOrder(OrderInputDecoder input) {
        ReferenceSession session = reporter.getSession(input.session());
        if (session.loginNumber == 0 || session.loginNumber != input.loginNumber()) {
            return;
        }
        RequestDecoder request = input.request();
        attributes.wrap(input);
        reporter.setAnswer(request.requestId(), input.queuedUs());
        boolean duplicate = isDuplicate(input, session.highestOrderId);
        if (request.action() != Action.CANCEL && !duplicate) {
            session.highestOrderId = Math.max(session.highestOrderId, request.orderId());
        }
        if (Requests.isCancel(request.action())) {
            session.highestOrderId = Math.max(session.highestOrderId, input.highestSentOrderId());
        }
        ReferenceBook book = findBook(request.symbol());
        Reason reason = validateRequest(request, session);
        if (duplicate) {
            refuseRequest(input, ReportType.DUPLICATE, Reason.NONE);
        } else if ((input.expired() == BooleanType.TRUE || request.orderId() <= session.highestRefusedOrderId)
                && !Requests.isCancel(request.action())) {
            refuseRequest(input, ReportType.BUSY, Reason.NONE);
        } else if (Requests.isForAllPartitions(request)) {
            market.massCancels.startRequested(new MassCancel(input, market.books, reporter));
            cancelOtherSessions(input, null);
        } else if (book == null) {
            refuseRequest(input, ReportType.REJECTED, Reason.UNKNOWN_SYMBOL);
        } else if (book.isInAuction() && request.action() == Action.CANCEL) {
            deferCancel(input, book, reason);
        } else if (book.isInAuction() && request.action() != Action.MASS_CANCEL) {
            refuseRequest(input, ReportType.BUSY, Reason.NONE);
        } else if (reason != Reason.NONE) {
            refuseRequest(input, ReportType.REJECTED, reason);
        } else {
            reporter.sweepDepth = 0;
            reporter.renewedSliceCount = 0;
            executeRequest(input, book);
            chargeSweep(session);
        }
    }

    private void deferCancel(OrderInputDecoder input, ReferenceBook book, Reason reason) {
        OrderInputEncoder encoder = new OrderInputEncoder();
        UnsafeBuffer copy = Frame.allocate(encoder);
        copy.putBytes(encoder.offset(), input.buffer(), input.offset(), input.limit() - input.offset());
        OrderInputDecoder cancel = new Frame().wrap(copy, 0).decode(new OrderInputDecoder());
        market.auctions.deferAnswer(() -> {
            deferredCancel = cancel;
            attributes.wrap(cancel);
            reporter.setAnswer(cancel.request().requestId(), cancel.queuedUs());
            if (reason == Reason.NONE) {
                executeRequest(cancel, book);
            } else {
                refuseRequest(cancel, ReportType.REJECTED, reason);
            }
            deferredCancel = null;
        });
        market.auctions.continueForRequest(AuctionRules.ACTIONS_PER_DEFERRED_CANCEL);
    }

    private static boolean isDuplicate(OrderInputDecoder input, long mark) {
        long orderId = input.request().orderId();
        boolean isUsed = orderId <= mark || Booleans.decode(input.knownDuplicate());
        return switch (input.request().action()) {
            case CANCEL -> orderId != 0 && orderId <= mark;
            case MASS_CANCEL -> isUsed && input.firstLoginNumber() == 0;
            default -> isUsed;
        };
    }

    private void chargeSweep(ReferenceSession session) {
        int sliceCharge = reporter.rules.version() >= 5 ? reporter.renewedSliceCount - 1 : 0;
        int charge = Math.max(sliceCharge, reporter.sweepDepth - getFreeDepth());
        if (charge > 0) {
            session.debt = session.debt.addCharge(charge, reporter.getTimestampNs(), reporter.rules.maxSweepOrders());
            if (reporter.rules.version() < 3 || !isPartitionOverLimit(session)) {
                market.debt = market.debt.addCharge(charge, reporter.getTimestampNs(), getPartitionRepayment());
            }
            if (reporter.rules.version() >= 5 && !isMemberOverLimit(session)) {
                market.debtsByMember.put(
                        getMemberId(session),
                        getMemberDebt(session)
                                .addCharge(charge, reporter.getTimestampNs(), reporter.rules.maxSweepOrders()));
            }
        }
    }

    private boolean isPartitionOverLimit(ReferenceSession session) {
        long factor = reporter.rules.version() < 5 || isMemberOverLimit(session) ? 1 : 2;
        return market.debt.getRemaining(reporter.getTimestampNs(), getPartitionRepayment())
                > factor * reporter.rules.maxSweepOrders();
    }

    private boolean isMemberOverLimit(ReferenceSession session) {
        int sweepLimit = reporter.rules.maxSweepOrders();
        return getMemberDebt(session).getRemaining(reporter.getTimestampNs(), sweepLimit) > sweepLimit;
    }

    private ReferenceDebt getMemberDebt(ReferenceSession session) {
        return market.debtsByMember.getOrDefault(getMemberId(session), ReferenceDebt.MEMBER_NONE);
    }

    /** From version 3, only a session with rules can trade. */
    private static long getMemberId(ReferenceSession session) {
        return requireNonNull(session.rules).memberId();
    }

    private int getFreeDepth() {
        return reporter.rules.maxSweepOrders() / MarketRules.FREE_SWEEP_DIVISOR;
    }

    private long getPartitionRepayment() {
        return (long) MarketRules.PARTITION_SWEEPS_PER_PERIOD * reporter.rules.maxSweepOrders();
    }

    private void cancelOtherSessions(OrderInputDecoder input, @Nullable ReferenceBook book) {
        ReferenceSession requester = reporter.getSession(input.session());
        SessionRules rules = requester.rules;
        if (OrderFlags.coversAllSessions(input.request().flags())
                && reporter.rules.version() >= 4
                && (reporter.rules.version() < 5 || requester.tryStartMemberCancel(input))
                && rules != null) {
            market.massCancels.startForMember(
                    session -> session != requester && session.belongsTo(rules.memberId()), book);
        }
    }

    private void executeRequest(OrderInputDecoder input, ReferenceBook book) {
        RequestDecoder request = input.request();
        int session = input.session();
        if (request.action() == Action.ENTER) {
            if (admitOrder(input, book, request.side(), request.flags(), request.timeInForce(), 0)) {
                ReferenceOrder order = new ReferenceOrder(
                        session,
                        request.orderId(),
                        request.side(),
                        request.price(),
                        request.quantity(),
                        request.flags());
                order.attributes = attributes.copy();
                book.enterOrder(order, request.timeInForce());
            }
        } else if (request.action() == Action.MASS_CANCEL) {
            market.massCancels.startRequested(new MassCancel(input, List.of(book), reporter));
            cancelOtherSessions(input, book);
        } else if (!book.isOpen(session, request.firstOrderId())) {
            executeByLatestId(input, book);
        } else if (request.action() == Action.CANCEL) {
            book.cancelOrder(session, request.firstOrderId(), request.quantity(), Reason.NONE);
        } else {
            ReferenceOrder order = book.getOrder(session, request.firstOrderId());
            if (MassCancel.findCovering(order, book, reporter) != null) {
                removeCoveredOrders(input, book, List.of(order));
                refuseRequest(input, ReportType.NOT_OPEN, Reason.NONE);
            } else if (admitOrder(input, book, order.side, order.flags, order.timeInForce, order.filledQuantity)) {
                book.replaceOrder(session, order.firstOrderId, request.orderId(), request.quantity(), request.price());
            }
        }
    }

    private void executeByLatestId(OrderInputDecoder input, ReferenceBook book) {
        RequestDecoder request = input.request();
        Optional<ReferenceOrder> order = book.findByLatestId(input.session(), request.firstOrderId());
        if (order.isEmpty() || reporter.rules.version() < 4) {
            refuseRequest(input, ReportType.NOT_OPEN, Reason.NONE);
        } else if (request.action() == Action.CANCEL) {
            book.cancelOrder(input.session(), order.get().firstOrderId, request.quantity(), Reason.NONE);
        } else {
            refuseRequest(input, ReportType.REJECTED, Reason.INVALID_ORDER_ID);
        }
    }

    /** Returns whether the trading status and the protections allow a valid enter or replace. Answers it if not. */
    private boolean admitOrder(
            OrderInputDecoder input,
            ReferenceBook book,
            Side side,
            int flags,
            TimeInForce timeInForce,
            int filledQuantity) {
        RequestDecoder request = input.request();
        SessionRules rules = reporter.getSession(input.session()).rules;
        boolean isVersion3 = reporter.rules.version() >= 3;
        Reason reasonWithoutRules = isVersion3 ? Reason.SESSION_RULES_MISSING : Reason.NONE;
        boolean isWaitingSell = side == Side.SELL && book.collectsOrder(timeInForce) && reporter.rules.version() >= 5;
        Reason reason = rules == null ? reasonWithoutRules : checkMemberRules(rules, request, book, isWaitingSell);
        if (reason == Reason.NONE) {
            reason = checkSymbolRules(book, side, request.price());
        }
        boolean isDayLimit = timeInForce == TimeInForce.DAY && request.price() != 0;
        if (reason == Reason.NONE && isDayLimit && !book.volatility.allowsPrice(side, request.price())) {
            reason = Reason.PRICE_BAND;
        }
        Attributes orderAttributes = request.action() == Action.ENTER
                ? attributes
                : book.getOrder(input.session(), request.firstOrderId()).attributes;
        if (reason == Reason.NONE && !book.shortSales.allowsOrder(orderAttributes, request.price())) {
            reason = Reason.SHORT_SALE_PRICE;
        }
        if (reason == Reason.NONE && book.volatility.findOrderThroughBand().isPresent()) {
            refuseRequest(input, ReportType.BUSY, Reason.NONE);
            return false;
        }
        if (reason == Reason.NONE && request.action() == Action.ENTER && book.collectsOrder(timeInForce)) {
            reason = checkCollectedOrder(book, timeInForce, reporter.getSession(input.session()));
        }
        if (reason != Reason.NONE) {
            refuseRequest(input, ReportType.REJECTED, reason);
            return false;
        }
        int openQuantity = request.quantity() - (isVersion3 ? filledQuantity : 0);
        if (openQuantity <= 0 || book.collectsOrder(timeInForce)) {
            return true;
        }
        // A post-only order is refused at the first share that it would trade.
        int quantity = OrderFlags.isPostOnly(flags) ? 1 : openQuantity;
        ReferenceOrder order = new ReferenceOrder(input.session(), 0, side, request.price(), quantity, flags);
        boolean readsBook =
                book.isReachedBy(order) || (hasMeteredScan(request) && book.needsMoreLevels(order, quantity, 0));
        return !readsBook || admitCrossingOrder(input, book, order);
    }

    private Reason checkCollectedOrder(ReferenceBook book, TimeInForce timeInForce, ReferenceSession session) {
        boolean isImmediate = timeInForce == TimeInForce.IOC || timeInForce == TimeInForce.FOK;
        if (isImmediate || (timeInForce == TimeInForce.ON_OPEN && book.getStatus() != MarketStatus.PRE_OPEN)) {
            return Reason.TRADING_PHASE;
        }
        return hasCapacity(session) ? Reason.NONE : Reason.OPEN_ORDER_LIMIT;
    }

    private boolean hasCapacity(ReferenceSession session) {
        return session.openOrderCount < reporter.rules.maxOpenOrdersPerSession()
                && session.openOrderCount / MarketRules.OPEN_ORDERS_PER_FREE_ORDER + reporter.openOrderCount
                        < reporter.rules.maxOpenOrders();
    }

    private boolean admitCrossingOrder(OrderInputDecoder input, ReferenceBook book, ReferenceOrder order) {
        ReferenceSession session = reporter.getSession(order.session);
        int sweepLimit = reporter.rules.maxSweepOrders();
        if (session.debt.getRemaining(reporter.getTimestampNs(), sweepLimit) > sweepLimit
                || (isPartitionOverLimit(session) && isDeep(input.request(), book, order))) {
            refuseRequest(input, ReportType.BUSY, Reason.NONE);
            return false;
        }
        boolean firstVersion = reporter.rules.version() == 1;
        long maxNotional = firstVersion || session.rules == null ? 0 : session.rules.maxOrderNotional();
        boolean postOnly = OrderFlags.isPostOnly(order.flags);
        if (!postOnly && maxNotional == 0 && (firstVersion || market.massCancels.isEmpty())) {
            return true;
        }
        SweepPlan plan = book.planSweep(order, order.openQuantity, sweepLimit);
        long untradedQuantity = (long) plan.missingQuantity + input.request().quantity() - order.openQuantity;
        if (plan.coveredOrders.size() > sweepLimit) {
            refuseRequest(input, ReportType.BUSY, Reason.NONE);
        } else if (postOnly && !plan.otherOrders.isEmpty()) {
            refuseRequest(input, ReportType.REJECTED, Reason.POST_ONLY);
        } else if (maxNotional != 0 && plan.notional + untradedQuantity * order.price > maxNotional) {
            refuseRequest(input, ReportType.REJECTED, Reason.NOTIONAL_LIMIT);
        } else {
            removeCoveredOrders(input, book, plan.coveredOrders);
            return true;
        }
        return false;
    }

    private boolean hasMeteredScan(RequestDecoder request) {
        return reporter.rules.version() >= 3
                && request.action() == Action.ENTER
                && request.timeInForce() == TimeInForce.FOK;
    }

    private boolean isDeep(RequestDecoder request, ReferenceBook book, ReferenceOrder order) {
        SweepPlan plan = book.planSweep(order, order.openQuantity, getFreeDepth());
        long coveredQuantity = plan.coveredOrders.stream()
                .mapToLong(covered -> covered.isHidden() ? 0 : covered.queuedQuantity)
                .sum();
        return plan.stopsAtSweepLimit
                || plan.coveredOrders.size() > getFreeDepth()
                || (hasMeteredScan(request)
                        && book.needsMoreLevels(order, order.openQuantity + coveredQuantity, getFreeDepth()));
    }

    private void removeCoveredOrders(OrderInputDecoder input, ReferenceBook book, List<ReferenceOrder> orders) {
        for (ReferenceOrder order : orders) {
            Objects.requireNonNull(MassCancel.findCovering(order, book, reporter))
                    .removeOrder(book, order.firstOrderId);
        }
        reporter.setAnswer(input.request().requestId(), input.queuedUs());
    }

    private Reason checkMemberRules(
            SessionRules rules, RequestDecoder request, ReferenceBook book, boolean isWaitingSell) {
        if (market.blockedMemberIds.contains(rules.memberId())) {
            return Reason.KILL_SWITCH;
        }
        if (rules.maxOrderQuantity() != 0 && request.quantity() > rules.maxOrderQuantity()) {
            return Reason.QUANTITY_LIMIT;
        }
        int minPrice = request.price() == 0 || isWaitingSell ? book.trades.getCenterPrice() : 0;
        long notional = (long) request.quantity() * Math.max(minPrice, request.price());
        return rules.maxOrderNotional() != 0 && notional > rules.maxOrderNotional()
                ? Reason.NOTIONAL_LIMIT
                : Reason.NONE;
    }

    private Reason checkSymbolRules(ReferenceBook book, Side side, int price) {
        if (book.getStatus() == MarketStatus.CLOSED) {
            return market.isDelisted(book) ? Reason.UNKNOWN_SYMBOL : Reason.MARKET_CLOSED;
        }
        if (book.getStatus() == MarketStatus.HALTED) {
            return Reason.HALTED;
        }
        return price == 0 || book.getCollar(side).test(price) ? Reason.NONE : Reason.PRICE_COLLAR;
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
        if (getSide(request) == Side.NONE
                || (request.side() == Side.BUY && attributes.getShortSale() != ShortSale.NONE)) {
            return Reason.INVALID_SIDE;
        }
        boolean postOnly = OrderFlags.isPostOnly(request.flags());
        if (request.orderTypeRaw() > OrderType.MARKET.value() || (postOnly && request.orderType() != OrderType.LIMIT)) {
            return Reason.INVALID_ORDER_TYPE;
        }
        TimeInForce lastDefined = reporter.rules.version() >= 4 ? TimeInForce.ON_CLOSE : TimeInForce.FOK;
        if (request.timeInForceRaw() > lastDefined.value() || (postOnly && request.timeInForce() != TimeInForce.DAY)) {
            return Reason.INVALID_TIME_IN_FORCE;
        }
        Reason reason = validateQuantityAndPrice(request, request.orderType());
        reason = reason == Reason.NONE ? validateQuantityAttributes(request) : reason;
        boolean mayRest = request.orderType() == OrderType.LIMIT && request.timeInForce() == TimeInForce.DAY;

        return reason == Reason.NONE && mayRest && !hasCapacity(session) ? Reason.OPEN_ORDER_LIMIT : reason;
    }

    private Reason validateQuantityAttributes(RequestDecoder request) {
        int displayQuantity = attributes.getDisplayQuantity();
        if ((displayQuantity >= 1 && displayQuantity < 100) || attributes.getMinQuantity() > request.quantity()) {
            return Reason.INVALID_QUANTITY;
        }
        boolean isAllowed = attributes.getMinQuantity() < 1 || request.timeInForce() == TimeInForce.IOC;
        return isAllowed ? Reason.NONE : Reason.INVALID_TIME_IN_FORCE;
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
        reporter.sendReport(attributes);
    }

    private static Side getSide(RequestDecoder request) {
        return request.sideRaw() > Side.SELL.value() ? Side.NONE : request.side();
    }
}
