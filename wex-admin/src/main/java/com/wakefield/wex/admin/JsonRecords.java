package com.wakefield.wex.admin;

import com.fasterxml.jackson.jr.ob.JSON;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;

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

    /** Parses {@code json}, or throws an {@link OperationException} if it is malformed or lacks a component. */
    static <T extends Record> T parse(Class<T> type, String json) {
        try {
            T value = JSON.std.beanFrom(type, json);
            for (RecordComponent component : type.getRecordComponents()) {
                if (value == null || component.getAccessor().invoke(value) == null) {
                    throw new IOException("it has no " + component.getName());
                }
            }
            return value;
        } catch (IOException | ReflectiveOperationException e) {
            throw new OperationException("invalid " + type.getSimpleName() + ": " + e.getMessage(), e);
        }
    }
}
