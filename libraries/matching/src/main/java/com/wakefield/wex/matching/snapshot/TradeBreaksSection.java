package com.wakefield.wex.matching.snapshot;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.OrderBook;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The broken trades, and the auctions whose trades may be broken later. */
final class TradeBreaksSection implements SnapshotSection {
    private final MarketState state;

    TradeBreaksSection(MarketState state) {
        this.state = state;
    }

    @Override
    public void write(DataOutput output) throws IOException {
        output.writeInt(state.brokenMatchIds.size());
        for (long matchId : state.brokenMatchIds) {
            output.writeLong(matchId);
        }
        state.crosses.write(output);
        for (OrderBook book : state.books) {
            book.writeBreakCounters(output);
        }
    }

    @Override
    public void read(DataInput input, int formatVersion) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            state.brokenMatchIds.addLong(input.readLong());
        }
        state.crosses.read(input);
        for (OrderBook book : state.books) {
            book.readBreakCounters(input);
        }
    }
}
