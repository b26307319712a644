package com.wakefield.wex.load.history;

import com.wakefield.wex.checker.history.History;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.checker.history.HistoryMerger;
import com.wakefield.wex.checker.history.HistoryReader;
import com.wakefield.wex.config.csv.CsvWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Exports one kind of record of histories. */
abstract class CsvExport implements HistoryListener {
    final CsvWriter csv;
    final boolean hasAttributes;
    private final Path file;
    private final Predicate<HistoryReader> filter;

    CsvExport(Path file, List<String> columnNames, List<String> attributeNames, Predicate<HistoryReader> filter) {
        this.csv = new CsvWriter(
                file,
                Stream.concat(columnNames.stream(), attributeNames.stream()).toList());
        this.hasAttributes = !attributeNames.isEmpty();
        this.file = file;
        this.filter = filter;
    }

    final Path getFile() {
        return file;
    }

    /** Writes the records of {@code histories} in the order of their times, and returns the row count. */
    long writeFile(List<? extends History> histories) {
        try (csv) {
            HistoryMerger.mergeByTime(histories, filter, history -> this);
            return csv.commit();
        }
    }
}
