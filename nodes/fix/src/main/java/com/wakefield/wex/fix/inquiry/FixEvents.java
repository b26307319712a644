package com.wakefield.wex.fix.inquiry;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.CxlRejResponseToValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.fix.message.FixReason;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;
import com.wakefield.wex.protocol.codec.FixTradeCancelMessageDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import org.jspecify.annotations.Nullable;

/** Describes a session's stored order messages in the terms of native reports. */
public final class FixEvents {
    private FixEvents() {}

    /** Returns false for the answer to a status request or a SecurityListRequest. */
    public static boolean isEvent(FixOrderMessageDecoder message) {
        return message.msgType() != FIX44MsgTypes.SecurityList && message.subtype() != ExecTypeValues.OrderStatus;
    }

    public static boolean isFill(FixOrderMessageDecoder message) {
        return message.msgType() == FIX44MsgTypes.ExecutionReport && message.subtype() == ExecTypeValues.Trade;
    }

    public static OrderEvent createEvent(int session, FixOrderMessageDecoder message) {
        FixOrderDecoder order = message.order();
        ReportType type = getReportType(message);
        Action action = findAction(message, type);
        boolean hasLastQuantity = message.symbolSequence() != 0 || type == ReportType.MASS_CANCELED;
        // Such a message has the order's quantity and price, and the request's are not stored.
        boolean isCancelReject = message.msgType() == FIX44MsgTypes.OrderCancelReject;
        int quantity = hasLastQuantity ? message.lastQuantity() : order.quantity();
        int price = hasLastQuantity ? message.lastPrice() : order.price();
        return new OrderEvent(
                message.transactNs(),
                session,
                action == null ? "" : OrderEvent.formatName(action),
                OrderEvent.formatName(type),
                formatReason(message.reason()),
                order.orderId(),
                order.firstOrderId(),
                order.clOrdId(),
                message.origClOrdId(),
                order.symbol(),
                formatSide(order.side()),
                isCancelReject ? 0 : quantity,
                isCancelReject ? 0 : price,
                order.leavesQuantity(),
                order.exchangeOrderId(),
                isFill(message) ? message.matchId() : 0);
    }

    /** Returns the event of an operator's break of {@code fill}, or of the loss of either in a recovery. */
    public static OrderEvent createTradeCancel(OrderEvent fill, FixTradeCancelMessageDecoder cancel) {
        return new OrderEvent(
                cancel.transactNs(),
                fill.session(),
                "",
                formatReport(cancel),
                formatReason(cancel.reason()),
                fill.orderId(),
                fill.firstOrderId(),
                fill.clOrdId(),
                "",
                fill.symbol(),
                fill.side(),
                fill.quantity(),
                fill.price(),
                cancel.order().leavesQuantity(),
                fill.exchangeOrderId(),
                fill.matchId());
    }

    private static String formatReport(FixTradeCancelMessageDecoder cancel) {
        if (cancel.symbolSequence() != 0) {
            return OrderEvent.formatName(ReportType.BROKEN);
        }
        return cancel.reinstates() == 0 ? "voided" : "reinstated";
    }

    private static ReportType getReportType(FixOrderMessageDecoder message) {
        if (message.msgType() == FIX44MsgTypes.OrderMassCancelReport && message.reason() == 0) {
            return ReportType.MASS_CANCELED;
        }
        if (message.msgType() != FIX44MsgTypes.ExecutionReport || message.subtype() == ExecTypeValues.Rejected) {
            return getRefusalType(FixReason.findByCode(message.reason()));
        }
        return switch (message.subtype()) {
            case ExecTypeValues.New -> ReportType.ACCEPTED;
            case ExecTypeValues.Replaced -> ReportType.REPLACED;
            case ExecTypeValues.Trade -> ReportType.FILLED;
            default -> ReportType.CANCELED;
        };
    }

    private static ReportType getRefusalType(@Nullable FixReason reason) {
        if (reason == null) {
            return ReportType.REJECTED;
        }
        return switch (reason) {
            case BUSY -> ReportType.BUSY;
            case DUPLICATE_CL_ORD_ID -> ReportType.DUPLICATE;
            case UNKNOWN_ORDER, NOT_OPEN -> ReportType.NOT_OPEN;
            case UNVERIFIABLE_RESEND -> ReportType.UNAVAILABLE;
            default -> ReportType.REJECTED;
        };
    }

    private static @Nullable Action findAction(FixOrderMessageDecoder message, ReportType type) {
        if (message.msgType() == FIX44MsgTypes.OrderMassCancelReport) {
            return Action.MASS_CANCEL;
        }
        if (message.msgType() == FIX44MsgTypes.OrderCancelReject) {
            return message.subtype() == CxlRejResponseToValues.OrderCancelRequest ? Action.CANCEL : Action.REPLACE;
        }
        return switch (type) {
            case REPLACED -> Action.REPLACE;
            case CANCELED -> message.origClOrdId(0) == 0 ? null : Action.CANCEL;
            case FILLED -> null;
            default -> Action.ENTER;
        };
    }

    private static String formatReason(short code) {
        FixReason reason = FixReason.findByCode(code);
        return code == 0 ? "" : OrderEvent.formatName(reason == null ? Reason.get(code) : reason);
    }

    private static String formatSide(byte side) {
        return switch (side) {
            case SideValues.Buy -> OrderEvent.formatName(Side.BUY);
            case SideValues.Sell, SideValues.SellShort, SideValues.SellShortExempt -> OrderEvent.formatName(Side.SELL);
            default -> "";
        };
    }
}
