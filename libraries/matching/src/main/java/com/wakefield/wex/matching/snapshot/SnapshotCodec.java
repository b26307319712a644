package com.wakefield.wex.matching.snapshot;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.control.PartitionRules;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/**
 * Writes and reads a {@link MarketState}: a header with the symbols, then one {@link SnapshotSection} per feature. The
 * bytes depend only on the journal, never on handles or hash seeds. The caller checksums them.
 */
public final class SnapshotCodec {
    /** The first format with the state that only version 5 of the matching rules needs. */
    public static final int RULES_5_FORMAT_VERSION = 6;

    private static final int FORMAT_VERSION = 6;
    private static final int MIN_FORMAT_VERSION = 2;

    private final MarketState state;
    private final List<Entry> entries;

    public SnapshotCodec(MarketState state) {
        this.state = state;
        entries = List.of(
                new Entry(2, new OrdersSection(state)),
                new Entry(2, new MassCancelsSection(state)),
                new Entry(2, new RestrictionsSection(state)),
                new Entry(3, new LimitsSection(state)),
                new Entry(5, new RecoverySection(state)),
                new Entry(5, new AuctionsSection(state)),
                new Entry(5, new MemberNamesSection(state)),
                new Entry(5, new TradeBreaksSection(state)),
                new Entry(5, new VolatilitySection(state)),
                new Entry(RULES_5_FORMAT_VERSION, new MemberCancelsSection(state)),
                new Entry(RULES_5_FORMAT_VERSION, new ClosingPricesSection(state)));
    }

    public void write(DataOutput output) throws IOException {
        output.writeInt(FORMAT_VERSION);
        output.writeInt(state.rules.version());
        output.writeInt(state.tradingDay);
        output.writeInt(state.partition);
        output.writeInt(state.rules.maxOpenOrdersPerSession());
        output.writeLong(state.exchangeOrderCount);
        output.writeLong(state.matchCount);
        output.writeInt(state.books.size());
        for (OrderBook book : state.books) {
            output.writeLong(book.getSymbol());
            output.writeInt(book.getReferencePrice());
            book.writeCounters(output);
        }
        for (Entry entry : entries) {
            entry.section().write(output);
        }
    }

    public void read(DataInput input) throws IOException {
        int formatVersion = readVersion(input, "format", MIN_FORMAT_VERSION, FORMAT_VERSION);
        int rulesVersion = readVersion(input, "rules", MarketRules.MIN_VERSION, MarketRules.VERSION);
        state.tradingDay = input.readInt();
        state.partition = input.readInt();
        state.rules =
                new PartitionRules(rulesVersion, input.readInt(), PartitionRules.UNLIMITED, PartitionRules.UNLIMITED);
        state.exchangeOrderCount = input.readLong();
        state.matchCount = input.readLong();
        state.recoveryNumber = Recoveries.getRecoveryNumber(state.exchangeOrderCount);
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            state.findOrAddBook(input.readLong(), input.readInt()).readCounters(input);
        }
        for (Entry entry : entries) {
            if (formatVersion >= entry.firstFormatVersion()) {
                entry.section().read(input, formatVersion);
            }
        }
    }

    /** Reads a constant that was written by its name. */
    public static <E extends Enum<E>> E readEnum(DataInput input, Class<E> type) throws IOException {
        String name = input.readUTF();
        try {
            return Enum.valueOf(type, name);
        } catch (IllegalArgumentException e) {
            throw new IOException("snapshot has unknown " + type.getSimpleName() + " '" + name + "'", e);
        }
    }

    private static int readVersion(DataInput input, String name, int minVersion, int maxVersion) throws IOException {
        int version = input.readInt();
        if (version < minVersion || version > maxVersion) {
            throw new IOException(
                    "snapshot has " + name + " version " + version + ", expected " + minVersion + " to " + maxVersion);
        }
        return version;
    }

    private record Entry(int firstFormatVersion, SnapshotSection section) {}
}
