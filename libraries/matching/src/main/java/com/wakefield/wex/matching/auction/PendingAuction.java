package com.wakefield.wex.matching.auction;

import com.wakefield.wex.matching.snapshot.SnapshotCodec;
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

    /** Set by the symbol's own resumption, pause or extension. */
    final AuctionTimer timer = new AuctionTimer();

    /** Set by the market's resumption. */
    final AuctionTimer marketTimer = new AuctionTimer();

    public HaltReason getReason() {
        return reason;
    }

    public void reset(AuctionType newType) {
        type = newType;
        reason = HaltReason.NONE;
        extensionCount = 0;
        timer.reset();
        marketTimer.reset();
    }

    public void resetSymbolTimer() {
        timer.reset();
    }

    public void resetMarketTimer() {
        marketTimer.reset();
    }

    boolean hasElapsed(long timeNs) {
        return timer.hasElapsed(timeNs) && marketTimer.hasElapsed(timeNs);
    }

    public void write(DataOutput output) throws IOException {
        output.writeByte(type.getCode());
        if (type != AuctionType.NONE) {
            output.writeByte(reason.getCode());
            output.writeByte(extensionCount);
            timer.write(output);
            marketTimer.write(output);
        }
    }

    public void read(DataInput input, int formatVersion) throws IOException {
        type = AuctionType.fromCode(input.readByte());
        if (type != AuctionType.NONE) {
            reason = HaltReason.fromCode(input.readByte());
            extensionCount = input.readByte();
            timer.read(input);
            if (formatVersion >= SnapshotCodec.RULES_5_FORMAT_VERSION) {
                marketTimer.read(input);
            }
        }
    }
}
