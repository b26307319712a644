package com.wakefield.wex.client;

import com.wakefield.wex.client.listing.RestingOrder;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A member's session or drop copy. It logs in, reconnects, resumes and resends unanswered requests by itself, and
 * delivers each report once, in the order of its partition. Use it only on the thread of its {@link EventLoop}.
 *
 * <p>A resent enter or replace never trades. It gets the outcome of its first copy, or {@code BUSY}, {@code DUPLICATE}
 * or {@code UNAVAILABLE}.
 *
 * <p>Each sending method returns at once with the request ID that the answer will carry. Requests made while the
 * session is not logged in are sent after the next login, except an enter or replace that has been canceled by then or
 * is older than {@link SessionOptions#maxOrderAgeMs}: it gets {@code UNAVAILABLE}. Order IDs must increase throughout
 * the trading day. Encode symbols with {@link Symbols#encode}; prices are in units of $0.0001.
 */
public final class TradingSession implements AutoCloseable {
    /** Sending throws {@link IllegalStateException} while this many requests are unanswered. */
    public static final int MAX_UNANSWERED_COUNT = 4_000_000;

    /** How the cause of {@link SessionListener#onTerminate} ends after {@link LoginFlags#REJECT_IF_IN_USE} applied. */
    public static final String SESSION_IN_USE_CAUSE = "another client is logged in";

    private final EventLoop loop;
    private final DeadlineClock deadlineClock;
    private final RetryQueue retryQueue;
    private final SessionConnection connection;
    private final UnsafeBuffer requestBuffer = new UnsafeBuffer(new byte[RequestEncoder.ENCODED_LENGTH]);
    private final RequestEncoder requestEncoder = new RequestEncoder().wrap(requestBuffer, 0);
    private final RequestDecoder requestDecoder = new RequestDecoder().wrap(requestBuffer, 0);

    public TradingSession(EventLoop loop, SessionOptions options, SessionListener listener) {
        this.loop = loop;
        deadlineClock = new DeadlineClock(loop);
        // Starting from the time keeps request IDs distinct from those in the replayed reports of an earlier process.
        retryQueue = new RetryQueue(loop.getClock().getWallClockNs(), options.highestSentOrderId(), deadlineClock);
        connection = new SessionConnection(loop, options, listener, retryQueue, deadlineClock);
    }

    /**
     * Lowers the exchange's {@code transit_allowance_ms} for later orders. A higher value has no effect.
     *
     * @throws IllegalArgumentException if {@code allowanceMs} is negative
     */
    public void setTransitAllowanceMs(int allowanceMs) {
        if (allowanceMs < 0) {
            throw new IllegalArgumentException("allowanceMs " + allowanceMs + " is negative");
        }
        deadlineClock.setTransitAllowanceMs(allowanceMs);
    }

    /**
     * Returns how long after it is sent an enter or replace can still take effect: the lowest recent round trip, 5 ms,
     * and the transit allowance. Requires {@link #isLoggedIn}.
     */
    public long getMaxOrderDelayNs() {
        return deadlineClock.getMaxOrderDelayNs();
    }

    /**
     * Saves the socket of the standby connection, for a process with thousands of sessions. A failover then takes a
     * handshake longer. Call this before the first login.
     */
    public void disableStandbyConnection() {
        connection.disableStandby();
    }

    /** Enters a limit order. */
    public long enter(long orderId, long symbol, Side side, int quantity, int price, TimeInForce timeInForce) {
        return enter(orderId, symbol, side, quantity, price, timeInForce, OrderFlags.NONE);
    }

    /** Enters a limit order with {@link OrderFlags}. */
    public long enter(
            long orderId, long symbol, Side side, int quantity, int price, TimeInForce timeInForce, int flags) {
        return enter(orderId, symbol, side, quantity, price, timeInForce, flags, Attributes.NONE);
    }

    /** Enters a limit order with {@link OrderFlags} and {@link Attributes}, which each of its reports repeats. */
    public long enter(
            long orderId,
            long symbol,
            Side side,
            int quantity,
            int price,
            TimeInForce timeInForce,
            int flags,
            Attributes attributes) {
        startRequest(Action.ENTER, orderId, symbol, quantity)
                .side(side)
                .price(price)
                .timeInForce(timeInForce)
                .flags((short) flags);
        return send(requestDecoder, attributes);
    }

    /** Enters a market order. What cannot trade at once is canceled. */
    public long enterMarket(long orderId, long symbol, Side side, int quantity, TimeInForce timeInForce) {
        return enterMarket(orderId, symbol, side, quantity, timeInForce, OrderFlags.NONE);
    }

    /** Enters a market order with {@link OrderFlags}. */
    public long enterMarket(long orderId, long symbol, Side side, int quantity, TimeInForce timeInForce, int flags) {
        return enterMarket(orderId, symbol, side, quantity, timeInForce, flags, Attributes.NONE);
    }

    /** Enters a market order with {@link OrderFlags} and {@link Attributes}. */
    public long enterMarket(
            long orderId,
            long symbol,
            Side side,
            int quantity,
            TimeInForce timeInForce,
            int flags,
            Attributes attributes) {
        startRequest(Action.ENTER, orderId, symbol, quantity)
                .side(side)
                .orderType(OrderType.MARKET)
                .timeInForce(timeInForce)
                .flags((short) flags);
        return send(requestDecoder, attributes);
    }

    /** Gives the order entered as {@code firstOrderId} a new ID, a price, and a total that includes its fills. */
    public long replace(long orderId, long firstOrderId, long symbol, int totalQuantity, int price) {
        startRequest(Action.REPLACE, orderId, symbol, totalQuantity)
                .firstOrderId(firstOrderId)
                .price(price);
        return send(requestDecoder);
    }

    /**
     * Cancels the order entered as {@code firstOrderId}. Its latest ID works too, unless a later replace changes that.
     */
    public long cancel(long firstOrderId, long symbol) {
        return reduce(firstOrderId, symbol, 0);
    }

    /** Lowers the total of the order entered as {@code firstOrderId}, fills included. It keeps its priority. */
    public long reduce(long firstOrderId, long symbol, int totalQuantity) {
        startRequest(Action.CANCEL, 0, symbol, totalQuantity).firstOrderId(firstOrderId);
        return send(requestDecoder);
    }

    /**
     * Cancels all of the session's earlier orders in {@code symbol}, also in a partition that has not told its mark
     * yet. It uses the order ID after {@link #getHighestOrderId}. For {@link Symbols#ALL}, each partition answers.
     */
    public long massCancel(long symbol) {
        return sendNewMassCancel(symbol, OrderFlags.NONE);
    }

    /**
     * Like {@link #massCancel(long)}, but also cancels the open orders of the member's other sessions, native and FIX.
     */
    public long massCancelAllSessions(long symbol) {
        return sendNewMassCancel(symbol, OrderFlags.ALL_SESSIONS);
    }

    /**
     * Like {@link #massCancel(long)}, with the caller's ID. One that is not above {@link #getHighestOrderId} makes this
     * a retry, which has no effect in a partition whose mark has reached it.
     */
    public long massCancel(long orderId, long symbol) {
        startRequest(Action.MASS_CANCEL, orderId, symbol, 0);
        return send(requestDecoder);
    }

    /** Sends a copy of {@code request}, with its request ID set to {@link #getNextRequestId()}. */
    public long send(RequestDecoder request) {
        return send(request, Attributes.NONE);
    }

    /**
     * Like {@link #send(RequestDecoder)}, with {@code attributes}.
     *
     * @throws IllegalArgumentException if {@code request} is no enter, or a member may not set one of them
     */
    public long send(RequestDecoder request, Attributes attributes) {
        if (!attributes.isEmpty() && (request.action() != Action.ENTER || !attributes.isValidForOrder())) {
            throw new IllegalArgumentException(
                    "action " + request.action() + " cannot have the attributes" + attributes);
        }
        return sendRequest(Requests.checkFormat(request), attributes, request.orderId() > getHighestOrderId());
    }

    /**
     * Passes the trading session's open orders to {@code callback}, as of the last report delivered before that call.
     * It needs no replay, and waits until every partition is up. An earlier call that has not finished shares the
     * result.
     *
     * @throws IllegalStateException if this is a drop copy. An earlier call ends a drop copy when it has caught up
     */
    public void requestOpenOrders(Consumer<List<RestingOrder>> callback) {
        loop.requireLoopThread();
        connection.requestOpenOrders(callback);
    }

    /** Returns whether a callback of {@link #requestOpenOrders} is outstanding. */
    public boolean isListingOpenOrders() {
        return connection.isListingOpenOrders();
    }

    public long getNextRequestId() {
        return retryQueue.getNextRequestId();
    }

    /** Returns the highest order ID used by this object, given in its options or reported by a partition at login. */
    public long getHighestOrderId() {
        return Math.max(retryQueue.getHighestOrderId(), connection.getHighestMark());
    }

    /** Returns the ID for a new enter, replace or mass cancel. It is reliable once {@link #isCaughtUp} has held. */
    public long getNextOrderId() {
        return Math.addExact(getHighestOrderId(), 1);
    }

    /** Returns YYYYMMDD, or {@link SessionOptions#CURRENT_DAY} until a gateway has named that day. */
    public int getTradingDay() {
        return connection.getTradingDay();
    }

    public int getUnansweredCount() {
        return retryQueue.size();
    }

    public boolean isLoggedIn() {
        return connection.isLoggedIn();
    }

    /**
     * Returns, in ascending order, the partitions that have yet to confirm the latest accepted login. In those, older
     * connections are not fenced, and an earlier login's cancel on disconnect applies. Each confirmation calls
     * {@link SessionListener#onStreamOpened}.
     */
    public List<Integer> getUnconfirmedPartitions() {
        return connection.getUnconfirmedPartitions();
    }

    /** Returns whether {@link SessionListener#onCaughtUp} has been called for the current login. */
    public boolean isCaughtUp() {
        return connection.isCaughtUp();
    }

    /** Returns the last delivered report of each stream, from which a later process can resume. */
    public List<StreamPosition> getStreamPositions() {
        return connection.getStreamPositions();
    }

    /** Logs out. Unanswered requests may or may not take effect. Only cancel on disconnect removes the open orders. */
    @Override
    public void close() {
        connection.close();
    }

    private long sendNewMassCancel(long symbol, int flags) {
        startRequest(Action.MASS_CANCEL, Math.min(getHighestOrderId(), Long.MAX_VALUE - 1) + 1, symbol, 0)
                .flags((short) flags);
        return sendRequest(requestDecoder, Attributes.NONE, true);
    }

    private long sendRequest(RequestDecoder request, Attributes attributes, boolean isNew) {
        loop.requireLoopThread();
        if (connection.isClosed()) {
            throw new IllegalStateException("the session is closed");
        }
        if (retryQueue.size() >= MAX_UNANSWERED_COUNT) {
            throw new IllegalStateException(MAX_UNANSWERED_COUNT + " requests are already unanswered");
        }
        // The loop's time is old if the application has not run it lately, or is in a slow callback.
        StoredRequest stored = retryQueue.add(request, attributes, isNew, loop.refreshTime());
        connection.send(stored);
        return stored.getRequest().requestId();
    }

    private RequestEncoder startRequest(Action action, long orderId, long symbol, int quantity) {
        loop.requireLoopThread();
        return requestEncoder
                .action(action)
                .orderId(orderId)
                .firstOrderId(0)
                .symbol(symbol)
                .quantity(quantity)
                .price(0)
                .side(Side.NONE)
                .orderType(OrderType.LIMIT)
                .timeInForce(TimeInForce.DAY)
                .flags((short) OrderFlags.NONE);
    }
}
