package com.wakefield.wex.matching.snapshot;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.volatility.PriceBands;
import com.wakefield.wex.matching.volatility.ShortSaleControl;
import com.wakefield.wex.protocol.auction.VolatilityRules;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The price bands, the short sale restrictions and their settings. */
final class VolatilitySection implements SnapshotSection {
    private final MarketState state;

    VolatilitySection(MarketState state) {
        this.state = state;
    }

    @Override
    public void write(DataOutput output) throws IOException {
        VolatilityRules rules = state.bandedBooks.rules;
        output.writeInt(rules.meanMs());
        output.writeInt(rules.holdMs());
        output.writeInt(rules.limitStateMs());
        output.writeInt(rules.pauseMs());
        output.writeBoolean(rules.testsShortSales());
        for (OrderBook book : state.books) {
            if (rules.testsShortSales()) {
                book.shortSales.write(output);
            }
            output.writeByte(book.getLuldTier());
            if (book.bands != null) {
                book.bands.write(output);
            }
        }
    }

    @Override
    public void read(DataInput input, int formatVersion) throws IOException {
        state.bandedBooks.rules = new VolatilityRules(
                input.readInt(), input.readInt(), input.readInt(), input.readInt(), input.readBoolean());
        for (OrderBook book : state.books) {
            if (state.bandedBooks.rules.testsShortSales()) {
                book.shortSales.read(input, formatVersion);
            }
            book.shortSaleTriggerPrice = ShortSaleControl.computeTriggerPrice(book, state.bandedBooks.rules);
            int tier = input.readByte();
            if (tier != 0) {
                book.bands = new PriceBands(book, tier);
                book.bands.read(input, formatVersion);
            }
            state.updateRestrictions(book);
        }
    }
}
