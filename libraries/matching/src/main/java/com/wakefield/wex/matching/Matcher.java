package com.wakefield.wex.matching;

import static com.wakefield.wex.matching.book.RecordPool.NULL;

import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.OrderQueue;
import com.wakefield.wex.matching.book.RecordPool;
import com.wakefield.wex.matching.hidden.OrderQueues;
import com.wakefield.wex.matching.prefetch.SweepPrefetcher;
import com.wakefield.wex.matching.sweep.SweepMeter;
import com.wakefield.wex.matching.sweep.SweepPreview;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;

/** Applies enters, replaces and cancels to a book. */
public final class Matcher {
    /** Below every key. */
    private static final int NO_TRADE_KEY = -1;

    private final MarketState state;
    private final RecordPool orders;
    private final ReportWriter reports;
    private final Protections protections;
    private final SweepPrefetcher sweepPrefetcher;
    private final SweepMeter meter;
    private final SweepPreview preview;
    private final BookEventPublisher bookEvents;
    private final TradeExecutor trades;
    private final OrderQueues queues;

    Matcher(MarketState state, ReportWriter reports, BookEventPublisher bookEvents, SweepMeter meter) {
        this.state = state;
        this.orders = state.orders;
        this.reports = reports;
        this.bookEvents = bookEvents;
        trades = new TradeExecutor(state, reports, bookEvents);
        queues = new OrderQueues(state, bookEvents);
        sweepPrefetcher = new SweepPrefetcher(state);
        this.meter = meter;
        preview = new SweepPreview(state, sweepPrefetcher, meter);
        protections = new Protections(state, preview, meter);
    }

    public TradeExecutor getTradeExecutor() {
        return trades;
    }

    void enterOrder(Session session, Request request) {
        long book = state.bookTable.getAddress(request.listingIndex);
        Reason reason = checkEnter(session, request);
        if (reason != Reason.NONE) {
            reports.reportRefused(session, request, ReportType.REJECTED, reason);
            return;
        }
        boolean isRestricted = state.restrictedBooks.get(request.listingIndex);
        if (isRestricted
                && !admitToRestrictedBook(session, request, request.side, request.mayRest(), request.isShortSale())) {
            return;
        }
        if (request.timeInForce > Request.FOK || (isRestricted && isCollecting(request))) {
            collectOrder(session, request, book);
            return;
        }
        long oppositeSide = Book.getOppositeSide(book, request.side);
        int limitKey =
                isRestricted ? protections.getLimitKey(request, oppositeSide) : request.getLimitKey(oppositeSide);
        request.hiddenSide = isRestricted ? getHiddenSide(request, request.side) : oppositeSide;
        boolean isCrossing = getBestKey(request, oppositeSide) <= limitKey;
        if ((isCrossing || protections.needsLevelScan(request, oppositeSide))
                && !prepareSweep(session, request, request.quantity, oppositeSide, request.flags, limitKey)) {
            return;
        }

        int handle = orders.allocate();
        long order = acceptOrder(session, request, book, handle);

        if (!request.mayRest()) {
            matchImmediateOrder(session, request, book, order, limitKey);
        } else if (isCrossing) {
            matchOrder(session, request, book, order, limitKey);
        }
        if (Order.getOpenQuantity(order) > 0) {
            state.registerOrder(session, request.bucket, handle, order);
            queues.addDayOrder(book, handle, order, request.price);
        } else {
            state.freeOrder(handle, order);
        }
    }

    private void collectOrder(Session session, Request request, long book) {
        Reason reason = protections.checkCollectedEnter(session, request);
        if (reason == Reason.NONE) {
            int handle = orders.allocate();
            long order = acceptOrder(session, request, book, handle);
            state.registerOrder(session, request.bucket, handle, order);
            queues.addOrder(handle, order, OrderQueue.select(request.timeInForce, request.price == 0), request.price);
        } else {
            reports.reportRefused(session, request, ReportType.REJECTED, reason);
        }
    }

    /** Initializes the record {@code handle}, reports the order as accepted, and returns its address. */
    private long acceptOrder(Session session, Request request, long book, int handle) {
        long order = orders.getAddress(handle);
        Order.initialize(order, session.id, request.orderId, request.listingIndex, request.side, request.flags);
        Order.setOrderId(order, request.orderId);
        Order.setExchangeOrderId(order, state.assignExchangeOrderId());
        Order.setOpenQuantity(order, request.quantity);
        Order.setFilledQuantity(order, 0);
        if (request.hasAttributes) {
            state.extensions.addExtension(order, request.getAttributes());
        }
        Book.recordEvent(book, reports.getTimestampNs());
        reports.reportAccepted(session, book, order, request.price);
        return order;
    }

    /** Answers the oldest cancel that has waited for the auction of {@code book}. */
    public void applyDeferredCancel(OrderBook book) {
        Request cancel = state.auctions.running.deferredCancels.removeOldest(book);
        if (cancel.action != Request.CANCEL) {
            cancelForOperator(book, cancel.session, cancel.firstOrderId);
            return;
        }
        cancel.bucket = state.orderIndex.getBucket(cancel.session, cancel.firstOrderId);
        reports.beginAnswer(cancel.requestId, cancel.queuedUs);
        cancelOrder(state.getSession(cancel.session), cancel);
    }

    /** Has no effect unless the order is open in {@code book}. */
    void cancelForOperator(OrderBook book, int session, long firstOrderId) {
        int handle = state.orderIndex.find(session, firstOrderId);
        if (handle != NULL && Order.getListingIndex(orders.getAddress(handle)) == book.getListingIndex()) {
            cancelRestingOrder(book.getAddress(), handle, Reason.OPERATOR_CANCEL);
        }
    }

    void cancelOrder(Session session, Request request) {
        long book = state.bookTable.getAddress(request.listingIndex);
        int handle = findTargetOrRefuse(session, request, RequestValidator.validateCancel(request));
        if (handle != NULL) {
            cancelDownTo(session, book, request.bucket, handle, request.quantity, Reason.NONE);
        }
    }

    /** Removes a resting order on behalf of {@code massCancel}, which covers it. */
    public void cancelCoveredOrder(int handle, MassCancel massCancel) {
        cancelRestingOrder(
                state.bookTable.getAddress(Order.getListingIndex(orders.getAddress(handle))),
                handle,
                massCancel.reason);
        massCancel.canceledCount++;
    }

    /** Cancels all shares of a resting order that no request names. {@code recordHandle} may be its slice's. */
    public void cancelRestingOrder(long book, int recordHandle, Reason reason) {
        int handle = Order.getOrderHandle(orders.getAddress(recordHandle), recordHandle);
        long order = orders.getAddress(handle);
        cancelDownTo(
                state.getSession(Order.getSession(order)), book, state.orderIndex.getBucket(order), handle, 0, reason);
    }

    /** Cancels the shares of a resting order that exceed {@code totalQuantity}, earlier fills included. */
    private void cancelDownTo(Session session, long book, long bucket, int handle, int totalQuantity, Reason reason) {
        long order = orders.getAddress(handle);
        int price = Order.getPrice(order);
        int canceledQuantity = Math.max(0, Order.getOpenQuantity(order) - getUnfilledQuantity(order, totalQuantity));
        queues.reduceOrder(book, order, canceledQuantity);
        Book.recordEvent(book, reports.getTimestampNs());
        reports.reportCanceled(session, book, order, canceledQuantity, price, reason);
        state.releaseIfClosed(session, bucket, handle, order);
    }

    void replaceOrder(Session session, Request request) {
        long book = state.bookTable.getAddress(request.listingIndex);
        int handle = findTargetOrRefuse(session, request, RequestValidator.validateReplace(request));
        if (handle == NULL) {
            return;
        }
        long order = orders.getAddress(handle);
        if (removeIfCovered(request, handle)) {
            reports.reportRefused(session, request, ReportType.NOT_OPEN, Reason.NONE);
            return;
        }
        Reason reason = protections.checkSession(session, request, order);
        if (reason != Reason.NONE) {
            reports.reportRefused(session, request, ReportType.REJECTED, reason);
            return;
        }
        boolean isRestricted = state.restrictedBooks.get(request.listingIndex);
        boolean isDayLimit = Order.isDisplayed(order) || Order.getQueue(order).isDayLimit();
        if (isRestricted
                && !admitToRestrictedBook(
                        session, request, Order.getSide(order), isDayLimit, OrderExtensions.isShortSale(order))) {
            return;
        }
        long oppositeSide = Book.getOppositeSide(book, Order.getSide(order));
        int limitKey = BookSide.toKey(oppositeSide, request.price);
        int openQuantity = getUnfilledQuantity(order, request.quantity);
        int sweepQuantity = state.rules.checksWholeSweep() ? openQuantity : request.quantity;
        request.hiddenSide = isRestricted ? getHiddenSide(request, Order.getSide(order)) : oppositeSide;
        boolean isCrossing =
                getBestKey(request, oppositeSide) <= limitKey && isDayLimit && !(isRestricted && isCollecting(request));
        if (isCrossing
                && sweepQuantity > 0
                && !prepareSweep(session, request, sweepQuantity, oppositeSide, Order.getFlags(order), limitKey)) {
            return;
        }
        int price = request.price;
        int canceledQuantity = Order.getOpenQuantity(order) - openQuantity;
        long previousOrderId = Order.getOrderId(order);
        Order.setOrderId(order, request.orderId);
        session.latestIds.addOrder(request.orderId, handle);
        session.latestIds.compactIfDue(session.openOrderCount);
        Book.recordEvent(book, reports.getTimestampNs());
        if (openQuantity == 0 || (price == Order.getPrice(order) && canceledQuantity >= 0)) {
            queues.reduceOrder(book, order, canceledQuantity);
            reports.reportReplaced(session, book, order, request.quantity, price, previousOrderId);
        } else {
            // The covered orders that made it cross may have been removed since.
            boolean trades = isCrossing && getBestKey(request, oppositeSide) <= limitKey;
            if (trades || !Order.isDisplayed(order)) {
                reenterOrder(session, request, handle, previousOrderId, trades ? limitKey : NO_TRADE_KEY);
            } else {
                moveDisplayedOrder(session, request, book, handle, previousOrderId);
            }
        }
        state.releaseIfClosed(session, request.bucket, handle, order);
    }

    private Reason checkEnter(Session session, Request request) {
        Reason reason = RequestValidator.validateEnter(request, state.rules);
        if (reason != Reason.NONE) {
            return reason;
        }
        if (state.isAtOpenOrderLimit(session) && request.mayRest()) {
            return Reason.OPEN_ORDER_LIMIT;
        }
        return protections.checkSession(session, request, ReportWriter.NO_ORDER);
    }

    /** Returns false if it has refused the enter or replace. */
    private boolean admitToRestrictedBook(
            Session session, Request request, short side, boolean mayRest, boolean isShortSale) {
        Reason reason = protections.checkSymbol(request, side, mayRest, isShortSale);
        boolean isBusy = state.bandedBooks.findOrderThroughBand(state.books.get(request.listingIndex)) != NULL;
        if (reason == Reason.NONE && !isBusy) {
            return true;
        }
        reports.reportRefused(session, request, reason == Reason.NONE ? ReportType.BUSY : ReportType.REJECTED, reason);
        return false;
    }

    /**
     * Makes the checks of an enter or replace that crosses the book, and removes the covered orders that it would
     * reach, so that matching meets none. Returns false if it has refused the request instead.
     */
    private boolean prepareSweep(
            Session session, Request request, int openQuantity, long oppositeSide, int flags, int limitKey) {
        if (meter.isOverLimit(session.sweepLimiter)) {
            reports.reportRefused(session, request, ReportType.BUSY, Reason.NONE);
            return false;
        }
        boolean needsPreview = meter.isPartitionOverLimit(session)
                || state.hasCoveredOrders()
                || protections.needsPreview(session, flags);
        return !needsPreview || previewSweep(session, request, openQuantity, oppositeSide, flags, limitKey);
    }

    private boolean previewSweep(
            Session session, Request request, int openQuantity, long oppositeSide, int flags, int limitKey) {
        int quantity = OrderFlags.isPostOnly(flags) ? 1 : openQuantity;
        boolean isPartitionOverLimit = meter.isPartitionOverLimit(session);
        int maxCount = isPartitionOverLimit ? meter.getFreeCount() : state.rules.maxSweepOrders();
        preview.simulateSweep(session, request, flags, quantity, oppositeSide, limitKey, maxCount);
        boolean exceedsFreeCount = isPartitionOverLimit
                && (preview.exceedsMaxCount || protections.exceedsLevelCount(request, oppositeSide, maxCount));
        if (preview.coveredHandles.size() > maxCount || exceedsFreeCount) {
            reports.reportRefused(session, request, ReportType.BUSY, Reason.NONE);
            return false;
        }
        Reason reason = protections.checkPreview(session, request, flags);
        if (reason != Reason.NONE) {
            reports.reportRefused(session, request, ReportType.REJECTED, reason);
            return false;
        }
        for (int index = 0; index < preview.coveredHandles.size(); index++) {
            removeIfCovered(request, preview.coveredHandles.getInt(index));
        }
        return true;
    }

    /** Returns whether a mass cancel covered the resting order. Its report precedes the answer to {@code request}. */
    private boolean removeIfCovered(Request request, int handle) {
        MassCancel massCancel = state.findCoveringMassCancel(orders.getAddress(handle));
        if (massCancel != null) {
            reports.beginAnswer(0, 0);
            cancelCoveredOrder(handle, massCancel);
            reports.beginAnswer(request.requestId, request.queuedUs);
        }
        return massCancel != null;
    }

    /** Trades an order that may not rest, and cancels its remainder. */
    private void matchImmediateOrder(Session session, Request request, long book, long order, int limitKey) {
        long oppositeSide = Book.getOppositeSide(book, request.side);
        Reason reason = request.getRequiredQuantity() > 0
                ? protections.checkRequiredQuantity(session, request, oppositeSide, limitKey)
                : Reason.NONE;
        if (reason == Reason.NONE) {
            int ownKey = request.getLimitKey(oppositeSide);
            // The trades move the collar.
            Reason limitReason =
                    limitKey < ownKey ? protections.getLimitReason(request, oppositeSide, limitKey) : Reason.NONE;
            matchOrder(session, request, book, order, limitKey);
            reason = protections.isStoppedAt(request, oppositeSide, limitKey) ? limitReason : Reason.UNFILLED_REMAINDER;
        }
        if (Order.getOpenQuantity(order) > 0) {
            cancelIncomingOrder(session, book, order, request.price, reason);
        }
    }

    private void cancelIncomingOrder(Session session, long book, long order, int price, Reason reason) {
        int remainder = Order.getOpenQuantity(order);
        Order.setOpenQuantity(order, 0);
        Book.recordEvent(book, reports.getTimestampNs());
        reports.reportCanceled(session, book, order, remainder, price, reason);
    }

    /** Queues a replaced order that has lost its priority and does not trade. The feed shows that as one change. */
    private void moveDisplayedOrder(Session session, Request request, long book, int handle, long previousOrderId) {
        long order = orders.getAddress(handle);
        long side = Book.getSide(book, Order.getSide(order));
        long previousExchangeOrderId = Order.getExchangeOrderId(order);
        state.levels.reduceOrder(side, order, Order.getOpenQuantity(order));
        renewOrder(session, request, book, order, previousOrderId);
        state.levels.addOrder(side, handle, order, request.price);
        bookEvents.publishReplacement(order, previousExchangeOrderId);
    }

    /** Removes a replaced order that has lost its priority, and trades and queues it like a new limit order. */
    private void reenterOrder(Session session, Request request, int handle, long previousOrderId, int limitKey) {
        long book = state.bookTable.getAddress(request.listingIndex);
        long order = orders.getAddress(handle);
        queues.reduceOrder(book, order, Order.getOpenQuantity(order));
        renewOrder(session, request, book, order, previousOrderId);
        matchOrder(session, request, book, order, limitKey);
        if (Order.getOpenQuantity(order) > 0) {
            queues.addOrder(handle, order, Order.getQueue(order).getLimitQueue(), request.price);
        }
    }

    private void renewOrder(Session session, Request request, long book, long order, long previousOrderId) {
        Order.setOpenQuantity(order, getUnfilledQuantity(order, request.quantity));
        Order.setExchangeOrderId(order, state.assignExchangeOrderId());
        reports.reportReplaced(session, book, order, request.quantity, request.price, previousOrderId);
    }

    /** Returns the handle of the order that {@code request} names, or answers the request and returns {@code NULL}. */
    private int findTargetOrRefuse(Session session, Request request, Reason rejectReason) {
        if (rejectReason != Reason.NONE) {
            reports.reportRefused(session, request, ReportType.REJECTED, rejectReason);
            return NULL;
        }
        int handle = state.orderIndex.findInBucket(request.bucket, session.id, request.firstOrderId);
        return isInBook(handle, request) ? handle : findTargetByLatestIdOrRefuse(session, request);
    }

    /** A replace must use the first ID, because a client relates it to its earlier partial cancels by that ID. */
    private int findTargetByLatestIdOrRefuse(Session session, Request request) {
        int handle = state.rules.findsLatestOrderIds() ? session.latestIds.findOrder(request.firstOrderId) : NULL;
        if (!isInBook(handle, request)) {
            reports.reportRefused(session, request, ReportType.NOT_OPEN, Reason.NONE);
            return NULL;
        }
        if (request.action == Request.REPLACE) {
            reports.reportRefused(session, request, ReportType.REJECTED, Reason.INVALID_ORDER_ID);
            return NULL;
        }
        request.bucket = state.orderIndex.getBucket(orders.getAddress(handle));
        return handle;
    }

    private boolean isInBook(int handle, Request request) {
        return handle != NULL && Order.getListingIndex(orders.getAddress(handle)) == request.listingIndex;
    }

    private void matchOrder(Session session, Request request, long book, long incoming, int limitKey) {
        int price = request.price;
        long oppositeSide = Book.getOppositeSide(book, Order.getSide(incoming));
        int visitedCount = 0;
        long initialIdCount = state.exchangeOrderCount;
        while (getBestKey(request, oppositeSide) <= limitKey && Order.getOpenQuantity(incoming) > 0) {
            if (visitedCount == state.rules.maxSweepOrders()) {
                cancelIncomingOrder(session, book, incoming, price, Reason.SWEEP_LIMIT);
                break;
            }
            long side = BookSide.getBestKey(request.hiddenSide) < BookSide.getBestKey(oppositeSide)
                    ? request.hiddenSide
                    : oppositeSide;
            long level = state.levels.getBestLevel(side);
            int restingHandle = OrderList.getFirst(level);
            sweepPrefetcher.prefetchOrders(side, restingHandle, visitedCount++, Order.getOpenQuantity(incoming));
            long resting = orders.getAddress(restingHandle);
            int selfTradeFlags = session.resolveSelfTradeFlags(Order.getFlags(incoming));
            if (selfTradeFlags == OrderFlags.NONE || state.getMemberId(resting) != session.memberId) {
                trades.executeTrade(session, book, incoming, side, level);
                continue;
            }
            if ((selfTradeFlags & OrderFlags.CANCEL_OLDEST) != 0) {
                cancelRestingOrder(book, restingHandle, Reason.SELF_TRADE);
            }
            if ((selfTradeFlags & OrderFlags.CANCEL_NEWEST) != 0) {
                cancelIncomingOrder(session, book, incoming, price, Reason.SELF_TRADE);
            }
        }
        meter.recordPass(visitedCount);
        // Within a sweep, only a renewed slice takes an exchange order ID.
        meter.recordRenewals((int) (state.exchangeOrderCount - initialIdCount));
    }

    /** Such a book is also restricted. */
    private boolean isCollecting(Request request) {
        return state.auctions.collectingBooks.get(request.listingIndex);
    }

    private long getHiddenSide(Request request, int ownSide) {
        return state.books.get(request.listingIndex).getHiddenSide(~ownSide);
    }

    /** Returns the best key that {@code request} can trade with, displayed or hidden. */
    private static int getBestKey(Request request, long oppositeSide) {
        return Math.min(BookSide.getBestKey(oppositeSide), BookSide.getBestKey(request.hiddenSide));
    }

    private static int getUnfilledQuantity(long order, int totalQuantity) {
        return Math.max(0, totalQuantity - Order.getFilledQuantity(order));
    }
}
