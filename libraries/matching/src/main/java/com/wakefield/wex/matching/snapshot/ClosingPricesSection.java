package com.wakefield.wex.matching.snapshot;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.OrderBook;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** Each book's reference price at the last close. */
final class ClosingPricesSection implements SnapshotSection {
    private final MarketState state;

    ClosingPricesSection(MarketState state) {
        this.state = state;
    }

    @Override
    public void write(DataOutput output) throws IOException {
        for (OrderBook book : state.books) {
            output.writeInt(book.referencePriceAtClose);
        }
    }

    @Override
    public void read(DataInput input, int formatVersion) throws IOException {
        for (OrderBook book : state.books) {
            book.referencePriceAtClose = input.readInt();
        }
    }
}
