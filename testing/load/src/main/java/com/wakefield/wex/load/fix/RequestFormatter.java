package com.wakefield.wex.load.fix;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.TimeInForceValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.message.MessageWriter;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;

/** Turns a profile's requests, which are day and IOC limit orders, replaces and whole cancels, into FIX messages. */
final class RequestFormatter {
    private final MessageWriter writer;
    private final ClOrdIdFormat clOrdIds = new ClOrdIdFormat();

    RequestFormatter(MessageWriter writer) {
        this.writer = writer;
    }

    static char getMsgType(RequestDecoder request) {
        return switch (request.action()) {
            case ENTER -> FIX44MsgTypes.NewOrderSingle;
            case REPLACE -> FIX44MsgTypes.OrderCancelReplaceRequest;
            case CANCEL -> FIX44MsgTypes.OrderCancelRequest;
            default -> throw new IllegalArgumentException("action " + request.action() + " is not sent over FIX");
        };
    }

    /** Adds the fields of the selected request of {@code sent} to the message that the writer has started. */
    void addFields(SentMessages sent) {
        RequestDecoder request = sent.getRequest();
        if (sent.isRetry()) {
            writer.addBoolean(FIX44Tags.PossResend, true);
        }
        boolean isEnter = request.action() == Action.ENTER;
        long firstOrderId = isEnter ? request.orderId() : request.firstOrderId();
        writer.addString(FIX44Tags.ClOrdID, clOrdIds.formatIds(request.requestId(), request.orderId(), firstOrderId));
        if (!isEnter) {
            writer.addString(
                    FIX44Tags.OrigClOrdID, clOrdIds.formatIds(sent.getTargetRequestId(), firstOrderId, firstOrderId));
        }
        writer.addSymbol(request.symbol());
        writer.addChar(FIX44Tags.Side, request.side() == Side.BUY ? SideValues.Buy : SideValues.Sell);
        writer.addTimestamp(FIX44Tags.TransactTime, sent.getSendingTimeNs());
        if (request.action() != Action.CANCEL) {
            writer.addInteger(FIX44Tags.OrderQty, request.quantity());
            writer.addChar(FIX44Tags.OrdType, OrdTypeValues.Limit);
            writer.addPrice(FIX44Tags.Price, request.price());
            writer.addChar(
                    FIX44Tags.TimeInForce,
                    request.timeInForce() == TimeInForce.DAY
                            ? TimeInForceValues.Day
                            : TimeInForceValues.ImmediateOrCancel);
        }
    }
}
