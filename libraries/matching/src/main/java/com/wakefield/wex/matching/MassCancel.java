package com.wakefield.wex.matching;

import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.protocol.SideMasks;
import com.wakefield.wex.protocol.codec.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A mass cancel of one session's orders, and its progress. Only a member's has the fields of a request. */
public final class MassCancel {
    /** {@link Reason#MASS_CANCEL} if the member requested it. */
    Reason reason = Reason.MASS_CANCEL;

    /** Covers the orders whose first ID is at most this. */
    long maxFirstOrderId;

    /** See {@link SideMasks}. Any other than all sides needs {@link Session#hasSideLists}. */
    int sideMask = SideMasks.ALL;

    int session;
    long requestId;
    int queuedUs;
    long orderId;
    long symbol;
    int canceledCount;

    /** Ascends within a {@link MassCancelQueue}, which sets it. */
    long queueOrdinal;

    /** The symbols from this listing index up to {@link #endListingIndex}, exclusive, may still have covered orders. */
    int nextListingIndex;

    int endListingIndex;

    boolean coversOrderId(long order) {
        return Order.getFirstOrderId(order) <= maxFirstOrderId;
    }

    public void write(DataOutput output) throws IOException {
        output.writeInt(session);
        output.writeLong(requestId);
        output.writeInt(queuedUs);
        output.writeLong(orderId);
        output.writeLong(symbol);
        output.writeInt(canceledCount);
        output.writeInt(nextListingIndex);
        output.writeInt(endListingIndex);
        output.writeByte(reason.value());
        output.writeLong(maxFirstOrderId);
        output.writeByte(sideMask);
    }

    public static MassCancel read(DataInput input, boolean hasSideMask) throws IOException {
        MassCancel massCancel = new MassCancel();
        massCancel.session = input.readInt();
        massCancel.requestId = input.readLong();
        massCancel.queuedUs = input.readInt();
        massCancel.orderId = input.readLong();
        massCancel.symbol = input.readLong();
        massCancel.canceledCount = input.readInt();
        massCancel.nextListingIndex = input.readInt();
        massCancel.endListingIndex = input.readInt();
        massCancel.reason = Reason.get(input.readByte());
        massCancel.maxFirstOrderId = input.readLong();
        massCancel.sideMask = hasSideMask ? input.readByte() : SideMasks.ALL;
        return massCancel;
    }
}
