package com.wakefield.wex.config.market;

import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.config.csv.CsvText;
import com.wakefield.wex.config.text.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** ended-days.csv: what {@code wex admin next-day} must know of the days since the last that had orders, in order. */
public final class EndedDaysFile {
    public static final String NAME = "ended-days.csv";

    private static final List<String> COLUMNS = List.of("trading_day", "recovery_number", "partitions", "fix_shards");

    /** One row. {@code tradingDay} is YYYYMMDD, and {@code recoveryNumber} the highest whose ranges the day used. */
    public record EndedDay(int tradingDay, int recoveryNumber, int partitionCount, int fixShardCount) {}

    private EndedDaysFile() {}

    public static void write(Path directory, List<EndedDay> days) {
        TextFiles.write(
                directory.resolve(NAME),
                CsvText.format(
                        COLUMNS,
                        days,
                        day -> List.of(day.tradingDay, day.recoveryNumber, day.partitionCount, day.fixShardCount)));
    }

    /** Reads the optional file of {@code directory}. */
    public static List<EndedDay> read(Path directory) {
        List<EndedDay> days = new ArrayList<>();
        if (Files.exists(directory.resolve(NAME))) {
            try (CsvReader csv = CsvReader.open(directory.resolve(NAME), COLUMNS.toArray(String[]::new))) {
                while (csv.nextRow()) {
                    days.add(new EndedDay(
                            csv.getInt(csv.findColumn("trading_day"), 0, Integer.MAX_VALUE),
                            csv.getInt(csv.findColumn("recovery_number"), 0, Integer.MAX_VALUE - 1),
                            csv.getInt(csv.findColumn("partitions"), 1, Integer.MAX_VALUE),
                            csv.getInt(csv.findColumn("fix_shards"), 0, Integer.MAX_VALUE)));
                }
            }
        }
        return days;
    }
}
