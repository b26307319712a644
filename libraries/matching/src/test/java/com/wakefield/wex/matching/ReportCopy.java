package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** The bytes of a report's frame, which a failed assertion prints as fields. */
record ReportCopy(ByteBuffer frame) {
    static ReportListener createRecorder(List<ReportCopy> reports) {
        return report -> {
            byte[] frame = new byte[Frame.HEADER_LENGTH + ReportDecoder.BLOCK_LENGTH];
            report.buffer().getBytes(report.offset() - Frame.HEADER_LENGTH, frame);
            reports.add(new ReportCopy(ByteBuffer.wrap(frame)));
        };
    }

    @Override
    public String toString() {
        return new Frame()
                .wrap(new UnsafeBuffer(frame), 0)
                .decode(new ReportDecoder())
                .toString();
    }
}
