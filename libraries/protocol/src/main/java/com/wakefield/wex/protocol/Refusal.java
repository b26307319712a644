package com.wakefield.wex.protocol;

import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes the unsequenced report that answers a request which was not sent to a partition. */
public final class Refusal {
    private final ReportEncoder encoder = new ReportEncoder();
    private final UnsafeBuffer buffer = Reports.allocateFrame(encoder);
    private final Frame frame = new Frame();

    /** Returns the frame of the report, which is valid until the next call. */
    public Frame encode(
            RequestDecoder request,
            Attributes attributes,
            int session,
            int partition,
            ReportType reportType,
            Reason reason) {
        Side side = request.side();
        encoder.reportType(reportType)
                .reason(reason)
                .side(side == Side.BUY || side == Side.SELL ? side : Side.NONE)
                .session(session)
                .partition(partition)
                .requestId(request.requestId())
                .orderId(request.orderId())
                .firstOrderId(request.firstOrderId())
                .symbol(request.symbol())
                .quantity(request.quantity())
                .price(request.price());
        attributes.setAsPayload(encoder);
        return frame.wrap(buffer, 0);
    }
}
