package com.wakefield.wex.benchmarks.matcher;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Generates an endless flow that holds a {@link Scenario}'s number of resting orders: 8% replaces, 3% marketable IOC
 * orders, and about 46% enters and 43% cancels. Sessions and symbols are uneven, and prices are denser near the spread.
 *
 * <p>A cancel or replace picks uniformly from all open orders, which is the worst case for caches. Each order keeps its
 * quantity, because exchange-core's move cannot change it. A request's {@code requestId} is its order's number across
 * all sessions, which is that book's order ID.
 */
final class CommandGenerator {
    static final int SESSION_COUNT = 600;

    private static final int MIDDLE_PRICE = 500 * Prices.UNITS_PER_DOLLAR;
    private static final int REPLACE_PERCENT = 8;
    private static final int MARKETABLE_PERCENT = 3;

    /** Gives the hottest of 2,000 symbols about 5% of the flow. */
    private static final double SYMBOL_RANK_OFFSET = 2.3;

    private final Scenario scenario;
    private final SplittableRandom random;
    private final MatchingEngine engine;
    private final InputSource source;
    private final long[] lastOrderIds = new long[SESSION_COUNT + 1];
    private final List<EnteredOrder> orders = new ArrayList<>();

    /** The first {@code orderCount} of {@link #orders} may be open. The rest await reuse. */
    private int orderCount;

    private long lastOrderNumber;

    /** {@code consumer} must apply the commands to {@code engine}, at once or in small batches. */
    CommandGenerator(Scenario scenario, long seed, MatchingEngine engine, InputHandler consumer) {
        this.scenario = scenario;
        this.engine = engine;
        source = new InputSource(consumer);
        random = new SplittableRandom(seed);
    }

    /** Passes one command to the consumer. No order is canceled until the books are nearly full. */
    void generateCommand() {
        int percent = random.nextInt(100);
        if (percent < MARKETABLE_PERCENT) {
            enterOrder(TimeInForce.IOC);
        } else if (percent < MARKETABLE_PERCENT + REPLACE_PERCENT && orderCount > 0) {
            replaceOrder();
        } else if (engine.getRestingOrderCount() < scenario.restingOrderCount + random.nextInt(-100, 100)) {
            enterOrder(TimeInForce.DAY);
            orderCount++;
        } else {
            cancelOrder();
        }
    }

    private void enterOrder(TimeInForce timeInForce) {
        if (orderCount == orders.size()) {
            orders.add(new EnteredOrder());
        }
        EnteredOrder order = orders.get(orderCount);
        order.session = drawZipfRank(SESSION_COUNT, 0.56);
        order.symbol = drawZipfRank(scenario.symbolCount, SYMBOL_RANK_OFFSET);
        order.number = ++lastOrderNumber;
        order.firstOrderId = drawOrderId(order.session);
        order.isBuy = random.nextBoolean();
        order.quantity = 100 * random.nextInt(1, 6);
        order.price = toPrice(order.isBuy, timeInForce == TimeInForce.IOC ? -scenario.ticksPerSide : drawTicks());
        beginRequest(Action.ENTER, order)
                .orderId(order.firstOrderId)
                .side(order.isBuy ? Side.BUY : Side.SELL)
                .quantity(order.quantity)
                .price(order.price)
                .timeInForce(timeInForce);
        source.sendRequest();
    }

    private void replaceOrder() {
        EnteredOrder order = orders.get(random.nextInt(orderCount));
        int previousPrice = order.price;
        while (order.price == previousPrice) {
            order.price = toPrice(order.isBuy, drawTicks());
        }
        beginRequest(Action.REPLACE, order)
                .firstOrderId(order.firstOrderId)
                .orderId(drawOrderId(order.session))
                .quantity(order.quantity)
                .price(order.price);
        source.sendRequest();
    }

    private void cancelOrder() {
        Collections.swap(orders, random.nextInt(orderCount), orderCount - 1);
        EnteredOrder order = orders.get(--orderCount);
        beginRequest(Action.CANCEL, order).firstOrderId(order.firstOrderId);
        source.sendRequest();
    }

    private RequestEncoder beginRequest(Action action, EnteredOrder order) {
        return source.beginRequest(order.session, action, order.symbol).requestId(order.number);
    }

    /** Leaves gaps, as a session's orders in other partitions do. */
    private long drawOrderId(int session) {
        lastOrderIds[session] += random.nextInt(1, 4);
        return lastOrderIds[session];
    }

    /** Returns 1 to {@code count}, with a density proportional to {@code 1 / (rank - 1 + offset)}. */
    private int drawZipfRank(int count, double offset) {
        return Math.min(count, 1 + (int) (offset * Math.pow(1 + count / offset, random.nextDouble()) - offset));
    }

    private int drawTicks() {
        double uniform = random.nextDouble();
        return 1 + (int) (uniform * uniform * scenario.ticksPerSide);
    }

    private static int toPrice(boolean isBuy, int ticksFromMiddle) {
        return MIDDLE_PRICE + (isBuy ? -ticksFromMiddle : ticksFromMiddle) * Prices.UNITS_PER_CENT;
    }

    private static final class EnteredOrder {
        long number;
        long firstOrderId;
        int session;
        int symbol;
        int price;
        int quantity;
        boolean isBuy;
    }
}
