package com.wakefield.wex.load.workload;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.csv.CsvWriter;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.protocol.Prices;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Turns the changes of Nasdaq's displayed books into the requests that cause them. Each symbol gets one session, so
 * that its requests arrive in order. Memory follows the number of open orders, not the length of the file.
 */
final class ItchConverter {
    private static final int NANOS_PER_MICRO = 1_000;
    private static final long NO_ORDER_ID = 0;
    private static final int TERM_COLUMN_COUNT = 4;

    private final ItchReader itch;
    private final CsvWriter orderRows;
    private final CsvWriter executionRows;
    private final boolean cancelsRepricedExecutions;
    private final long[] lastOrderIds;
    private final List<Stock> stocks = new ArrayList<>();
    private final Int2ObjectHashMap<Stock> stocksByLocate = new Int2ObjectHashMap<>();
    private final Long2ObjectHashMap<Order> ordersByReference = new Long2ObjectHashMap<>();
    private long firstTimestampNs = -1;
    private long timeUs;
    private long skippedCount;

    private static final class Stock {
        private final String symbol;
        private final String symbolCell;
        private final int session;
        private int referencePrice;
        private boolean hasTraded;
        private long rowCount;

        Stock(String symbol, int session, int referencePrice) {
            this.symbol = symbol;
            this.symbolCell = CsvWriter.formatText(symbol);
            this.session = session;
            this.referencePrice = referencePrice;
        }
    }

    private record Order(Stock stock, long firstId, boolean isBuy, int price, int openShares, int executedShares) {}

    ItchConverter(
            ItchReader itch,
            CsvWriter orderRows,
            CsvWriter executionRows,
            int sessionCount,
            boolean cancelsRepricedExecutions) {
        this.itch = itch;
        this.orderRows = orderRows;
        this.executionRows = executionRows;
        this.lastOrderIds = new long[sessionCount];
        this.cancelsRepricedExecutions = cancelsRepricedExecutions;
    }

    void convertMessages() throws IOException {
        while (itch.readMessage()) {
            switch (itch.getType()) {
                case 'A', 'F' -> addOrder(itch.getOrderReference(), findOrAddStock(), itch.isBuy());
                case 'E', 'C', 'X', 'D', 'U' -> changeOrder();
                default -> {}
            }
        }
    }

    /** Returns the symbols with orders. The reference price is that of the first trade, or else of the first order. */
    List<Listing> getListings() {
        return stocks.stream()
                .map(stock -> new Listing(
                        stock.symbol,
                        Prices.roundDown(stock.referencePrice),
                        (double) stock.rowCount,
                        NodeConfig.NO_PARTITION))
                .toList();
    }

    long getRowCount() {
        return stocks.stream().mapToLong(stock -> stock.rowCount).sum();
    }

    /** Returns the number of messages about orders that were added before the file starts. */
    long getSkippedCount() {
        return skippedCount;
    }

    private Stock findOrAddStock() {
        Stock stock = stocksByLocate.get(itch.getStockLocate());
        if (stock == null) {
            if (!itch.getSymbol().matches("\\p{Alnum}\\p{Graph}*")) {
                throw itch.createException("the symbol must be printable ASCII and start with a letter or a digit");
            }
            stock = new Stock(itch.getSymbol(), 1 + stocks.size() % lastOrderIds.length, itch.getPrice());
            stocks.add(stock);
            stocksByLocate.put(itch.getStockLocate(), stock);
        }
        return stock;
    }

    private void addOrder(long reference, Stock stock, boolean isBuy) {
        long orderId = writeEnter(stock, isBuy, itch.getPrice(), "day");
        ordersByReference.put(reference, new Order(stock, orderId, isBuy, itch.getPrice(), itch.getShares(), 0));
    }

    private void changeOrder() {
        Order order = ordersByReference.remove(itch.getOrderReference());
        char type = itch.getType();
        if (order == null) {
            skippedCount++;
        } else if (type == 'D') {
            writeCancel(order);
        } else if (type == 'U') {
            // Nasdaq's replace always loses priority, which a replace here does not.
            writeCancel(order);
            addOrder(itch.getNewOrderReference(), order.stock, order.isBuy);
        } else if (type == 'X' || (type == 'C' && cancelsRepricedExecutions)) {
            cancelShares(order);
        } else {
            executeShares(order);
        }
    }

    private void executeShares(Order order) {
        Stock stock = order.stock;
        long orderId = writeEnter(stock, !order.isBuy, order.price, "ioc");
        executionRows.addNumber(stock.session);
        executionRows.addNumber(orderId);
        executionRows.addNumber(order.firstId);
        executionRows.addNumber(itch.getShares());
        executionRows.addCell(Prices.format(order.price));
        executionRows.endRow();
        if (!stock.hasTraded) {
            stock.hasTraded = true;
            stock.referencePrice = order.price;
        }
        keepRemainder(order, order.executedShares + itch.getShares());
    }

    private void cancelShares(Order order) {
        if (itch.getShares() >= order.openShares) {
            writeCancel(order);
            return;
        }
        int totalShares = order.executedShares + order.openShares - itch.getShares();
        startRow(order.stock, "replace", assignOrderId(order.stock), order.firstId);
        endRowWithTerms(order.isBuy, totalShares, order.price, "day");
        keepRemainder(order, order.executedShares);
    }

    private void keepRemainder(Order order, int executedShares) {
        int openShares = order.openShares - itch.getShares();
        if (openShares > 0) {
            ordersByReference.put(
                    itch.getOrderReference(),
                    new Order(order.stock, order.firstId, order.isBuy, order.price, openShares, executedShares));
        }
    }

    private long writeEnter(Stock stock, boolean isBuy, int price, String timeInForce) {
        long orderId = assignOrderId(stock);
        startRow(stock, "enter", orderId, NO_ORDER_ID);
        endRowWithTerms(isBuy, itch.getShares(), price, timeInForce);
        return orderId;
    }

    private void writeCancel(Order order) {
        startRow(order.stock, "cancel", NO_ORDER_ID, order.firstId);
        for (int column = 0; column < TERM_COLUMN_COUNT; column++) {
            orderRows.addCell("");
        }
        orderRows.endRow();
    }

    private void startRow(Stock stock, String action, long orderId, long targetOrderId) {
        if (firstTimestampNs < 0) {
            firstTimestampNs = itch.getTimestampNs();
        }
        timeUs = Math.max(timeUs, (itch.getTimestampNs() - firstTimestampNs) / NANOS_PER_MICRO);
        stock.rowCount++;
        orderRows.addNumber(timeUs);
        orderRows.addNumber(stock.session);
        orderRows.addCell(action);
        orderRows.addOptionalNumber(orderId);
        orderRows.addOptionalNumber(targetOrderId);
        orderRows.addCell(stock.symbolCell);
    }

    private void endRowWithTerms(boolean isBuy, int quantity, int price, String timeInForce) {
        orderRows.addCell(isBuy ? "buy" : "sell");
        orderRows.addNumber(quantity);
        orderRows.addCell(Prices.format(price));
        orderRows.addCell(timeInForce);
        orderRows.endRow();
    }

    private long assignOrderId(Stock stock) {
        return ++lastOrderIds[stock.session - 1];
    }
}
