package com.wakefield.wex.load.workload;

import com.wakefield.wex.config.csv.AttributeColumns;
import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Streams a workload's orders.csv as requests. A value that fits its wire field is passed on even if it breaks a market
 * rule, so that the exchange rejects it. Anything else is an InputException with the file, the line and the cause.
 */
public final class OrdersReader implements AutoCloseable {
    public static final String FILE_NAME = "orders.csv";

    public static final List<String> COLUMNS = List.of(
            "time_us",
            "session",
            "action",
            "order_id",
            "orig_order_id",
            "symbol",
            "side",
            "quantity",
            "price",
            "time_in_force");

    private static final Action[] ACTIONS = {Action.ENTER, Action.CANCEL, Action.REPLACE, Action.MASS_CANCEL};
    private static final Side[] SIDES = {Side.BUY, Side.SELL};
    private static final TimeInForce[] TIMES_IN_FORCE = {TimeInForce.DAY, TimeInForce.IOC, TimeInForce.FOK};

    private final CsvReader csv;
    private final Set<Integer> validSessions;
    private final int timeColumn;
    private final int sessionColumn;
    private final int actionColumn;
    private final int orderIdColumn;
    private final int targetColumn;
    private final int symbolColumn;
    private final int sideColumn;
    private final int quantityColumn;
    private final int priceColumn;
    private final int timeInForceColumn;
    private final int[] attributeColumns;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[RequestEncoder.ENCODED_LENGTH]);
    private final RequestEncoder encoder = new RequestEncoder().wrap(buffer, 0);
    private final RequestDecoder request = new RequestDecoder().wrap(buffer, 0);
    private long timeUs;
    private int session;
    private Attributes attributes = Attributes.NONE;

    /** Opens {@code file}, whose rows may use {@code validSessions}. */
    public OrdersReader(Path file, Set<Integer> validSessions) {
        this.validSessions = validSessions;
        csv = CsvReader.open(file, COLUMNS.toArray(String[]::new));
        timeColumn = csv.findColumn("time_us");
        sessionColumn = csv.findColumn("session");
        actionColumn = csv.findColumn("action");
        orderIdColumn = csv.findColumn("order_id");
        targetColumn = csv.findColumn("orig_order_id");
        symbolColumn = csv.findColumn("symbol");
        sideColumn = csv.findColumn("side");
        quantityColumn = csv.findColumn("quantity");
        priceColumn = csv.findColumn("price");
        timeInForceColumn = csv.findColumn("time_in_force");
        attributeColumns = AttributeColumns.findColumns(csv);
    }

    /** Advances to the next row. Returns false at the end of the file. */
    public boolean readRow() {
        if (!csv.nextRow()) {
            return false;
        }
        long previousTimeUs = timeUs;
        timeUs = csv.getLong(timeColumn, 0, Long.MAX_VALUE);
        if (timeUs < previousTimeUs) {
            throw csv.createError("time_us " + timeUs + " follows " + previousTimeUs + "; sort the rows by time_us");
        }
        session = csv.getInt(sessionColumn, 1, MarketRules.MAX_SESSION);
        if (!validSessions.contains(session)) {
            throw csv.createError("session " + session + " is not among the cluster's " + validSessions.size()
                    + " native sessions; start a cluster with more --sessions");
        }
        encodeRequest(csv.getEnum(actionColumn, ACTIONS));
        attributes =
                request.action() == Action.ENTER ? AttributeColumns.readCells(csv, attributeColumns) : Attributes.NONE;
        return true;
    }

    public long getTimeUs() {
        return timeUs;
    }

    public int getSession() {
        return session;
    }

    /**
     * Returns the row's request. Its {@code firstOrderId} is the row's target, which may be a later ID of the order.
     */
    public RequestDecoder getRequest() {
        return request;
    }

    public Attributes getAttributes() {
        return attributes;
    }

    @Override
    public void close() {
        csv.close();
    }

    private void encodeRequest(Action action) {
        buffer.setMemory(0, buffer.capacity(), (byte) 0);
        boolean isForAllSymbols = action == Action.MASS_CANCEL && csv.isEmpty(symbolColumn);
        encoder.action(action)
                .symbol(isForAllSymbols ? Symbols.ALL : csv.parseValue(symbolColumn, Symbols::encode))
                .orderId(action == Action.CANCEL ? 0 : readOrderId(orderIdColumn));
        switch (action) {
            case ENTER ->
                encoder.side(csv.getEnum(sideColumn, SIDES))
                        .quantity(readQuantity())
                        .orderType(csv.isEmpty(priceColumn) ? OrderType.MARKET : OrderType.LIMIT)
                        .price(csv.isEmpty(priceColumn) ? 0 : readPrice())
                        .timeInForce(csv.getEnum(timeInForceColumn, TIMES_IN_FORCE));
            case REPLACE ->
                encoder.firstOrderId(readOrderId(targetColumn))
                        .quantity(readQuantity())
                        .price(readPrice());
            case CANCEL ->
                encoder.firstOrderId(readOrderId(targetColumn)).quantity(isPartialCancel() ? readQuantity() : 0);
            default -> {}
        }
    }

    /** A cancel row with a side or a price repeats its order's terms, so its quantity is not a new total. */
    private boolean isPartialCancel() {
        return !csv.isEmpty(quantityColumn) && csv.isEmpty(sideColumn) && csv.isEmpty(priceColumn);
    }

    private long readOrderId(int column) {
        return csv.getLong(column, -Long.MAX_VALUE, Long.MAX_VALUE);
    }

    private int readQuantity() {
        return csv.getInt(quantityColumn, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    private int readPrice() {
        return csv.parseValue(priceColumn, Prices::parse);
    }
}
