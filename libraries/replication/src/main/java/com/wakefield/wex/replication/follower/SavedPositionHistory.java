package com.wakefield.wex.replication.follower;

/** The end of a journal's saved entries at recent times, which converts a journal position into a delay. */
final class SavedPositionHistory {
    private final long sampleIntervalNs;
    private final long[] positions;
    private long latestSampleIndex;

    SavedPositionHistory(long sampleIntervalNs, long maxAgeNs) {
        this.sampleIntervalNs = sampleIntervalNs;
        this.positions = new long[(int) (maxAgeNs / sampleIntervalNs) + 1];
    }

    /** Also stands in for the samples that a paused process missed, because their entries may be that old. */
    void addSample(long nowNs, long savedPosition) {
        long sampleIndex = nowNs / sampleIntervalNs;
        for (long age = Math.min(positions.length, sampleIndex - latestSampleIndex) - 1; age >= 0; age--) {
            positions[Math.floorMod(sampleIndex - age, positions.length)] = savedPosition;
        }
        latestSampleIndex = sampleIndex;
    }

    /** Returns whether an entry after {@code position} was already saved {@code ageNs} before the latest sample. */
    boolean isBehindBy(long position, long ageNs) {
        return position < positions[Math.floorMod(latestSampleIndex - ageNs / sampleIntervalNs, positions.length)];
    }
}
