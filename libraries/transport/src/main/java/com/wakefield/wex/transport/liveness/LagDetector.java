package com.wakefield.wex.transport.liveness;

/** Decides whether a replica or a reader lags, from the newest journal position at each recent check. */
public final class LagDetector {
    private static final long SAMPLE_INTERVAL_NS = Timeouts.DEFAULTS.checkIntervalNs();

    private final long[] positions;
    private long latestSampleIndex;

    public LagDetector(long maxAgeNs) {
        this.positions = new long[(int) (maxAgeNs / SAMPLE_INTERVAL_NS) + 1];
    }

    /** Also stands in for the samples that a paused process missed, because their entries may be that old. */
    public void addSample(long nowNs, long newestPosition) {
        long sampleIndex = nowNs / SAMPLE_INTERVAL_NS;
        for (long age = Math.min(positions.length, sampleIndex - latestSampleIndex) - 1; age >= 0; age--) {
            positions[Math.floorMod(sampleIndex - age, positions.length)] = newestPosition;
        }
        latestSampleIndex = sampleIndex;
    }

    /** Returns whether an entry after {@code position} already existed {@code ageNs} before the latest sample. */
    public boolean isBehindBy(long position, long ageNs) {
        return position < positions[Math.floorMod(latestSampleIndex - ageNs / SAMPLE_INTERVAL_NS, positions.length)];
    }
}
