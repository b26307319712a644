package com.wakefield.wex.config;

/**
 * Orders a cluster's configurations. The day precedes the revision, so no change can put an earlier day back. Across a
 * restore, the later revision decides: a restore replaces the lost cluster's files, but a rehearsal never replaces
 * those of an original that has changed since.
 */
public record ConfigOrdinal(long restoreTimeMs, int dayCounter, long revision) implements Comparable<ConfigOrdinal> {
    /** Precedes every configuration. */
    public static final ConfigOrdinal NONE = new ConfigOrdinal(0, -1, -1);

    public boolean follows(ConfigOrdinal other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(ConfigOrdinal other) {
        int dayOrder = restoreTimeMs == other.restoreTimeMs ? Integer.compare(dayCounter, other.dayCounter) : 0;
        return dayOrder != 0 ? dayOrder : Long.compare(revision, other.revision);
    }
}
