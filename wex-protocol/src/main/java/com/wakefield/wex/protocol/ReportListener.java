package com.wakefield.wex.protocol;

import com.wakefield.wex.protocol.codec.ReportDecoder;

/** Consumes reports, in order. */
@FunctionalInterface
public interface ReportListener {
    /** Handles one report. {@code report} is valid only during the call, and its frame header precedes it. */
    void onReport(ReportDecoder report);

    /**
     * Optionally announces the next {@code reportCount} reports, so that work on them can be batched. Their frames are
     * consecutive from the start of {@code frames}, and {@code sessions} has the session of each.
     */
    default void onBatchStart(byte[] frames, int[] sessions, int reportCount) {}
}
