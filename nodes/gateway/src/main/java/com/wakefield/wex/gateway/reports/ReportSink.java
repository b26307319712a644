package com.wakefield.wex.gateway.reports;

import com.wakefield.wex.protocol.Frame;

/** Receives the reports that a {@link ReportMerger} releases. */
public interface ReportSink {
    void send(Frame report);
}
