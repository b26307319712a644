package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecRestatementReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelResponseValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.dictionary.FieldDefinition;
import com.wakefield.wex.fix.dictionary.FixDictionary;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.Reason;
import org.agrona.DirectBuffer;

/** Adds the body of a stored execution report, cancel reject or mass cancel report to a FIX message. */
final class OrderMessageFormatter {
    private static final String NO_ORDER_ID = "NONE";
    private static final int AVERAGE_PRICE_UNITS_PER_DOLLAR = 1_000_000;

    /** Format 2 stored no tag with this refusal, and a resend must repeat its text. */
    private static final String V2_UNSUPPORTED_TEXT =
            "MinQty, MaxFloor and any ExecInst other than 6 are not supported";

    private final MessageWriter writer;
    private final AttributeDecoder attributes = new AttributeDecoder();

    OrderMessageFormatter(MessageWriter writer) {
        this.writer = writer;
    }

    void addBody(FixOrderMessageDecoder stored, boolean includesContraMember) {
        if (stored.msgType() == FIX44MsgTypes.SecurityList) {
            ListFormatter.addSecurityListBody(writer, stored);
            return;
        }
        FixOrderDecoder order = stored.order();
        if (order.firstExchangeOrderId() == 0) {
            writer.addString(FIX44Tags.OrderID, NO_ORDER_ID);
        } else {
            writer.addInteger(FIX44Tags.OrderID, order.firstExchangeOrderId());
        }
        if (order.clOrdId(0) == 0) {
            // A drop copy's report on an order of a native session.
            writer.addInteger(FIX44Tags.ClOrdID, order.orderId());
        } else {
            addIdentifier(FIX44Tags.ClOrdID, order.buffer(), order.offset() + FixOrderDecoder.clOrdIdEncodingOffset());
        }
        boolean isStatus =
                stored.msgType() == FIX44MsgTypes.ExecutionReport && stored.subtype() == ExecTypeValues.OrderStatus;
        if (isStatus && stored.liquidity() != 0) {
            ListFormatter.addMassStatusFields(writer, stored);
        } else if (stored.origClOrdId(0) != 0) {
            int offset = stored.offset() + FixOrderMessageDecoder.origClOrdIdEncodingOffset();
            addIdentifier(isStatus ? FIX44Tags.OrdStatusReqID : FIX44Tags.OrigClOrdID, stored.buffer(), offset);
        }
        switch (stored.msgType()) {
            case FIX44MsgTypes.ExecutionReport -> addExecutionReport(stored, order);
            case FIX44MsgTypes.OrderCancelReject -> addCancelReject(stored, order);
            default -> addMassCancelReport(stored, order);
        }
        if (!attributes.wrap(stored).isEmpty()) {
            addAttributes(stored.msgType(), includesContraMember);
        }
        writer.addTimestamp(FIX44Tags.TransactTime, stored.transactNs());
        if (stored.reason() != 0) {
            addReasonText(stored.reason(), refersToFill(stored) ? 0 : (int) stored.matchId());
            writer.addInteger(WexTags.REASON_CODE, stored.reason());
        }
        addUnlessZero(WexTags.QUEUED_MICROS, stored.queuedUs());
    }

    private void addAttributes(byte msgType, boolean includesContraMember) {
        if (msgType == FIX44MsgTypes.ExecutionReport) {
            AttributeFields.addReportFields(writer, attributes, includesContraMember);
        } else if (msgType == FIX44MsgTypes.OrderCancelReject) {
            AttributeFields.addCancelRejectFields(writer, attributes);
        }
    }

    private void addReasonText(short reason, int refusedTag) {
        if (refusedTag == 0) {
            boolean isV2Refusal = reason == FixReason.UNSUPPORTED_INSTRUCTION.getCode();
            writer.addString(FIX44Tags.Text, isV2Refusal ? V2_UNSUPPORTED_TEXT : ReasonFields.getText(reason));
            return;
        }
        writer.addString(FIX44Tags.Text, ReasonFields.getText(reason))
                .appendString(": tag ")
                .appendInteger(refusedTag);
        FieldDefinition field = FixDictionary.INSTANCE.findField(refusedTag);
        if (field != null) {
            writer.appendString(" (").appendString(field.name()).appendChar(')');
        }
    }

    private void addExecutionReport(FixOrderMessageDecoder stored, FixOrderDecoder order) {
        char execType = (char) stored.subtype();
        boolean isTradeCancel = execType == ExecTypeValues.TradeCancel;
        if (refersToFill(stored)) {
            addTradeCancelIds(stored);
        } else {
            ExecIds.addField(writer, FIX44Tags.ExecID, stored);
        }
        writer.addChar(FIX44Tags.ExecType, execType);
        addOrder(order);
        if (execType == ExecTypeValues.Trade || isTradeCancel) {
            writer.addInteger(FIX44Tags.LastQty, stored.lastQuantity());
            writer.addPrice(FIX44Tags.LastPx, stored.lastPrice());
            writer.addInteger(FIX44Tags.SecondaryExecID, stored.matchId());
            if (stored.liquidity() == Liquidity.AUCTION.value()) {
                writer.addString(FIX44Tags.TradingSessionSubID, WexTags.AUCTION_SESSION);
            } else {
                writer.addInteger(FIX44Tags.LastLiquidityInd, stored.liquidity());
            }
        } else if (execType == ExecTypeValues.Restated) {
            writer.addInteger(FIX44Tags.ExecRestatementReason, ExecRestatementReasonValues.PartialDeclineOfOrderQty);
        } else if (stored.reason() != 0
                && (execType == ExecTypeValues.Rejected || execType == ExecTypeValues.OrderStatus)) {
            writer.addInteger(FIX44Tags.OrdRejReason, ReasonFields.getOrdRejReason(stored.reason()));
        }
        addUnlessZero(WexTags.SYMBOL_SEQUENCE, stored.symbolSequence());
    }

    /** Returns whether {@code stored} cancels a fill, or reinstates one after a void break. */
    private static boolean refersToFill(FixOrderMessageDecoder stored) {
        return stored.subtype() == ExecTypeValues.TradeCancel
                || (stored.subtype() == ExecTypeValues.Trade && stored.symbolSequence() == 0);
    }

    /**
     * The frame of such a message is followed by that of its fill, and the number of its reinstatements. Only a break
     * is an event of its own.
     */
    private void addTradeCancelIds(FixOrderMessageDecoder cancel) {
        int frameOffset = cancel.offset() - Frame.HEADER_LENGTH;
        Frame fill = new Frame().wrap(cancel.buffer(), frameOffset + Frame.readLength(cancel.buffer(), frameOffset));
        if (cancel.subtype() == ExecTypeValues.Trade) {
            addFillId(FIX44Tags.ExecID, fill);
            return;
        }
        if (cancel.symbolSequence() == 0) {
            addFillId(FIX44Tags.ExecID, fill);
            writer.appendString("-H");
        } else {
            ExecIds.addField(writer, FIX44Tags.ExecID, cancel);
        }
        addFillId(FIX44Tags.ExecRefID, fill);
    }

    private void addFillId(int tag, Frame fill) {
        ExecIds.addField(writer, tag, fill.decode(new FixOrderMessageDecoder()));
        int reinstatementCount = fill.getBuffer().getInt(fill.getOffset() + fill.getLength());
        if (reinstatementCount > 0) {
            writer.appendString("-R").appendInteger(reinstatementCount);
        }
    }

    private void addOrder(FixOrderDecoder order) {
        writer.addChar(FIX44Tags.OrdStatus, (char) order.status());
        writer.addSymbol(order.symbol());
        writer.addChar(FIX44Tags.Side, (char) order.side());
        writer.addInteger(FIX44Tags.OrderQty, order.quantity());
        if (order.exchangeOrderId() != 0) {
            writer.addInteger(FIX44Tags.SecondaryOrderID, order.exchangeOrderId());
            writer.addChar(FIX44Tags.OrdType, order.price() == 0 ? OrdTypeValues.Market : OrdTypeValues.Limit);
        }
        if (order.price() != 0) {
            writer.addPrice(FIX44Tags.Price, order.price());
        }
        if (order.timeInForce() != 0) {
            writer.addChar(FIX44Tags.TimeInForce, (char) order.timeInForce());
        }
        writer.addInteger(FIX44Tags.LeavesQty, order.leavesQuantity());
        writer.addInteger(FIX44Tags.CumQty, order.filledQuantity());
        if (order.filledQuantity() == 0) {
            writer.addInteger(FIX44Tags.AvgPx, 0);
        } else {
            double averagePrice = (double) order.filledNotional() / order.filledQuantity() / Prices.UNITS_PER_DOLLAR;
            writer.addDecimal(
                    FIX44Tags.AvgPx,
                    Math.round(AVERAGE_PRICE_UNITS_PER_DOLLAR * averagePrice),
                    AVERAGE_PRICE_UNITS_PER_DOLLAR);
        }
        addUnlessZero(WexTags.NATIVE_ORDER_ID, order.orderId());
    }

    private void addCancelReject(FixOrderMessageDecoder stored, FixOrderDecoder order) {
        writer.addChar(FIX44Tags.OrdStatus, (char) order.status());
        writer.addChar(FIX44Tags.CxlRejResponseTo, (char) stored.subtype());
        writer.addInteger(FIX44Tags.CxlRejReason, ReasonFields.getCxlRejReason(stored.reason()));
    }

    private void addMassCancelReport(FixOrderMessageDecoder stored, FixOrderDecoder order) {
        char requestType = (char) stored.subtype();
        writer.addChar(FIX44Tags.MassCancelRequestType, requestType);
        writer.addChar(
                FIX44Tags.MassCancelResponse,
                stored.reason() == 0 ? requestType : MassCancelResponseValues.CancelRequestRejected);
        // The standard types this field as one character, so engines that validate refuse its value 99 (other).
        if (stored.reason() == Reason.UNKNOWN_SYMBOL.value()) {
            writer.addString(FIX44Tags.MassCancelRejectReason, MassCancelRejectReasonValues.InvalidOrUnknownSecurity);
        } else if (stored.reason() != 0 && stored.liquidity() != 0) {
            writer.addString(FIX44Tags.MassCancelRejectReason, MassCancelRejectReasonValues.MassCancelNotSupported);
        }
        writer.addInteger(FIX44Tags.TotalAffectedOrders, stored.lastQuantity());
        if (order.symbol() != Symbols.ALL) {
            writer.addSymbol(order.symbol());
        }
        if (order.side() != 0) {
            writer.addChar(FIX44Tags.Side, (char) order.side());
        }
    }

    private void addIdentifier(int tag, DirectBuffer buffer, int offset) {
        writer.addPaddedText(tag, buffer, offset, FixOrderDecoder.clOrdIdLength());
    }

    private void addUnlessZero(int tag, long value) {
        if (value != 0) {
            writer.addInteger(tag, value);
        }
    }
}
