package com.wakefield.wex.config;

import static java.util.Comparator.comparingInt;

import java.util.Comparator;

/** Orders a cluster's configurations. The day comes first, so no revision can put an earlier day back. */
public record ConfigOrdinal(int dayCounter, long revision) implements Comparable<ConfigOrdinal> {
    /** Precedes every configuration. */
    public static final ConfigOrdinal NONE = new ConfigOrdinal(-1, -1);

    private static final Comparator<ConfigOrdinal> ORDER =
            comparingInt(ConfigOrdinal::dayCounter).thenComparingLong(ConfigOrdinal::revision);

    public boolean follows(ConfigOrdinal other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(ConfigOrdinal other) {
        return ORDER.compare(this, other);
    }
}
