package com.wakefield.wex.protocol;

import com.wakefield.wex.protocol.codec.ReportDecoder;

/** Consumes reports, in order. */
@FunctionalInterface
public interface ReportListener {
    /** Handles one report. {@code report} is valid only during the call, and its frame header precedes it. */
    void onReport(ReportDecoder report);

    /** Handles several reports. A listener overrides this to do its work on them together. */
    default void onBatch(ReportBatch batch) {
        for (int index = 0; index < batch.size(); index++) {
            onReport(batch.getReport(index));
        }
    }
}
