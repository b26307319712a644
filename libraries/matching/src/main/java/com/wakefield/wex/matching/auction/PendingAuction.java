package com.wakefield.wex.matching.auction;

import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.HaltReason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A symbol's next auction, until its price is known. */
public final class PendingAuction {
    AuctionType type = AuctionType.NONE;

    /** That of the halt which this auction ends. */
    HaltReason reason = HaltReason.NONE;

    int extensionCount;

    /** On the journaled monotonic clock. */
    long dueNs;

    /** A duration that starts at the next {@code TimerInput}, or 0. */
    int delayMs;

    public HaltReason getReason() {
        return reason;
    }

    public void reset(AuctionType newType) {
        type = newType;
        reason = HaltReason.NONE;
        extensionCount = 0;
        dueNs = 0;
        delayMs = 0;
    }

    public void write(DataOutput output) throws IOException {
        output.writeByte(type.getCode());
        if (type != AuctionType.NONE) {
            output.writeByte(reason.getCode());
            output.writeByte(extensionCount);
            output.writeLong(dueNs);
            output.writeInt(delayMs);
        }
    }

    public void read(DataInput input) throws IOException {
        type = AuctionType.fromCode(input.readByte());
        if (type != AuctionType.NONE) {
            reason = HaltReason.fromCode(input.readByte());
            extensionCount = input.readByte();
            dueNs = input.readLong();
            delayMs = input.readInt();
        }
    }
}
