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
    List<List<Number>> getOrders(long symbol, Side side) {
        return orders.entrySet().stream()
                .filter(entry ->
                        entry.getValue().symbol() == symbol && entry.getValue().side() == side)
                .sorted(Comparator.comparingInt(entry -> entry.getValue().price() * (side == Side.BUY ? -1 : 1)))
                .map(entry -> List.<Number>of(
                        entry.getKey(),
                        entry.getValue().price(),
                        entry.getValue().quantity()))
                .toList();
    }

    @Override
    public void onOrderAdded(OrderBook book, long exchangeOrderId, Side side, int price, int quantity) {
        assertThat(orders.put(exchangeOrderId, new MirroredOrder(book.getSymbol(), side, price, quantity)))
                .isNull();
    }

    @Override
    public void onOrderExecuted(OrderBook book, long exchangeOrderId, int price, int quantity, long matchId) {
        onOrderReduced(book, exchangeOrderId, quantity);
        if (orders.get(exchangeOrderId).quantity() == 0) {
            orders.remove(exchangeOrderId);
        }
    }

    @Override
    public void onOrderReduced(OrderBook book, long exchangeOrderId, int canceledQuantity) {
        orders.compute(
                exchangeOrderId,
                (id, order) -> new MirroredOrder(
                        order.symbol(), order.side(), order.price(), order.quantity() - canceledQuantity));
    }

    @Override
    public void onOrderDeleted(OrderBook book, long exchangeOrderId) {
        assertThat(orders.remove(exchangeOrderId)).isNotNull();
    }

    @Override
    public void onOrderReplaced(OrderBook book, long previousId, long exchangeOrderId, int price, int quantity) {
        onOrderAdded(book, exchangeOrderId, orders.remove(previousId).side(), price, quantity);
    }

    private record MirroredOrder(long symbol, Side side, int price, int quantity) {}
}
