package com.wakefield.wex.load;

import com.wakefield.wex.protocol.codec.ReportDecoder;

/** The requests of one sending thread, in the order of their intended send times. */
public interface RequestSource {
    /** There are no more requests. */
    long EXHAUSTED = Long.MAX_VALUE;

    /** Returns the earliest time, relative to the start of the run, of the next request, or {@link #EXHAUSTED}. */
    long getNextTimeNs();

    /** Advances, now that {@link #getNextTimeNs} has passed. Returns false if the next request is not available yet. */
    boolean sendNext();

    /** Handles a report. {@code tag} is that of the request which it completes, or {@link LoadSession#NO_TAG}. */
    void onReport(LoadSession session, ReportDecoder report, int tag);
}
