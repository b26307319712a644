package com.wakefield.wex.config.csv;

import com.wakefield.wex.config.text.TextFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.agrona.collections.Object2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets a reading of a file share the unchanged rows of the previous one, and skip the parsing if no byte has changed. A
 * garbage collection pauses a node in proportion to the new objects that survive it, and a change of the configuration
 * rereads every row. Thread-safe.
 */
public final class RowInterner<T extends Record> {
    private volatile Map<T, T> previousRows = Map.of();
    private volatile @Nullable Reading<T> lastReading;

    private record Reading<T>(String text, Object context, List<T> rows) {}

    /**
     * Returns the rows that {@code parser} makes of the text of {@code file}, which may depend only on that and
     * {@code context}.
     */
    public List<T> readRows(Path file, Object context, Function<String, List<T>> parser) {
        String text = TextFiles.read(file);
        Reading<T> reading = lastReading;
        if (reading == null
                || !reading.text().equals(text)
                || !reading.context().equals(context)) {
            // ConfigFiles interns its texts too, so the heap has each once.
            reading = new Reading<>(text.intern(), context, parser.apply(text));
            lastReading = reading;
        }
        return new ArrayList<>(reading.rows());
    }

    /** Returns {@code row}, or an equal one of the last {@link #retainRows}. */
    public T internRow(T row) {
        return previousRows.getOrDefault(row, row);
    }

    /** Replaces the shared rows with {@code rows}, and returns them. */
    public List<T> retainRows(List<T> rows) {
        // This map has no object per entry.
        Map<T, T> rowsByValue = new Object2ObjectHashMap<>(2 * rows.size(), 0.5f);
        rows.forEach(row -> rowsByValue.put(row, row));
        previousRows = rowsByValue;
        return rows;
    }
}
