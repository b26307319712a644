package com.wakefield.wex.load.measurement;

/** A half-open range of times, relative to the start of the run. */
public record TimeRange(long startNs, long endNs) {
    public static final TimeRange WHOLE_RUN = new TimeRange(0, Long.MAX_VALUE);

    boolean contains(long timeNs) {
        return timeNs >= startNs && timeNs < endNs;
    }
}
