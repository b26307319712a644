package com.wakefield.wex.checker.reference;

import com.wakefield.wex.checker.history.BookDigest;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/** One symbol's book, written for clarity. Its actions take requests that have passed validation. */
public final class ReferenceBook {
    private final long symbol;
    private final Reporter reporter;
    private final NavigableMap<Integer, ReferenceLevel> bids = new TreeMap<>(Comparator.reverseOrder());
    private final NavigableMap<Integer, ReferenceLevel> offers = new TreeMap<>();
    private final Int2ObjectHashMap<NavigableMap<Long, ReferenceOrder>> ordersBySession = new Int2ObjectHashMap<>();
    private long symbolSequence;
    private int lastTradePrice;
    private int lastTradeQuantity;
    private long volume;
    private long tradeCount;

    /** Creates a book outside any partition. The report fields that a partition assigns are then meaningless. */
    public ReferenceBook(long symbol, ReportListener listener) {
        this(symbol, new Reporter(listener));
    }

    ReferenceBook(long symbol, Reporter reporter) {
        this.symbol = symbol;
        this.reporter = reporter;
    }

    public long getSymbol() {
        return symbol;
    }

    public long getSymbolSequence() {
        return symbolSequence;
    }

    public int getLastTradePrice() {
        return lastTradePrice;
    }

    public int getLastTradeQuantity() {
        return lastTradeQuantity;
    }

    public long getVolume() {
        return volume;
    }

    public long getTradeCount() {
        return tradeCount;
    }

    /** Returns a live view of the levels of {@code side}, best price first. */
    public Collection<ReferenceLevel> getLevels(Side side) {
        return Collections.unmodifiableCollection(getLevelsByPrice(side).values());
    }

    /** Returns the {@link BookDigest} of the totals and the best {@code depth} levels of each side. */
    public long computeDigest(int depth) {
        return BookDigest.hashTotals(lastTradePrice, lastTradeQuantity, volume, tradeCount)
                + hashLevels(Side.BUY, depth)
                + hashLevels(Side.SELL, depth);
    }

    public boolean isOpen(int session, long firstOrderId) {
        return getOrders(session).containsKey(firstOrderId);
    }

    /** Enters an order. {@code price} is 0 for a market order. */
    public void enterOrder(int session, long orderId, Side side, int quantity, int price, TimeInForce timeInForce) {
        ReferenceOrder order = new ReferenceOrder(session, orderId, side, price, quantity);
        order.exchangeOrderId = reporter.assignExchangeOrderId();
        symbolSequence++;
        beginEvent(ReportType.ACCEPTED, order, quantity);
        reporter.sendReport();

        if (timeInForce != TimeInForce.FOK || canFillCompletely(order)) {
            matchOrder(order);
        }
        if (order.openQuantity == 0) {
            return;
        }
        if (timeInForce == TimeInForce.DAY && price != 0) {
            addRestingOrder(order);
        } else {
            int remainder = order.openQuantity;
            order.openQuantity = 0;
            reportCanceled(order, remainder, Reason.UNFILLED_REMAINDER);
        }
    }

    /** Reduces an open order to {@code totalQuantity}, earlier fills included. */
    public void cancelOrder(int session, long firstOrderId, int totalQuantity, Reason reason) {
        ReferenceOrder order = Objects.requireNonNull(getOrders(session).get(firstOrderId));
        int openQuantity = Math.min(order.openQuantity, Math.max(0, totalQuantity - order.filledQuantity));
        int removedQuantity = order.openQuantity - openQuantity;
        reduceRestingOrder(order, removedQuantity);
        reportCanceled(order, removedQuantity, reason);
    }

    /** Gives an open order a new ID, price and total quantity. */
    public void replaceOrder(int session, long firstOrderId, long orderId, int totalQuantity, int price) {
        ReferenceOrder order = Objects.requireNonNull(getOrders(session).get(firstOrderId));
        int openQuantity = Math.max(0, totalQuantity - order.filledQuantity);
        boolean losesPriority = openQuantity > 0 && (price != order.price || openQuantity > order.openQuantity);
        reduceRestingOrder(order, losesPriority ? order.openQuantity : order.openQuantity - openQuantity);

        long previousOrderId = order.orderId;
        order.orderId = orderId;
        order.price = price;
        order.openQuantity = openQuantity;
        if (losesPriority) {
            order.exchangeOrderId = reporter.assignExchangeOrderId();
        }
        symbolSequence++;
        beginEvent(ReportType.REPLACED, order, totalQuantity).previousOrderId(previousOrderId);
        reporter.sendReport();

        if (losesPriority) {
            matchOrder(order);
            if (order.openQuantity > 0) {
                addRestingOrder(order);
            }
        }
    }

    /** Returns the lowest first ID among the open orders of {@code session}, or {@link Long#MAX_VALUE}. */
    long getLowestFirstOrderId(int session) {
        NavigableMap<Long, ReferenceOrder> orders = ordersBySession.get(session);
        return orders == null || orders.isEmpty() ? Long.MAX_VALUE : orders.firstKey();
    }

    private boolean canFillCompletely(ReferenceOrder incoming) {
        long availableQuantity = 0;
        for (ReferenceLevel level : getOppositeLevels(incoming).values()) {
            if (availableQuantity >= incoming.openQuantity || !incoming.acceptsPrice(level.getPrice())) {
                break;
            }
            availableQuantity += level.quantity;
        }
        return availableQuantity >= incoming.openQuantity;
    }

    private void matchOrder(ReferenceOrder incoming) {
        NavigableMap<Integer, ReferenceLevel> levels = getOppositeLevels(incoming);
        while (incoming.openQuantity > 0 && !levels.isEmpty() && incoming.acceptsPrice(levels.firstKey())) {
            executeTrade(levels.firstEntry().getValue().getFirstOrder(), incoming);
        }
    }

    private void executeTrade(ReferenceOrder resting, ReferenceOrder incoming) {
        int quantity = Math.min(resting.openQuantity, incoming.openQuantity);
        reduceRestingOrder(resting, quantity);
        resting.filledQuantity += quantity;
        incoming.openQuantity -= quantity;
        incoming.filledQuantity += quantity;
        lastTradePrice = resting.price;
        lastTradeQuantity = quantity;
        volume += quantity;
        tradeCount++;

        symbolSequence++;
        long matchId = reporter.assignMatchId();
        beginEvent(ReportType.FILLED, resting, quantity).matchId(matchId).liquidity(Liquidity.ADDED);
        reporter.sendReport();
        beginEvent(ReportType.FILLED, incoming, quantity)
                .price(resting.price)
                .matchId(matchId)
                .liquidity(Liquidity.REMOVED);
        reporter.sendReport();
    }

    private void addRestingOrder(ReferenceOrder order) {
        ReferenceLevel level = getLevelsByPrice(order.side).computeIfAbsent(order.price, ReferenceLevel::new);
        level.appendOrder(order);
        level.quantity += order.openQuantity;
        getOrders(order.session).put(order.firstOrderId, order);
        reporter.getSession(order.session).openOrderCount++;
    }

    /** Takes {@code quantity} shares from a resting order, and removes the order if none remain. */
    private void reduceRestingOrder(ReferenceOrder order, int quantity) {
        ReferenceLevel level = Objects.requireNonNull(order.level);
        level.quantity -= quantity;
        order.openQuantity -= quantity;
        if (order.openQuantity == 0) {
            level.removeOrder(order);
            getOrders(order.session).remove(order.firstOrderId);
            reporter.getSession(order.session).openOrderCount--;
        }
        if (level.getOrderCount() == 0) {
            getLevelsByPrice(order.side).remove(order.price);
        }
    }

    private void reportCanceled(ReferenceOrder order, int removedQuantity, Reason reason) {
        symbolSequence++;
        beginEvent(ReportType.CANCELED, order, removedQuantity).reason(reason);
        reporter.sendReport();
    }

    private ReportEncoder beginEvent(ReportType type, ReferenceOrder order, int quantity) {
        return reporter.beginReport(type, order.session, symbol)
                .symbolSequence(symbolSequence)
                .side(order.side)
                .orderId(order.orderId)
                .firstOrderId(order.firstOrderId)
                .exchangeOrderId(order.exchangeOrderId)
                .quantity(quantity)
                .price(order.price)
                .leavesQuantity(order.openQuantity);
    }

    private long hashLevels(Side side, int depth) {
        long hash = 0;
        Iterator<ReferenceLevel> levels = getLevelsByPrice(side).values().iterator();
        for (int levelIndex = 0; levelIndex < depth && levels.hasNext(); levelIndex++) {
            ReferenceLevel level = levels.next();
            hash += BookDigest.hashLevel(side, levelIndex, level.getPrice(), level.quantity, level.getOrderCount());
        }
        return hash;
    }

    private NavigableMap<Long, ReferenceOrder> getOrders(int session) {
        return ordersBySession.computeIfAbsent(session, unused -> new TreeMap<>());
    }

    private NavigableMap<Integer, ReferenceLevel> getLevelsByPrice(Side side) {
        return side == Side.BUY ? bids : offers;
    }

    private NavigableMap<Integer, ReferenceLevel> getOppositeLevels(ReferenceOrder order) {
        return order.side == Side.BUY ? offers : bids;
    }
}
