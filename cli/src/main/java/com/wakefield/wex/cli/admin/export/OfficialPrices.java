package com.wakefield.wex.cli.admin.export;

import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.config.csv.CsvWriter;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/** prices.csv: the official open, high, low and close of each symbol, from its trades in their order. */
public final class OfficialPrices {
    private static final List<String> COLUMN_NAMES =
            List.of("symbol", "open", "high", "low", "close", "volume", "trade_count");

    private final Long2ObjectHashMap<Summary> summariesBySymbol = new Long2ObjectHashMap<>();

    private static final class Summary {
        int open;
        int high;
        int low;
        int close;
        long volume;
        long tradeCount;
    }

    /** An opening auction has a day's first trades and a closing auction its last, so neither is a special case. */
    public void addTrade(long symbol, int price, int quantity) {
        Summary summary = summariesBySymbol.computeIfAbsent(symbol, unused -> new Summary());
        boolean isFirst = summary.tradeCount++ == 0;
        summary.open = isFirst ? price : summary.open;
        summary.high = Math.max(summary.high, price);
        summary.low = isFirst ? price : Math.min(summary.low, price);
        summary.close = price;
        summary.volume += quantity;
    }

    /** Adds the symbols of another partition. */
    public synchronized void addAll(OfficialPrices other) {
        summariesBySymbol.putAll(other.summariesBySymbol);
    }

    /** Returns whether {@code file} has the recorded price of each symbol that has not traded. */
    static boolean hasUntradedCloses(Path file, List<SymbolStatus> symbols) {
        Map<String, Integer> closesBySymbol = new HashMap<>();
        try (CsvReader csv = CsvReader.open(file, "symbol", "close")) {
            while (csv.nextRow()) {
                int column = csv.findColumn("close");
                closesBySymbol.put(
                        CsvWriter.removeApostrophe(csv.getText(csv.findColumn("symbol"))),
                        csv.isEmpty(column) ? 0 : csv.parseValue(column, Prices::parse));
            }
        } catch (InputException e) {
            return false;
        }
        return symbols.stream()
                .filter(status -> status.tradeCount() == 0 && status.referencePriceAtClose() >= 0)
                .allMatch(status -> closesBySymbol.getOrDefault(Symbols.decode(status.symbol()), 0)
                        == status.referencePriceAtClose());
    }

    /** Leaves out the symbols that a partition has listed after its close, which are for the next day. */
    static Stream<SymbolStatus> selectDaysSymbols(List<SymbolStatus> symbols) {
        boolean hasRecordedClose = symbols.stream().anyMatch(status -> status.referencePriceAtClose() >= 0);
        return symbols.stream().filter(status -> !hasRecordedClose || status.referencePriceAtClose() >= 0);
    }

    /**
     * Writes a row for each of {@code symbols} that was listed at the close or has traded. Without a trade, the close
     * is the reference price of that time.
     */
    public void writeFile(Path file, List<SymbolStatus> symbols) {
        List<SymbolStatus> sortedSymbols = symbols.stream()
                .filter(status -> getUntradedClose(status) > 0 || status.tradeCount() > 0)
                .sorted(Comparator.comparing(status -> Symbols.decode(status.symbol())))
                .toList();
        try (CsvWriter csv = new CsvWriter(file, COLUMN_NAMES)) {
            for (SymbolStatus status : sortedSymbols) {
                Summary summary = summariesBySymbol.getOrDefault(status.symbol(), new Summary());
                csv.addSymbol(status.symbol());
                csv.addOptionalPrice(summary.open);
                csv.addOptionalPrice(summary.high);
                csv.addOptionalPrice(summary.low);
                csv.addOptionalPrice(summary.tradeCount == 0 ? getUntradedClose(status) : summary.close);
                csv.addNumber(summary.volume);
                csv.addNumber(summary.tradeCount);
                csv.endRow();
            }
            csv.commit();
        }
    }

    /** No close is recorded on a day that never opened, or that an earlier release closed. */
    private static int getUntradedClose(SymbolStatus status) {
        int currentPrice = status.delisted() ? 0 : status.referencePrice();
        return status.referencePriceAtClose() >= 0 ? status.referencePriceAtClose() : currentPrice;
    }
}
