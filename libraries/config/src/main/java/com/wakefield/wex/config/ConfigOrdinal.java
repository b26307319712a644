package com.wakefield.wex.config;

import static java.util.Comparator.comparingLong;

import java.util.Comparator;

/**
 * Orders a cluster's configurations. The day precedes the revision, so no change can put an earlier day back. Only a
 * restore does, also on hosts that still have the lost cluster's files.
 */
public record ConfigOrdinal(long restoreTimeMs, int dayCounter, long revision) implements Comparable<ConfigOrdinal> {
    /** Precedes every configuration. */
    public static final ConfigOrdinal NONE = new ConfigOrdinal(0, -1, -1);

    private static final Comparator<ConfigOrdinal> ORDER = comparingLong(ConfigOrdinal::restoreTimeMs)
            .thenComparingInt(ConfigOrdinal::dayCounter)
            .thenComparingLong(ConfigOrdinal::revision);

    public boolean follows(ConfigOrdinal other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(ConfigOrdinal other) {
        return ORDER.compare(this, other);
    }
}
