package com.wakefield.wex.checker.digest;

import com.wakefield.wex.protocol.codec.ReportDecoder;

/** Identifies one sequenced report. */
public record ReportId(int session, int partition, long reportSequence) {
    public static ReportId of(ReportDecoder report) {
        return new ReportId(report.session(), report.partition(), report.reportSequence());
    }
}
