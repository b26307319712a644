package com.wakefield.wex.config.csv;

import java.util.List;
import java.util.Map;
import org.agrona.collections.Object2ObjectHashMap;

/**
 * Lets a reading of a file share the unchanged rows of the previous one. A garbage collection pauses a node in
 * proportion to the new objects that survive it, and a change of the configuration rereads every row. Thread-safe.
 */
public final class RowInterner<T extends Record> {
    private volatile Map<T, T> previousRows = Map.of();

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
