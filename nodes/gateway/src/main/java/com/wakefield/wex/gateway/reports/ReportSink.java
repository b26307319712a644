package com.wakefield.wex.gateway.reports;

import com.wakefield.wex.protocol.Frame;

/** Receives the reports that a {@link ReportMerger} releases. */
public interface ReportSink {
    /** Returns whether the reader keeps up. If not, the merger holds fewer reports. */
    boolean hasCapacity();

    void send(Frame report);
}
