package com.wakefield.wex.config.market;

import static com.wakefield.wex.protocol.MarketRules.MAX_SYMBOLS_PER_PARTITION;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.config.csv.RowInterner;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.Names;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;

/**
 * symbols.csv: {@code symbol,reference_price}, optionally {@code weight}, {@code collar_percent} and {@code luld_tier},
 * and in a cluster also {@code partition} and {@code pinned}.
 */
public final class SymbolsFile {
    public static final String NAME = "symbols.csv";

    private static final Pattern PERCENT = Pattern.compile("(100(\\.0+)?|\\d{1,2}(\\.\\d{1,2}0*)?) ?%?");
    private static final RowInterner<Listing> INTERNER = new RowInterner<>();

    private SymbolsFile() {}

    /** Reads a user's or a workload's file. Partitions are unassigned; without a weight column every weight is 1. */
    public static List<Listing> read(Path file) {
        try (CsvReader csv = CsvReader.open(file, "symbol", "reference_price")) {
            List<Listing> listings = readRows(file, csv, () -> NodeConfig.NO_PARTITION);
            Names.findSymbolConflict(
                            List.of(), listings.stream().map(Listing::symbol).toList())
                    .ifPresent(conflict -> {
                        throw new InputException(file, conflict);
                    });
            if (listings.size() > 1) {
                csv.rejectTotalRow(listings.get(listings.size() - 1).symbol());
            }
            return listings;
        }
    }

    /** Writes {@code listings}, with a partition column if they are assigned to partitions. */
    public static void write(Path file, List<Listing> listings) {
        boolean assigned = listings.stream().anyMatch(listing -> listing.partition() != NodeConfig.NO_PARTITION);
        boolean hasCollars = listings.stream().anyMatch(listing -> listing.collarBasisPoints() != 0);
        boolean hasPins = listings.stream().anyMatch(Listing::pinned);
        boolean hasTiers = listings.stream().anyMatch(listing -> listing.luldTier() != 0);
        StringBuilder text = new StringBuilder("symbol,reference_price,weight")
                .append(assigned ? ",partition" : "")
                .append(hasPins ? ",pinned" : "")
                .append(hasCollars ? ",collar_percent" : "")
                .append(hasTiers ? ",luld_tier\n" : "\n");
        for (Listing listing : listings) {
            String weight =
                    BigDecimal.valueOf(listing.weight()).stripTrailingZeros().toPlainString();
            text.append(CSVFormat.DEFAULT.format(listing.symbol(), Prices.format(listing.referencePrice()), weight))
                    .append(assigned ? "," + listing.partition() : "")
                    .append(hasPins ? "," + listing.pinned() : "")
                    .append(hasCollars ? "," + BigDecimal.valueOf(listing.collarBasisPoints(), 2) : "")
                    .append(hasTiers ? "," + listing.luldTier() + "\n" : "\n");
        }
        TextFiles.write(file, text);
    }

    /**
     * Converts a percentage, such as {@code 7.5} or {@code 7.5%}, to basis points.
     *
     * @throws IllegalArgumentException if it is not from 0 to 100 with at most two decimal places
     */
    public static int parseCollarPercent(String text) {
        Matcher percent = PERCENT.matcher(text);
        if (!percent.matches()) {
            throw new IllegalArgumentException(
                    "'" + text + "' must be from 0 to 100 with at most two decimal places, such as 7.5");
        }
        return new BigDecimal(percent.group(1)).movePointRight(2).intValueExact();
    }

    public static int parseLuldTier(String text) {
        if (!text.matches("[012]")) {
            throw new IllegalArgumentException("tier '" + text + "' must be 1 or 2, or 0 for no price bands");
        }
        return Integer.parseInt(text);
    }

    /** Reads a cluster's file, which assigns every symbol to one of {@code partitionCount} partitions. */
    public static List<Listing> readAssigned(Path file, int partitionCount) {
        return INTERNER.readRows(file, partitionCount, text -> parseAssigned(file, text, partitionCount));
    }

    private static List<Listing> parseAssigned(Path file, String text, int partitionCount) {
        try (CsvReader csv = CsvReader.openText(file, text, List.of("symbol", "reference_price", "partition"))) {
            int partitionColumn = csv.findColumn("partition");
            int[] symbolCounts = new int[partitionCount];
            return readRows(file, csv, () -> {
                int partition = csv.getInt(partitionColumn, 0, partitionCount - 1);
                if (++symbolCounts[partition] > MAX_SYMBOLS_PER_PARTITION) {
                    throw csv.createError(
                            "partition " + partition + " has more than " + MAX_SYMBOLS_PER_PARTITION + " symbols");
                }
                return partition;
            });
        }
    }

    private static List<Listing> readRows(Path file, CsvReader csv, IntSupplier partitionReader) {
        csv.rejectMisspelledColumns(List.of("weight", "collar_percent", "luld_tier", "pinned"));
        int symbolColumn = csv.findColumn("symbol");
        int priceColumn = csv.findColumn("reference_price");
        int weightColumn = csv.findColumn("weight");
        int collarColumn = csv.findColumn("collar_percent");
        int tierColumn = csv.findColumn("luld_tier");
        int pinnedColumn = csv.findColumn("pinned");
        List<Listing> listings = new ArrayList<>();
        while (csv.nextRow()) {
            String symbol = csv.parseValue(symbolColumn, SymbolsFile::parseSymbol);
            csv.requireUnique("symbol " + symbol);
            int price = csv.parseValue(priceColumn, SymbolsFile::parseReferencePrice);
            double weight =
                    weightColumn == CsvReader.NO_COLUMN ? 1 : csv.parseValue(weightColumn, SymbolsFile::parseWeight);
            int collar = csv.isEmpty(collarColumn) ? 0 : csv.parseValue(collarColumn, SymbolsFile::parseCollarPercent);
            int tier = csv.isEmpty(tierColumn) ? 0 : csv.parseValue(tierColumn, SymbolsFile::parseLuldTier);
            int partition = partitionReader.getAsInt();
            boolean isPinned = partition != NodeConfig.NO_PARTITION
                    && !csv.isEmpty(pinnedColumn)
                    && csv.parseValue(pinnedColumn, SymbolsFile::parsePinned);
            listings.add(INTERNER.internRow(new Listing(symbol, price, weight, partition, collar, tier, isPinned)));
        }
        if (listings.stream().noneMatch(listing -> listing.weight() > 0)) {
            throw new InputException(file, "expected at least one symbol with a weight above 0");
        }
        return INTERNER.retainRows(listings);
    }

    private static boolean parsePinned(String text) {
        if (!text.matches("(?i)true|false")) {
            throw new IllegalArgumentException("'" + text + "' must be true or false");
        }
        return Boolean.parseBoolean(text);
    }

    /** The rule on the first character keeps a spreadsheet from reading an exported symbol as a formula. */
    public static String parseSymbol(String text) {
        String symbol = Symbols.decode(Symbols.encode(text));
        if (!Character.isLetterOrDigit(symbol.charAt(0))) {
            throw new IllegalArgumentException("symbol '" + symbol + "' must start with a letter or a digit");
        }
        return symbol;
    }

    /** Converts dollars, such as {@code 10.25} or {@code $142.665}. A last sale need not be on a tick. */
    public static int parseReferencePrice(String text) {
        int price = Prices.parse(text.replaceFirst("^\\$", ""));
        if (price < 1 || price > Prices.MAX_PRICE) {
            throw new IllegalArgumentException(
                    "price '" + text + "' must be from 0.0001 to " + Prices.format(Prices.MAX_PRICE));
        }
        return price;
    }

    public static double parseWeight(String text) {
        if (!text.matches("(\\d{1,18}(\\.\\d*)?|\\.\\d+)([eE][-+]?\\d{1,2})?")) {
            throw new IllegalArgumentException("'" + text + "' must be a decimal number of at least 0, such as 0.027");
        }
        return Double.parseDouble(text);
    }
}
