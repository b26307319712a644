package com.wakefield.wex.partition.reports;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One value per session, created on first use. Sessions are small integers, so an array saves a map's cache misses. */
public final class SessionTable<T> {
    private final Supplier<T> valueFactory;
    private final List<@Nullable T> values = new ArrayList<>();

    public SessionTable(Supplier<T> valueFactory) {
        this.valueFactory = valueFactory;
    }

    public T get(int session) {
        T value = session < values.size() ? values.get(session) : null;
        if (value == null) {
            value = valueFactory.get();
            set(session, value);
        }
        return value;
    }

    public void set(int session, T value) {
        while (values.size() <= session) {
            values.add(null);
        }
        values.set(session, value);
    }

    /** Returns the sessions that have a value, in ascending order. */
    public int[] getSessions() {
        return IntStream.range(0, values.size())
                .filter(session -> values.get(session) != null)
                .toArray();
    }
}
