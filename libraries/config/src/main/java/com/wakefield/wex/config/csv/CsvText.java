package com.wakefield.wex.config.csv;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;

/** Formats the small CSV files of a cluster directory. */
public final class CsvText {
    private CsvText() {}

    public static <T> String format(List<String> columns, Collection<T> rows, Function<T, List<?>> cellsOfRow) {
        return Stream.concat(Stream.of(columns), rows.stream().map(cellsOfRow))
                .map(cells -> CSVFormat.DEFAULT.format(cells.toArray()) + "\n")
                .collect(joining());
    }
}
