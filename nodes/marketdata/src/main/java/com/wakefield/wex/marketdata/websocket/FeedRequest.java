package com.wakefield.wex.marketdata.websocket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.protocol.Symbols;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A client's JSON message. Every method throws {@link IllegalArgumentException}, naming the field, on invalid input.
 */
final class FeedRequest {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final int DEFAULT_INTERVAL_MS = 100;

    /** Leaves room in 64 bits of nanoseconds. */
    private static final long MAX_PROBE_TIME_MS = 8_000_000_000_000L;

    private final JsonNode root;

    FeedRequest(String text) {
        try {
            root = MAPPER.readTree(text);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("invalid JSON: " + e.getOriginalMessage(), e);
        }
    }

    /** Makes the JVM load the classes that parsing a request needs. */
    static void loadParserClasses() {
        new FeedRequest("{\"type\":\"subscribe\",\"symbols\":[\"A\"],\"min_sequences\":{\"A\":1}}").getSymbols();
    }

    /** Rejects fields other than {@code type} and {@code names}, so that a misspelled option is not ignored. */
    void checkFieldNames(String... names) {
        root.fieldNames().forEachRemaining(name -> {
            if (!name.equals("type") && !List.of(names).contains(name)) {
                throw new IllegalArgumentException("unknown field '" + name + "', expected " + List.of(names));
            }
        });
    }

    String getText(String name) {
        return requireText(root.path(name), name);
    }

    Conflation getConflation() {
        return new Conflation((int) getInteger(root, "depth", Book.TOP_DEPTH, Book.MAX_DEPTH), (int)
                getInteger(root, "interval_ms", DEFAULT_INTERVAL_MS, Conflation.MAX_INTERVAL_MS));
    }

    /** Returns the wire forms of the field {@code symbols}, or only {@link Symbols#ALL}. */
    List<Long> getSymbols() {
        JsonNode symbols = root.path("symbols");
        if ("all".equals(symbols.textValue())) {
            return List.of(Symbols.ALL);
        }
        if (!symbols.isArray()) {
            throw new IllegalArgumentException("symbols must be an array of strings, or \"all\"");
        }
        return symbols.valueStream()
                .map(symbol -> Symbols.encode(requireText(symbol, "each symbol")))
                .toList();
    }

    /** Returns {@code min_sequences} by symbol, or nothing if {@code trading_day} says that they are of another day. */
    Map<Long, Long> getMinSequences(int tradingDay) {
        JsonNode minSequences = root.path("min_sequences");
        if (!minSequences.isMissingNode() && !minSequences.isObject()) {
            throw new IllegalArgumentException("min_sequences must be an object");
        }
        Map<Long, Long> sequences = new LinkedHashMap<>();
        minSequences
                .fieldNames()
                .forEachRemaining(symbol ->
                        sequences.put(Symbols.encode(symbol), getInteger(minSequences, symbol, 0, Long.MAX_VALUE)));
        return getInteger(root, "trading_day", tradingDay, Integer.MAX_VALUE) == tradingDay ? sequences : Map.of();
    }

    /** Accepts a fraction, which {@code performance.now()} has. */
    long getProbeTimeNs() {
        JsonNode value = root.path("time_ms");
        if (!value.isNumber() || value.doubleValue() < 0 || value.doubleValue() > MAX_PROBE_TIME_MS) {
            throw new IllegalArgumentException("time_ms must be a number from 0 to " + MAX_PROBE_TIME_MS);
        }
        return MILLISECONDS.toNanos(value.longValue());
    }

    private static String requireText(JsonNode value, String description) {
        if (!value.isTextual()) {
            throw new IllegalArgumentException(description + " must be a string");
        }
        return value.textValue();
    }

    private static long getInteger(JsonNode parent, String name, long defaultValue, long max) {
        JsonNode value = parent.path(name);
        if (value.isMissingNode()) {
            return defaultValue;
        }
        if (!value.isIntegralNumber()
                || !value.canConvertToLong()
                || value.longValue() < 0
                || value.longValue() > max) {
            throw new IllegalArgumentException(name + " must be an integer from 0 to " + max);
        }
        return value.longValue();
    }
}
