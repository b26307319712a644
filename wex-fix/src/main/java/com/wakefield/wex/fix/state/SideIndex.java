package com.wakefield.wex.fix.state;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.wakefield.wex.protocol.Symbols;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;

/**
 * Finds a session's open orders by symbol and side, in amortized constant time per request ID. It is a cache that only
 * a session with such mass cancels fills, so a snapshot leaves it out.
 */
final class SideIndex {
    /** A sell from before a loss of the journal, which may be a short sale. */
    private static final char ANY_SELL = '?';

    private static final String SIDES =
            "" + SideValues.Buy + SideValues.Sell + SideValues.SellShort + SideValues.SellShortExempt + ANY_SELL;

    private final List<Map<Long, LongArrayList>> orderIdsBySideAndSymbol = Stream.<Map<Long, LongArrayList>>generate(
                    LinkedHashMap::new)
            .limit(SIDES.length())
            .toList();
    private long nextOrderId;
    /** From here on, reading the whole table costs less than the IDs since it was last read. */
    private long rebuildOrderId;

    /**
     * Returns whether a mass cancel with {@code side} covers an order with {@code orderSide}. A short sale is a sell.
     */
    static boolean coversSide(int side, int orderSide) {
        return side == orderSide
                || (orderSide == ANY_SELL && side != SideValues.Buy)
                || (side == SideValues.Sell && orderSide != SideValues.Buy);
    }

    /** Returns the side of {@code order} for {@link #coversSide}. */
    static byte getSide(Order order) {
        return order.read().timeInForce() == 0 && order.read().side() == SideValues.Sell
                ? (byte) ANY_SELL
                : order.read().side();
    }

    /** Call this after adding an order whose ID is not the newest. */
    void invalidate() {
        rebuildOrderId = 0;
    }

    /**
     * Removes the IDs below {@code endOrderId} that a mass cancel covers, and returns them in order. They can include
     * closed orders, and orders that an earlier call has returned.
     */
    long[] removeOrderIds(OrderTable orders, long symbol, byte side, long endOrderId) {
        addNewOrders(orders, endOrderId);
        LongStream.Builder orderIds = LongStream.builder();
        for (int index = 0; index < SIDES.length(); index++) {
            if (coversSide(side, SIDES.charAt(index))) {
                Map<Long, LongArrayList> lists = orderIdsBySideAndSymbol.get(index);
                for (Long listedSymbol : symbol == Symbols.ALL ? List.copyOf(lists.keySet()) : List.of(symbol)) {
                    Optional.ofNullable(lists.remove(listedSymbol)).ifPresent(list -> list.forEachLong(orderIds));
                }
            }
        }
        return orderIds.build().sorted().toArray();
    }

    private void addNewOrders(OrderTable orders, long endOrderId) {
        LongStream orderIds = LongStream.range(nextOrderId, endOrderId);
        if (endOrderId >= rebuildOrderId) {
            orderIdsBySideAndSymbol.forEach(Map::clear);
            orderIds = Arrays.stream(orders.listFirstOrderIds());
            rebuildOrderId = endOrderId + orders.getCapacity();
        }
        orderIds.forEach(orderId -> {
            Order order = orders.findByFirstOrderId(orderId);
            if (order != null && order.isOpen()) {
                orderIdsBySideAndSymbol
                        .get(SIDES.indexOf(getSide(order)))
                        .computeIfAbsent(order.read().symbol(), unused -> new LongArrayList())
                        .addLong(orderId);
            }
        });
        nextOrderId = endOrderId;
    }
}
