package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import java.nio.ByteBuffer;
import java.util.List;

/** The bytes of a report's frame, which a failed assertion prints as fields. */
public record ReportCopy(ByteBuffer frame) {
    public static ReportListener createRecorder(List<ReportCopy> reports) {
        return report -> reports.add(new ReportCopy(ByteBuffer.wrap(Reports.copyFrame(report))));
    }

    @Override
    public String toString() {
        ReportDecoder report = Reports.decodeFrame(frame.array());
        return report.toString() + Attributes.copyFrom(report);
    }
}
