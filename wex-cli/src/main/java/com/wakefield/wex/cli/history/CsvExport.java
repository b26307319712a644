package com.wakefield.wex.cli.history;

import com.wakefield.wex.checker.history.History;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.checker.history.HistoryMerger;
import com.wakefield.wex.checker.history.HistoryReader;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/** Exports one kind of record of histories. */
abstract class CsvExport extends CsvWriter implements HistoryListener {
    private final Predicate<HistoryReader> filter;

    CsvExport(Path file, String header, Predicate<HistoryReader> filter) {
        super(file, header + "\n");
        this.filter = filter;
    }

    /** Writes the records of {@code histories} in the order of their times, and returns the row count. */
    long writeFile(List<? extends History> histories) {
        return writeRows(() -> HistoryMerger.mergeByTime(histories, filter, history -> this));
    }
}
