package com.wakefield.wex.config.market;

import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.config.csv.CsvText;
import com.wakefield.wex.config.text.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** lost-history.csv: each {@link LostHistory} that has led to this configuration, oldest first. */
public record LostHistories(List<LostHistory> rows) {
    public static final String FILE_NAME = "lost-history.csv";

    private static final List<String> COLUMNS = List.of("date", "day_counter", "recovery_number", "time_ms");

    /** Reads the optional {@code file}. */
    public static LostHistories read(Path file) {
        return Files.exists(file) ? parseText(file, TextFiles.read(file)) : new LostHistories(List.of());
    }

    public static LostHistories parse(ConfigFiles files) {
        String text = files.textsByName().get(FILE_NAME);
        return text == null ? new LostHistories(List.of()) : parseText(Path.of(FILE_NAME), text);
    }

    /** Returns {@code files} with {@code row} as the last row. */
    public static ConfigFiles appendRow(ConfigFiles files, LostHistory row) {
        LostHistories earlier = parse(files);
        long timeMs = Math.max(row.timeMs(), earlier.findLastTimeMs() + 1);
        List<LostHistory> rows = new ArrayList<>(earlier.rows);
        rows.add(new LostHistory(row.date(), row.dayCounter(), row.recoveryNumber(), timeMs));
        Map<String, String> texts = new HashMap<>(files.textsByName());
        texts.put(
                FILE_NAME,
                CsvText.format(
                        COLUMNS,
                        rows,
                        lost -> List.of(lost.date(), lost.dayCounter(), lost.recoveryNumber(), lost.timeMs())));
        return new ConfigFiles(files.revision(), texts);
    }

    /** Returns whether a fork has continued {@code day} itself. */
    public boolean includesDay(ClusterDay day) {
        return rows.stream().anyMatch(row -> row.dayCounter() == day.dayCounter());
    }

    /** Returns the time of the last fork, or 0. */
    public long findLastTimeMs() {
        return rows.stream().mapToLong(LostHistory::timeMs).reduce(0, Math::max);
    }

    /** Returns the time of the last fork of a day before {@code day}, or 0. */
    public long findLastTimeMsBefore(ClusterDay day) {
        return rows.stream()
                .filter(row -> row.dayCounter() < day.dayCounter())
                .mapToLong(LostHistory::timeMs)
                .reduce(0, Math::max);
    }

    /** Returns the recovery number, the day's first included, below which a copy of {@code day} is void. */
    public int findMinRecoveryNumber(ClusterDay day) {
        return findHighestNumber(row -> row.appliesTo(day));
    }

    /**
     * Returns a recovery number that the restore of a backup of {@code day} must exceed, or 0. The age of that day
     * covers the forks of itself and of later days, but not that of an older backup, which {@code backup} lacks.
     */
    public int findNumberUnknownTo(LostHistories backup, ClusterDay day) {
        boolean hasOlderFork =
                rows.stream().anyMatch(row -> row.dayCounter() < day.dayCounter() && !backup.rows.contains(row));
        return hasOlderFork ? findHighestNumber(row -> true) + 1 : 0;
    }

    private int findHighestNumber(Predicate<LostHistory> filter) {
        return rows.stream()
                .filter(filter)
                .mapToInt(LostHistory::recoveryNumber)
                .reduce(0, Math::max);
    }

    private static LostHistories parseText(Path file, String text) {
        List<LostHistory> rows = new ArrayList<>();
        try (CsvReader csv = CsvReader.openText(file, text, COLUMNS)) {
            while (csv.nextRow()) {
                rows.add(new LostHistory(
                        csv.getInt(csv.findColumn("date"), 1970_01_01, 9999_12_31),
                        csv.getInt(csv.findColumn("day_counter"), 0, Integer.MAX_VALUE),
                        csv.getInt(csv.findColumn("recovery_number"), 1, LostHistory.MAX_RECOVERY_NUMBER),
                        csv.getLong(csv.findColumn("time_ms"), 1, Long.MAX_VALUE)));
            }
        }
        return new LostHistories(rows);
    }
}
