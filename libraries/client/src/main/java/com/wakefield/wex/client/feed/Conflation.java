package com.wakefield.wex.client.feed;

/**
 * How much of each book a subscriber receives, and how often.
 *
 * @param depth the levels per side: 1 or 10
 * @param intervalMs each book is sent at most once per interval; with 0, as soon as it changes
 */
public record Conflation(int depth, int intervalMs) {
    public static final int MAX_INTERVAL_MS = 60_000;

    public Conflation {
        if (depth != Book.TOP_DEPTH && depth != Book.MAX_DEPTH) {
            throw new IllegalArgumentException("depth is " + depth + ", expected 1 or " + Book.MAX_DEPTH);
        }
        if (intervalMs < 0 || intervalMs > MAX_INTERVAL_MS) {
            throw new IllegalArgumentException("interval is " + intervalMs + " ms, expected 0 to " + MAX_INTERVAL_MS);
        }
    }
}
