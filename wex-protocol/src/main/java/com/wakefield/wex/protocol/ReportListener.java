package com.wakefield.wex.protocol;

import com.wakefield.wex.protocol.codec.ReportDecoder;

/** Consumes reports, in order. */
@FunctionalInterface
public interface ReportListener {
    /** Handles one report. {@code report} is valid only during the call, and its frame header precedes it. */
    void onReport(ReportDecoder report);

    /** Optionally announces the sessions of the next {@code count} reports, so that their cache misses can overlap. */
    default void prefetchSessions(int[] sessions, int count) {}
}
