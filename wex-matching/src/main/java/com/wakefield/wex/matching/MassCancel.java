package com.wakefield.wex.matching;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A mass cancel request and its progress. */
final class MassCancel {
    int session;
    long requestId;
    int queuedUs;
    long orderId;
    long symbol;
    int canceledCount;

    /** The symbols from this listing index up to {@link #endListingIndex}, exclusive, may still have covered orders. */
    int nextListingIndex;

    int endListingIndex;

    void write(DataOutput output) throws IOException {
        output.writeInt(session);
        output.writeLong(requestId);
        output.writeInt(queuedUs);
        output.writeLong(orderId);
        output.writeLong(symbol);
        output.writeInt(canceledCount);
        output.writeInt(nextListingIndex);
        output.writeInt(endListingIndex);
    }

    static MassCancel read(DataInput input) throws IOException {
        MassCancel massCancel = new MassCancel();
        massCancel.session = input.readInt();
        massCancel.requestId = input.readLong();
        massCancel.queuedUs = input.readInt();
        massCancel.orderId = input.readLong();
        massCancel.symbol = input.readLong();
        massCancel.canceledCount = input.readInt();
        massCancel.nextListingIndex = input.readInt();
        massCancel.endListingIndex = input.readInt();
        return massCancel;
    }
}
