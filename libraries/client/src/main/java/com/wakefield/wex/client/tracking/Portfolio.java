package com.wakefield.wex.client.tracking;

import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2ObjectHashMap;

/** The open orders and positions that result from a sequence of reports. */
final class Portfolio {
    private record OrderKey(int session, long firstOrderId) {}

    private final Map<OrderKey, TrackedOrder> orders = new LinkedHashMap<>();
    private final Long2ObjectHashMap<Set<TrackedOrder>> ordersBySymbol = new Long2ObjectHashMap<>();
    private final Long2LongCounterMap positionsBySymbol = new Long2LongCounterMap(0);

    List<TrackedOrder> getOrders() {
        return List.copyOf(orders.values());
    }

    List<TrackedOrder> getOrders(long symbol) {
        return List.copyOf(ordersBySymbol.getOrDefault(symbol, Set.of()));
    }

    long getPosition(long symbol) {
        return positionsBySymbol.get(symbol);
    }

    Map<Long, Long> getPositions() {
        Map<Long, Long> positions = new LinkedHashMap<>();
        positionsBySymbol.forEach(positions::put);
        return positions;
    }

    void addOrder(TrackedOrder order) {
        orders.put(new OrderKey(order.getSession(), order.getFirstOrderId()), order);
        ordersBySymbol
                .computeIfAbsent(order.getSymbol(), symbol -> new LinkedHashSet<>())
                .add(order);
    }

    void removeOrder(TrackedOrder order) {
        if (orders.remove(new OrderKey(order.getSession(), order.getFirstOrderId()), order)) {
            ordersBySymbol.get(order.getSymbol()).remove(order);
        }
    }

    void applyReport(ReportDecoder report) {
        switch (report.reportType()) {
            case ACCEPTED, REPLACED, CANCELED -> applyEvent(report);
            case FILLED -> {
                applyEvent(report);
                positionsBySymbol.addAndGet(report.symbol(), getSignedQuantity(report));
            }
            case BROKEN -> positionsBySymbol.addAndGet(report.symbol(), -getSignedQuantity(report));
            default -> {}
        }
    }

    /** Leaves out the orders that have no report yet, since a reader gets those reports. */
    void writeTo(DataOutput output) throws IOException {
        List<TrackedOrder> acceptedOrders =
                orders.values().stream().filter(TrackedOrder::isAccepted).toList();
        output.writeInt(acceptedOrders.size());
        for (TrackedOrder order : acceptedOrders) {
            order.writeTo(output);
        }
        output.writeInt(positionsBySymbol.size());
        for (Map.Entry<Long, Long> position : getPositions().entrySet()) {
            output.writeLong(position.getKey());
            output.writeLong(position.getValue());
        }
    }

    static Portfolio readFrom(DataInput input) throws IOException {
        Portfolio portfolio = new Portfolio();
        for (int count = input.readInt(); count > 0; count--) {
            portfolio.addOrder(TrackedOrder.readFrom(input));
        }
        for (int count = input.readInt(); count > 0; count--) {
            portfolio.positionsBySymbol.addAndGet(input.readLong(), input.readLong());
        }
        return portfolio;
    }

    private void applyEvent(ReportDecoder event) {
        TrackedOrder order = orders.get(new OrderKey(event.session(), event.firstOrderId()));
        if (event.reportType() == ReportType.ACCEPTED && order == null) {
            order = new TrackedOrder(event.session(), event.firstOrderId(), event.symbol(), event.side(), 0, 0);
            addOrder(order);
        }
        // After a loss of reports, the stream can name an order that a void report has closed.
        if (order != null) {
            order.applyEvent(event);
            if (order.getLeavesQuantity() == 0) {
                removeOrder(order);
            }
        }
    }

    private static long getSignedQuantity(ReportDecoder trade) {
        return trade.side() == Side.BUY ? trade.quantity() : -trade.quantity();
    }
}
