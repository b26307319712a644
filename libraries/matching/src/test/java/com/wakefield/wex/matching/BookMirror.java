package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.Side;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Rebuilds the resting orders from {@link BookListener} calls alone, as a reader of the order-by-order feed does. */
final class BookMirror implements BookListener {
    private final Map<Long, MirroredOrder> orders = new LinkedHashMap<>();

    /** Returns the exchange order ID, price and quantity of each order, in priority order. */
    List<List<Number>> getOrders(int listingIndex, Side side) {
        return orders.entrySet().stream()
                .filter(entry -> entry.getValue().listingIndex() == listingIndex
                        && entry.getValue().side() == side)
                .sorted(Comparator.comparingInt(entry -> entry.getValue().price() * (side == Side.BUY ? -1 : 1)))
                .map(entry -> List.<Number>of(
                        entry.getKey(),
                        entry.getValue().price(),
                        entry.getValue().quantity()))
                .toList();
    }

    @Override
    public void onOrderAdded(int listingIndex, long exchangeOrderId, Side side, int price, int quantity) {
        assertThat(orders.put(exchangeOrderId, new MirroredOrder(listingIndex, side, price, quantity)))
                .isNull();
    }

    @Override
    public void onOrderExecuted(int listingIndex, long exchangeOrderId, int price, int quantity, long matchId) {
        onOrderReduced(listingIndex, exchangeOrderId, quantity);
        if (orders.get(exchangeOrderId).quantity() == 0) {
            orders.remove(exchangeOrderId);
        }
    }

    @Override
    public void onOrderReduced(int listingIndex, long exchangeOrderId, int canceledQuantity) {
        orders.compute(
                exchangeOrderId,
                (id, order) -> new MirroredOrder(
                        order.listingIndex(), order.side(), order.price(), order.quantity() - canceledQuantity));
    }

    @Override
    public void onOrderDeleted(int listingIndex, long exchangeOrderId) {
        assertThat(orders.remove(exchangeOrderId)).isNotNull();
    }

    @Override
    public void onOrderReplaced(
            int listingIndex, long previousId, long exchangeOrderId, Side side, int price, int quantity) {
        assertThat(orders.remove(previousId).side()).isEqualTo(side);
        onOrderAdded(listingIndex, exchangeOrderId, side, price, quantity);
    }

    private record MirroredOrder(int listingIndex, Side side, int price, int quantity) {}
}
