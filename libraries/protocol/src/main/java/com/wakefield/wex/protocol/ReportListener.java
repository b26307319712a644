package com.wakefield.wex.protocol;

import com.wakefield.wex.protocol.codec.ReportDecoder;

/** Consumes reports, in order. */
@FunctionalInterface
public interface ReportListener {
    /**
     * Handles one report. {@code report} is valid only during the call, and is part of a whole frame; see
     * {@link Reports}.
     */
    void onReport(ReportDecoder report);

    /** Handles several reports. A listener overrides this to do its work on them together. */
    default void onBatch(ReportBatch batch) {
        for (int offset = 0; offset < batch.getLength(); offset = batch.getNextOffset(offset)) {
            onReport(batch.getReport(offset));
        }
    }
}
