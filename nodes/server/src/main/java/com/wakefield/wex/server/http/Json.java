package com.wakefield.wex.server.http;

import com.fasterxml.jackson.jr.ob.JSON;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Formats responses with Jackson jr, which loads much faster than Jackson's databind. */
public final class Json {
    private Json() {}

    /** Returns one line. A value is a string, number, boolean, or a list or map of values. */
    public static String formatValue(Object value) {
        try {
            return JSON.std.asString(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
