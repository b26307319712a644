package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecRestatementReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelResponseValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import org.agrona.DirectBuffer;

/** Adds the body of a stored execution report, cancel reject or mass cancel report to a FIX message. */
final class OrderMessageFormatter {
    private static final String NO_ORDER_ID = "NONE";
    private static final int AVERAGE_PRICE_DECIMALS = 6;

    private final MessageWriter writer;
    private final StringBuilder text = new StringBuilder();

    OrderMessageFormatter(MessageWriter writer) {
        this.writer = writer;
    }

    void addBody(FIXMessage message, FixOrderMessageDecoder stored) {
        FixOrderDecoder order = stored.order();
        if (order.firstExchangeOrderId() == 0) {
            message.addField(FIX44Tags.OrderID).setString(NO_ORDER_ID);
        } else {
            message.addField(FIX44Tags.OrderID).setInt(order.firstExchangeOrderId());
        }
        if (order.clOrdId(0) == 0) {
            // A drop copy's report on an order of a native session.
            message.addField(FIX44Tags.ClOrdID).setInt(order.orderId());
        } else {
            addIdentifier(
                    message,
                    FIX44Tags.ClOrdID,
                    order.buffer(),
                    order.offset() + FixOrderDecoder.clOrdIdEncodingOffset());
        }
        boolean isStatus =
                stored.msgType() == FIX44MsgTypes.ExecutionReport && stored.subtype() == ExecTypeValues.OrderStatus;
        if (stored.origClOrdId(0) != 0) {
            int offset = stored.offset() + FixOrderMessageDecoder.origClOrdIdEncodingOffset();
            addIdentifier(
                    message, isStatus ? FIX44Tags.OrdStatusReqID : FIX44Tags.OrigClOrdID, stored.buffer(), offset);
        }
        switch (stored.msgType()) {
            case FIX44MsgTypes.ExecutionReport -> addExecutionReport(message, stored, order);
            case FIX44MsgTypes.OrderCancelReject -> addCancelReject(message, stored, order);
            default -> addMassCancelReport(message, stored, order);
        }
        writer.addTimestamp(FIX44Tags.TransactTime, stored.transactNs());
        if (stored.reason() != 0) {
            message.addField(FIX44Tags.Text).setString(ReasonFields.getText(stored.reason()));
            message.addField(WexTags.REASON_CODE).setInt(stored.reason());
        }
        addUnlessZero(message, WexTags.QUEUED_MICROS, stored.queuedUs());
    }

    private void addExecutionReport(FIXMessage message, FixOrderMessageDecoder stored, FixOrderDecoder order) {
        char execType = (char) stored.subtype();
        message.addField(FIX44Tags.ExecID).setString(formatExecId(stored, order));
        message.addField(FIX44Tags.ExecType).setChar(execType);
        addOrder(message, order);
        if (execType == ExecTypeValues.Trade) {
            message.addField(FIX44Tags.LastQty).setInt(stored.lastQuantity());
            writer.addPrice(FIX44Tags.LastPx, stored.lastPrice());
            message.addField(FIX44Tags.SecondaryExecID).setInt(stored.matchId());
            message.addField(FIX44Tags.LastLiquidityInd).setInt(stored.liquidity());
        } else if (execType == ExecTypeValues.Restated) {
            message.addField(FIX44Tags.ExecRestatementReason)
                    .setInt(ExecRestatementReasonValues.PartialDeclineOfOrderQty);
        } else if (stored.reason() != 0
                && (execType == ExecTypeValues.Rejected || execType == ExecTypeValues.OrderStatus)) {
            message.addField(FIX44Tags.OrdRejReason).setInt(ReasonFields.getOrdRejReason(stored.reason()));
        }
        addUnlessZero(message, WexTags.SYMBOL_SEQUENCE, stored.symbolSequence());
    }

    private void addOrder(FIXMessage message, FixOrderDecoder order) {
        message.addField(FIX44Tags.OrdStatus).setChar((char) order.status());
        writer.addSymbol(order.symbol());
        message.addField(FIX44Tags.Side).setChar((char) order.side());
        message.addField(FIX44Tags.OrderQty).setInt(order.quantity());
        if (order.exchangeOrderId() != 0) {
            message.addField(FIX44Tags.SecondaryOrderID).setInt(order.exchangeOrderId());
            message.addField(FIX44Tags.OrdType)
                    .setChar(order.price() == 0 ? OrdTypeValues.Market : OrdTypeValues.Limit);
        }
        if (order.price() != 0) {
            writer.addPrice(FIX44Tags.Price, order.price());
        }
        if (order.timeInForce() != 0) {
            message.addField(FIX44Tags.TimeInForce).setChar((char) order.timeInForce());
        }
        message.addField(FIX44Tags.LeavesQty).setInt(order.leavesQuantity());
        message.addField(FIX44Tags.CumQty).setInt(order.filledQuantity());
        if (order.filledQuantity() == 0) {
            message.addField(FIX44Tags.AvgPx).setInt(0);
        } else {
            double averagePrice = (double) order.filledNotional() / order.filledQuantity() / Prices.UNITS_PER_DOLLAR;
            message.addField(FIX44Tags.AvgPx).setFloat(averagePrice, AVERAGE_PRICE_DECIMALS);
        }
        addUnlessZero(message, WexTags.NATIVE_ORDER_ID, order.orderId());
    }

    private static void addCancelReject(FIXMessage message, FixOrderMessageDecoder stored, FixOrderDecoder order) {
        message.addField(FIX44Tags.OrdStatus).setChar((char) order.status());
        message.addField(FIX44Tags.CxlRejResponseTo).setChar((char) stored.subtype());
        message.addField(FIX44Tags.CxlRejReason).setInt(ReasonFields.getCxlRejReason(stored.reason()));
    }

    private void addMassCancelReport(FIXMessage message, FixOrderMessageDecoder stored, FixOrderDecoder order) {
        char requestType = (char) stored.subtype();
        message.addField(FIX44Tags.MassCancelRequestType).setChar(requestType);
        message.addField(FIX44Tags.MassCancelResponse)
                .setChar(stored.reason() == 0 ? requestType : MassCancelResponseValues.CancelRequestRejected);
        // The standard types this field as one character, so engines that validate refuse its value 99 (other).
        if (stored.reason() == Reason.UNKNOWN_SYMBOL.value()) {
            message.addField(FIX44Tags.MassCancelRejectReason)
                    .setString(MassCancelRejectReasonValues.InvalidOrUnknownSecurity);
        }
        message.addField(FIX44Tags.TotalAffectedOrders).setInt(stored.lastQuantity());
        if (order.symbol() != Symbols.ALL) {
            writer.addSymbol(order.symbol());
        }
    }

    private CharSequence formatExecId(FixOrderMessageDecoder stored, FixOrderDecoder order) {
        if (stored.subtype() == ExecTypeValues.OrderStatus) {
            return "0";
        }
        text.setLength(0);
        text.append(order.session()).append('-');
        if (stored.symbolSequence() == 0) {
            text.append('G');
        } else {
            text.append(stored.partition());
        }
        return text.append('-').append(stored.execSequence());
    }

    private void addIdentifier(FIXMessage message, int tag, DirectBuffer buffer, int offset) {
        text.setLength(0);
        for (int index = 0; index < FixOrderDecoder.clOrdIdLength() && buffer.getByte(offset + index) != 0; index++) {
            text.append((char) Byte.toUnsignedInt(buffer.getByte(offset + index)));
        }
        message.addField(tag).setString(text);
    }

    private static void addUnlessZero(FIXMessage message, int tag, long value) {
        if (value != 0) {
            message.addField(tag).setInt(value);
        }
    }
}
