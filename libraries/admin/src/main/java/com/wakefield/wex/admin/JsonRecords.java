package com.wakefield.wex.admin;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.jr.ob.JSON;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the records of the admin channel to and from JSON, with Jackson jr because it loads quickly. */
final class JsonRecords {
    /** The text of a configuration file is one string, so only the channel limits a string's length. */
    private static final JSON MAPPER = JSON.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxStringLength(Integer.MAX_VALUE)
                            .build())
                    .build())
            .build();

    private JsonRecords() {}

    static String format(Record value) {
        try {
            return MAPPER.asString(value);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot format " + value.getClass().getName() + " as JSON", e);
        }
    }

    static void write(Record value, OutputStream output) {
        try {
            MAPPER.write(value, output);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + value.getClass().getName() + " as JSON", e);
        }
    }

    /**
     * Parses {@code json}, a string or a stream, or throws an {@link OperationException} if it is malformed or has a
     * null at any depth.
     */
    static <T extends Record> T parse(Class<T> type, Object json) {
        try {
            T value = MAPPER.beanFrom(type, json);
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
