package com.wakefield.wex.marketdata.itch;

import static com.wakefield.wex.protocol.MarketRules.MAX_PARTITION_COUNT;

import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.auction.HaltReason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the ITCH feed has sent and later messages depend on, although the matcher does not keep it. */
final class Announcements {
    /** Above every match ID. */
    private static final long FIRST_REPLACEMENT_NUMBER = 4_000_000_000_000_000_000L;

    /** By listing index. */
    private final List<SymbolState> symbols = new ArrayList<>();

    private final Map<Long, Long> replacementNumbersByMatchId = new TreeMap<>();
    private long breakCount;

    /**
     * What has been sent of one symbol.
     *
     * @param luldTier as in its directory message, and so is {@code isNewIssue}
     * @param haltReason that of its last trading action
     * @param hasBands whether its last bands were other than zeros
     */
    record SymbolState(int luldTier, boolean isNewIssue, HaltReason haltReason, boolean hasBands) {
        private static final SymbolState INITIAL = new SymbolState(0, false, HaltReason.NONE, false);
    }

    static Announcements read(DataInput input) throws IOException {
        Announcements result = new Announcements();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            result.symbols.add(new SymbolState(
                    input.readByte(), input.readBoolean(), HaltReason.fromCode(input.readByte()), input.readBoolean()));
        }
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            result.replacementNumbersByMatchId.put(input.readLong(), input.readLong());
        }
        result.breakCount = input.readLong();
        return result;
    }

    void write(DataOutput output) throws IOException {
        output.writeInt(symbols.size());
        for (SymbolState symbol : symbols) {
            output.writeByte(symbol.luldTier());
            output.writeBoolean(symbol.isNewIssue());
            output.writeByte(symbol.haltReason().getCode());
            output.writeBoolean(symbol.hasBands());
        }
        output.writeInt(replacementNumbersByMatchId.size());
        for (Map.Entry<Long, Long> entry : replacementNumbersByMatchId.entrySet()) {
            output.writeLong(entry.getKey());
            output.writeLong(entry.getValue());
        }
        output.writeLong(breakCount);
    }

    Announcements createCopy() {
        Announcements copy = new Announcements();
        copy.symbols.addAll(symbols);
        copy.replacementNumbersByMatchId.putAll(replacementNumbersByMatchId);
        copy.breakCount = breakCount;
        return copy;
    }

    SymbolState getSymbol(OrderBook book) {
        return book.getListingIndex() < symbols.size() ? symbols.get(book.getListingIndex()) : SymbolState.INITIAL;
    }

    void recordListing(OrderBook book) {
        SymbolState previous = getSymbol(book);
        boolean isNewIssue = book.isHalted() && book.getOwnHaltReason() == HaltReason.NEW_ISSUE;
        setSymbol(book, new SymbolState(book.getLuldTier(), isNewIssue, previous.haltReason(), previous.hasBands()));
    }

    void recordHaltReason(OrderBook book, HaltReason reason) {
        SymbolState previous = getSymbol(book);
        setSymbol(book, new SymbolState(previous.luldTier(), previous.isNewIssue(), reason, previous.hasBands()));
    }

    void recordBands(OrderBook book) {
        SymbolState previous = getSymbol(book);
        setSymbol(
                book,
                new SymbolState(
                        previous.luldTier(), previous.isNewIssue(), previous.haltReason(), book.getUpperBand() != 0));
    }

    /** A break is final, so the remaining shares of a cross need a number that the day has not had. */
    void recordBreak(long matchId) {
        replacementNumbersByMatchId.put(
                matchId, FIRST_REPLACEMENT_NUMBER + ++breakCount * MAX_PARTITION_COUNT + matchId % MAX_PARTITION_COUNT);
    }

    /** Returns the present number of the trade, or of the cross that ends with it. */
    long getMatchNumber(long matchId) {
        return replacementNumbersByMatchId.getOrDefault(matchId, matchId);
    }

    private void setSymbol(OrderBook book, SymbolState state) {
        while (symbols.size() <= book.getListingIndex()) {
            symbols.add(SymbolState.INITIAL);
        }
        symbols.set(book.getListingIndex(), state);
    }
}
