package com.wakefield.wex.load.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.config.text.InputException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Subscribers with the same behavior.
 *
 * @param symbolCount the symbols of each subscriber, drawn by their share of the load, or {@link #ALL_SYMBOLS}
 * @param deepPercent the share of subscribers that take ten levels instead of the top of book
 * @param readBytesPerSecond 0 for no limit
 * @param stallMs each subscriber alternately reads and stops reading for this long; 0 for no stalls
 * @param stallHoldMs a stall that would end less than this long before the end of the peak lasts until then
 */
public record SubscriberGroup(
        String name,
        int count,
        int symbolCount,
        int deepPercent,
        int intervalMs,
        int readBytesPerSecond,
        int stallMs,
        int stallHoldMs) {
    public static final int ALL_SYMBOLS = 0;

    private static final List<String> COLUMNS = List.of(
            "group",
            "count",
            "symbols",
            "deep_percent",
            "interval_ms",
            "read_bytes_per_second",
            "stall_ms",
            "stall_hold_ms");
    private static final int MAX_COUNT = 1_000_000;
    private static final int MAX_STALL_MS = 30_000;
    private static final int MIN_READ_BYTES_PER_SECOND = 1_000;
    private static final int DEFAULT_SYMBOL_COUNT = 10;
    private static final int DEFAULT_DEEP_PERCENT = 10;
    private static final int DEFAULT_INTERVAL_MS = 100;

    /** Returns the default mix: 30% read only 5 kB/s, 10% stall for 5 s at a time, and the rest are healthy. */
    public static List<SubscriberGroup> createDefaults(int subscriberCount) {
        int slowCount = (int) (subscriberCount * 3L / 10);
        int stallingCount = subscriberCount / 10;
        return List.of(
                createDefault("healthy", subscriberCount - slowCount - stallingCount, 0, 0),
                createDefault("slow", slowCount, 5_000, 0),
                createDefault("stalling", stallingCount, 0, 5_000));
    }

    /** Reads a CSV file with one group per row, or throws an {@link InputException}; see docs/market-data.md. */
    public static List<SubscriberGroup> readFile(Path file) {
        Map<String, SubscriberGroup> groups = new LinkedHashMap<>();
        try (CsvReader csv = CsvReader.open(file, "group", "count")) {
            csv.rejectMisspelledColumns(COLUMNS);
            String lastName = "";
            while (csv.nextRow()) {
                SubscriberGroup group = readRow(csv);
                if (groups.put(group.name, group) != null) {
                    throw csv.createError("the group's name is already used by an earlier row");
                }
                lastName = group.name;
            }
            if (groups.size() > 1) {
                csv.rejectTotalRow(lastName);
            }
        }
        if (groups.isEmpty()) {
            throw new InputException(file, "the file has no subscriber groups");
        }
        return List.copyOf(groups.values());
    }

    boolean isHealthy() {
        return readBytesPerSecond == 0 && stallMs == 0;
    }

    /** Returns whether a stall that is due to end {@code untilPeakEndNs} before the end of the peak continues. */
    boolean holdsStall(long untilPeakEndNs) {
        return stallHoldMs > 0 && untilPeakEndNs < MILLISECONDS.toNanos(stallHoldMs);
    }

    private static SubscriberGroup createDefault(String name, int count, int readBytesPerSecond, int stallMs) {
        return new SubscriberGroup(
                name,
                count,
                DEFAULT_SYMBOL_COUNT,
                DEFAULT_DEEP_PERCENT,
                DEFAULT_INTERVAL_MS,
                readBytesPerSecond,
                stallMs,
                0);
    }

    private static SubscriberGroup readRow(CsvReader csv) {
        boolean allSymbols = csv.getText(csv.findColumn("symbols")).equalsIgnoreCase("all");
        return new SubscriberGroup(
                csv.getRequiredText(csv.findColumn("group")),
                csv.getInt(csv.findColumn("count"), 1, MAX_COUNT),
                allSymbols ? ALL_SYMBOLS : readOptionalInt(csv, "symbols", 1, MAX_COUNT, DEFAULT_SYMBOL_COUNT),
                readOptionalInt(csv, "deep_percent", 0, 100, DEFAULT_DEEP_PERCENT),
                readOptionalInt(csv, "interval_ms", 0, Conflation.MAX_INTERVAL_MS, DEFAULT_INTERVAL_MS),
                readOptionalInt(csv, "read_bytes_per_second", MIN_READ_BYTES_PER_SECOND, Integer.MAX_VALUE, 0),
                readOptionalInt(csv, "stall_ms", 0, MAX_STALL_MS, 0),
                readOptionalInt(csv, "stall_hold_ms", 0, MAX_STALL_MS, 0));
    }

    private static int readOptionalInt(CsvReader csv, String columnName, int min, int max, int defaultValue) {
        int column = csv.findColumn(columnName);
        return csv.isEmpty(column) ? defaultValue : csv.getInt(column, min, max);
    }
}
