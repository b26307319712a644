package com.wakefield.wex.marketdata.websocket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.jr.ob.JSON;
import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.protocol.Symbols;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A client's JSON message. Every method throws {@link IllegalArgumentException}, naming the field, on invalid input.
 */
final class FeedRequest {
    private static final JSON READER = JSON.std.without(JSON.Feature.FAIL_ON_DUPLICATE_MAP_KEYS);
    private static final int DEFAULT_INTERVAL_MS = 100;

    /** Leaves room in 64 bits of nanoseconds. */
    private static final long MAX_PROBE_TIME_MS = 8_000_000_000_000L;

    private final Map<?, ?> root;

    FeedRequest(String text) {
        try (JsonParser parser = READER.createParser(text)) {
            root = parser.nextToken() != null && READER.anyFrom(parser) instanceof Map<?, ?> fields ? fields : Map.of();
            if (parser.nextToken() != null) {
                throw new IllegalArgumentException("invalid JSON: text follows the first value");
            }
        } catch (JacksonException e) {
            throw new IllegalArgumentException("invalid JSON: " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Makes the JVM load the classes that parsing a request needs. */
    static void loadParserClasses() {
        new FeedRequest("{\"type\":\"subscribe\",\"symbols\":[\"A\"],\"min_sequences\":{\"A\":1}}").getSymbols();
    }

    /** Rejects fields other than {@code type} and {@code names}, so that a misspelled option is not ignored. */
    void checkFieldNames(String... names) {
        root.keySet().forEach(name -> {
            if (!name.equals("type") && !List.of(names).contains(name)) {
                throw new IllegalArgumentException("unknown field '" + name + "', expected " + List.of(names));
            }
        });
    }

    String getText(String name) {
        return requireText(root.get(name), name);
    }

    /** Returns the wire form of a symbol, or 0 if the field is absent. */
    long getOptionalSymbol(String name) {
        return root.containsKey(name) ? Symbols.encode(getText(name)) : 0;
    }

    Conflation getConflation() {
        return new Conflation((int) getInteger(root, "depth", Book.TOP_DEPTH, Book.MAX_DEPTH), (int)
                getInteger(root, "interval_ms", DEFAULT_INTERVAL_MS, Conflation.MAX_INTERVAL_MS));
    }

    /** Returns the wire forms of the field {@code symbols}, or only {@link Symbols#ALL}. */
    List<Long> getSymbols() {
        Object symbols = root.get("symbols");
        if ("all".equals(symbols)) {
            return List.of(Symbols.ALL);
        }
        if (!(symbols instanceof List<?> elements)) {
            throw new IllegalArgumentException("symbols must be an array of strings, or \"all\"");
        }
        return elements.stream()
                .map(symbol -> Symbols.encode(requireText(symbol, "each symbol")))
                .toList();
    }

    /** Returns {@code min_sequences} by symbol, or nothing if {@code trading_day} says that they are of another day. */
    Map<Long, Long> getMinSequences(int tradingDay) {
        Object value = root.containsKey("min_sequences") ? root.get("min_sequences") : Map.of();
        if (!(value instanceof Map<?, ?> minSequences)) {
            throw new IllegalArgumentException("min_sequences must be an object");
        }
        Map<Long, Long> sequences = new LinkedHashMap<>();
        for (Object key : minSequences.keySet()) {
            String symbol = key.toString();
            sequences.put(Symbols.encode(symbol), getInteger(minSequences, symbol, 0, Long.MAX_VALUE));
        }
        return getInteger(root, "trading_day", tradingDay, Integer.MAX_VALUE) == tradingDay ? sequences : Map.of();
    }

    /** Accepts a fraction, which {@code performance.now()} has. */
    long getProbeTimeNs() {
        if (!(root.get("time_ms") instanceof Number value)
                || value.doubleValue() < 0
                || value.doubleValue() > MAX_PROBE_TIME_MS) {
            throw new IllegalArgumentException("time_ms must be a number from 0 to " + MAX_PROBE_TIME_MS);
        }
        return MILLISECONDS.toNanos(value.longValue());
    }

    private static String requireText(@Nullable Object value, String description) {
        if (!(value instanceof String text)) {
            throw new IllegalArgumentException(description + " must be a string");
        }
        return text;
    }

    private static long getInteger(Map<?, ?> parent, String name, long defaultValue, long max) {
        if (!parent.containsKey(name)) {
            return defaultValue;
        }
        if (!(parent.get(name) instanceof Number value)
                || !(value instanceof Integer || value instanceof Long)
                || value.longValue() < 0
                || value.longValue() > max) {
            throw new IllegalArgumentException(name + " must be an integer from 0 to " + max);
        }
        return value.longValue();
    }
}
