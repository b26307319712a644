package com.wakefield.wex.fix.state;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A session's unanswered OrderMassStatusRequests and SecurityListRequests, and the progress of the oldest. */
public final class ListRequests {
    final DeferredInputs inputs = new DeferredInputs();

    /** That of {@code OrderTable.scanFirstOrderIds}, or the last symbol that was sent. */
    long cursor;

    /** The first ID of a matching order, or 0. It is sent once it is known whether another follows. */
    long heldOrderId;

    public boolean isEmpty() {
        return inputs.size() == 0;
    }

    /** Returns whether the next FixListStepInput needs the symbols after {@link #getLastSymbol}. */
    public boolean needsSymbols() {
        return decodeOldest().msgType() == FIX44MsgTypes.SecurityListRequest;
    }

    public long getLastSymbol() {
        return cursor;
    }

    FixRequestInputDecoder decodeOldest() {
        return inputs.getOldest().decode(new FixRequestInputDecoder());
    }

    void removeOldest() {
        inputs.removeOldest();
        cursor = 0;
        heldOrderId = 0;
    }

    void writeTo(DataOutput output) throws IOException {
        inputs.writeTo(output);
        output.writeLong(cursor);
        output.writeLong(heldOrderId);
    }

    void readFrom(DataInput input) throws IOException {
        inputs.readFrom(input);
        cursor = input.readLong();
        heldOrderId = input.readLong();
    }
}
