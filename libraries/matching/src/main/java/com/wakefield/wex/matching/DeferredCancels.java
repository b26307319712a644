package com.wakefield.wex.matching;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.collections.LongArrayList;

/** A queue of the cancels that wait for the end of their symbol's auction, with the fields that their answers use. */
public final class DeferredCancels {
    /** The action of an operator's cancel, which is no request and has no answer. */
    private static final short NO_ACTION = 0;

    private final LongArrayList fields = new LongArrayList();
    private final Request cancel = new Request();
    private final Request operatorCancel = new Request();
    private int headIndex;

    public boolean isEmpty() {
        return headIndex == fields.size();
    }

    void addOperatorCancel(int session, long firstOrderId) {
        operatorCancel.action = NO_ACTION;
        operatorCancel.session = session;
        operatorCancel.firstOrderId = firstOrderId;
        add(operatorCancel);
    }

    void add(Request request) {
        fields.addLong(request.action);
        fields.addLong(request.session);
        fields.addLong(request.queuedUs);
        fields.addLong(request.requestId);
        fields.addLong(request.orderId);
        fields.addLong(request.firstOrderId);
        fields.addLong(request.price);
        fields.addLong(request.quantity);
        fields.addLong(request.side);
    }

    /** Removes the oldest cancel, which is for {@code book}. The result is valid until the next call. */
    Request removeOldest(OrderBook book) {

        cancel.symbol = book.getSymbol();
        cancel.listingIndex = book.getListingIndex();
        cancel.action = (short) fields.getLong(headIndex++);
        cancel.session = (int) fields.getLong(headIndex++);
        cancel.queuedUs = (int) fields.getLong(headIndex++);
        cancel.requestId = fields.getLong(headIndex++);
        cancel.orderId = fields.getLong(headIndex++);
        cancel.firstOrderId = fields.getLong(headIndex++);
        cancel.price = (int) fields.getLong(headIndex++);
        cancel.quantity = (int) fields.getLong(headIndex++);
        cancel.side = (short) fields.getLong(headIndex++);
        if (isEmpty()) {
            fields.clear();
            headIndex = 0;
        }
        return cancel;
    }

    public void write(DataOutput output) throws IOException {
        output.writeInt(fields.size() - headIndex);
        for (int index = headIndex; index < fields.size(); index++) {
            output.writeLong(fields.getLong(index));
        }
    }

    public void read(DataInput input) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            fields.addLong(input.readLong());
        }
    }
}
