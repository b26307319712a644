package com.wakefield.wex.matching.snapshot;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.Session;
import com.wakefield.wex.protocol.control.PartitionRules;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The partition's limits, the sweep debts, delistings and the sessions' login histories. */
final class LimitsSection implements SnapshotSection {
    private final MarketState state;

    LimitsSection(MarketState state) {
        this.state = state;
    }

    @Override
    public void write(DataOutput output) throws IOException {
        output.writeInt(state.rules.maxOpenOrders());
        output.writeInt(state.rules.maxSweepOrders());
        state.sweepLimiter.write(output);
        for (OrderBook book : state.books) {
            output.writeBoolean(book.isDelisted);
            output.writeLong(book.referenceTradeCount);
        }
        for (Session session : state.getSessions()) {
            session.sweepLimiter.write(output);
            session.loginHistory.write(output);
            output.writeLong(session.highestRefusedOrderId);
        }
        state.memberSweepDebts.write(output);
    }

    @Override
    public void read(DataInput input, int formatVersion) throws IOException {
        state.rules = new PartitionRules(
                state.rules.version(), state.rules.maxOpenOrdersPerSession(), input.readInt(), input.readInt());
        state.sweepLimiter.read(input);
        for (OrderBook book : state.books) {
            book.isDelisted = input.readBoolean();
            book.referenceTradeCount = input.readLong();
            state.updateRestrictions(book);
        }
        for (Session session : state.getSessions()) {
            session.sweepLimiter.read(input);
            session.loginHistory.read(input, formatVersion == 3 ? input.readUnsignedShort() : input.readInt());
            session.highestRefusedOrderId = formatVersion == 3 ? 0 : input.readLong();
        }
        if (formatVersion >= SnapshotCodec.RULES_5_FORMAT_VERSION) {
            state.memberSweepDebts.read(input);
        }
    }
}
