package com.wakefield.wex.config.market;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.config.csv.CsvText;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * lost-history.csv: the latest restore, or promotion with a loss. The site that it replaced may have begun later days,
 * of which nothing is known here. So {@code wex admin next-day} gives each such date new numbers.
 *
 * @param date YYYYMMDD by the clock, in the exchange's time zone
 * @param recoveryNumber above all that the replaced site can have used on any day
 */
public record LostHistory(int date, int recoveryNumber) {
    public static final String FILE_NAME = "lost-history.csv";

    /** A site is assumed to begin no date further ahead of the clock. */
    private static final int MAX_LEAD_DAYS = 10;

    /** Leaves the rest of a {@code RecoveryInput}'s 16 bits to a restore of a day that starts from this number. */
    private static final int MAX_RECOVERY_NUMBER = 35_000;

    private static final List<String> COLUMNS = List.of("date", "recovery_number");

    /** {@code forkNumber} is the recovery number with which the current day of {@code config} continues. */
    public static LostHistory create(ClusterConfig config, int forkNumber, Instant now) {
        LocalDate date = LocalDate.ofInstant(now, config.settings().timeZone());
        return new LostHistory(
                Integer.parseInt(date.format(DateTimeFormatter.BASIC_ISO_DATE)),
                Math.min(MAX_RECOVERY_NUMBER, config.getFirstRecoveryNumber() + forkNumber));
    }

    /** Reads the optional file of {@code directory}. */
    public static Optional<LostHistory> read(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        try (CsvReader csv = CsvReader.open(file, COLUMNS.toArray(String[]::new))) {
            if (!csv.nextRow()) {
                throw csv.createError("expected one row");
            }
            return Optional.of(new LostHistory(
                    csv.getInt(csv.findColumn("date"), 1970_01_01, 9999_12_31),
                    csv.getInt(csv.findColumn("recovery_number"), 1, MAX_RECOVERY_NUMBER)));
        }
    }

    /** Returns {@code files} with this record in place of any earlier one. */
    public ConfigFiles addTo(ConfigFiles files) {
        Map<String, String> texts = new HashMap<>(files.textsByName());
        texts.put(FILE_NAME, CsvText.format(COLUMNS, List.of(this), row -> List.of(row.date, row.recoveryNumber)));
        return new ConfigFiles(files.revision(), texts);
    }

    /**
     * Returns whether the replaced site may have begun {@code tradingDay}. While {@code today} is near the loss, any
     * date counts, because the dates of a rehearsal do not follow the clock.
     */
    public boolean mayInclude(int tradingDay, LocalDate today) {
        LocalDate lastDate = ClusterDay.parseDate(date).plusDays(MAX_LEAD_DAYS);
        return !today.isAfter(lastDate) || !ClusterDay.parseDate(tradingDay).isAfter(lastDate);
    }
}
