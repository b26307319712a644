package com.wakefield.wex.admin;

import com.fasterxml.jackson.jr.ob.JSON;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the records of the admin channel to and from JSON, with Jackson jr because it loads quickly. */
final class JsonRecords {
    private JsonRecords() {}

    static String format(Record value) {
        try {
            return JSON.std.asString(value);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot format " + value.getClass().getName() + " as JSON", e);
        }
    }

    static void write(Record value, OutputStream output) {
        try {
            JSON.std.write(value, output);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + value.getClass().getName() + " as JSON", e);
        }
    }

    /** Parses {@code json}, or throws an {@link OperationException} if it is malformed or has a null at any depth. */
    static <T extends Record> T parse(Class<T> type, String json) {
        try {
            T value = JSON.std.beanFrom(type, json);
            requireNoNull(value, "value");
            return value;
        } catch (IOException | ReflectiveOperationException e) {
            throw new OperationException("invalid " + type.getSimpleName() + ": " + e.getMessage(), e);
        }
    }

    private static void requireNoNull(@Nullable Object value, String name)
            throws IOException, ReflectiveOperationException {
        if (value == null) {
            throw new IOException("it has no " + name);
        }
        if (value instanceof Record) {
            for (RecordComponent component : value.getClass().getRecordComponents()) {
                requireNoNull(component.getAccessor().invoke(value), component.getName());
            }
        } else if (value instanceof Map<?, ?> map) {
            requireNoNull(map.values(), name);
        } else if (value instanceof Iterable<?> elements) {
            for (Object element : elements) {
                requireNoNull(element, "element in " + name);
            }
        }
    }
}
