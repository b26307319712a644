package com.wakefield.wex.client.tracking;

import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** An order as of its latest report. Until it is accepted, it has the price and quantity of its request. */
public final class TrackedOrder {
    private final int session;
    private final long firstOrderId;
    private final long symbol;
    private final Side side;
    private int price;
    private int executedQuantity;
    private int leavesQuantity;
    private boolean accepted;
    private boolean isQuote;
    private long enterRequestId;
    private long cancelRequestId;
    private int pendingRequestCount;

    TrackedOrder(int session, long firstOrderId, long symbol, Side side, int price, int quantity) {
        this.session = session;
        this.firstOrderId = firstOrderId;
        this.symbol = symbol;
        this.side = side;
        this.price = price;
        this.leavesQuantity = quantity;
    }

    public int getSession() {
        return session;
    }

    public long getFirstOrderId() {
        return firstOrderId;
    }

    public long getSymbol() {
        return symbol;
    }

    public Side getSide() {
        return side;
    }

    public int getPrice() {
        return price;
    }

    /** Returns 0 once the order is closed or refused. */
    public int getLeavesQuantity() {
        return leavesQuantity;
    }

    /** Returns the shares that count toward a replace's total: all that have traded, in broken trades too. */
    public int getExecutedQuantity() {
        return executedQuantity;
    }

    public boolean isAccepted() {
        return accepted;
    }

    /** Returns whether the outcome of an enter, replace or cancel of this order is still unknown. */
    public boolean isPending() {
        return pendingRequestCount > 0;
    }

    @Override
    public String toString() {
        return "order " + firstOrderId + " of session " + session + ": " + side + " " + leavesQuantity + " at " + price;
    }

    /** Returns whether the order is known to be post-only and for the day. No report says so. */
    boolean isQuote() {
        return isQuote;
    }

    void setTerms(TimeInForce timeInForce, int flags) {
        isQuote = timeInForce == TimeInForce.DAY && (flags & OrderFlags.POST_ONLY) != 0;
    }

    void onRequest(long requestId) {
        if (!accepted && enterRequestId == 0) {
            enterRequestId = requestId;
        }
        pendingRequestCount++;
    }

    void onCancel(long requestId) {
        cancelRequestId = requestId;
    }

    boolean hasPendingCancel() {
        return cancelRequestId != 0;
    }

    /** Call this after {@link #applyEvent}, once the request's outcome is final. */
    void onAnswer(long requestId) {
        pendingRequestCount--;
        if (requestId == cancelRequestId) {
            cancelRequestId = 0;
        }
        if (!accepted && requestId == enterRequestId) {
            leavesQuantity = 0;
        }
    }

    void applyEvent(ReportDecoder event) {
        ReportType type = event.reportType();
        if (type == ReportType.ACCEPTED || type == ReportType.REPLACED) {
            accepted = true;
            price = event.price();
        } else if (type == ReportType.FILLED) {
            executedQuantity += event.quantity();
        }
        leavesQuantity = event.leavesQuantity();
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(session);
        output.writeLong(firstOrderId);
        output.writeLong(symbol);
        output.writeByte(side.value());
        output.writeInt(price);
        output.writeInt(executedQuantity + leavesQuantity);
        output.writeInt(leavesQuantity);
    }

    static TrackedOrder readFrom(DataInput input) throws IOException {
        TrackedOrder order = new TrackedOrder(
                input.readInt(),
                input.readLong(),
                input.readLong(),
                Side.get(input.readByte()),
                input.readInt(),
                input.readInt());
        int totalQuantity = order.leavesQuantity;
        order.leavesQuantity = input.readInt();
        order.executedQuantity = totalQuantity - order.leavesQuantity;
        order.accepted = true;
        return order;
    }
}
