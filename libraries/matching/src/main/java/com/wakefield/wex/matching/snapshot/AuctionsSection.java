package com.wakefield.wex.matching.snapshot;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.auction.AuctionSchedule;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.HaltReason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The trading phase, the journaled time, the reasons of halts, and the pending and running auctions. */
final class AuctionsSection implements SnapshotSection {
    private final MarketState state;
    private final AuctionSchedule auctions;

    AuctionsSection(MarketState state) {
        this.state = state;
        this.auctions = state.auctions;
    }

    @Override
    public void write(DataOutput output) throws IOException {
        output.writeInt(auctions.rules.collarBasisPoints());
        output.writeInt(auctions.rules.extensionMs());
        output.writeBoolean(auctions.isPreOpen);
        output.writeBoolean(auctions.isClosing);
        output.writeLong(auctions.timeNs);
        output.writeByte(state.marketHaltReason.getCode());
        auctions.running.write(output);
        for (OrderBook book : state.books) {
            output.writeByte(book.ownHaltReason.getCode());
            book.pendingAuction.write(output);
            if (book.isAuctionRunning()) {
                // It is still the status from before the auction, which the other fields no longer determine.
                output.writeUTF(book.status.name());
                output.writeByte(book.statusReason.getCode());
            }
        }
    }

    @Override
    public void read(DataInput input, int formatVersion) throws IOException {
        auctions.rules = new AuctionRules(input.readInt(), input.readInt());
        auctions.isPreOpen = input.readBoolean();
        auctions.isClosing = input.readBoolean();
        auctions.timeNs = input.readLong();
        state.marketHaltReason = HaltReason.fromCode(input.readByte());
        auctions.running.read(input, formatVersion);
        for (OrderBook book : state.books) {
            book.ownHaltReason = HaltReason.fromCode(input.readByte());
            book.pendingAuction.read(input, formatVersion);
            if (book.isAuctionRunning()) {
                book.status = SnapshotCodec.readEnum(input, MarketStatus.class);
                book.statusReason = HaltReason.fromCode(input.readByte());
            }
            state.updateRestrictions(book);
        }
    }
}
