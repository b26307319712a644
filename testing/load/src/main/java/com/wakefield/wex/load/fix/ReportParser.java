package com.wakefield.wex.load.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.message.AttributeFields;
import com.wakefield.wex.fix.message.Fields;
import com.wakefield.wex.fix.message.FixReason;
import com.wakefield.wex.fix.message.InvalidFieldException;
import com.wakefield.wex.fix.message.WexTags;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Turns an ExecutionReport or an OrderCancelReject into the native report, with the generator's own IDs. */
final class ReportParser {
    private static final Attribute[] ATTRIBUTES = {
        Attribute.SHORT_SALE,
        Attribute.CAPACITY,
        Attribute.ACCOUNT,
        Attribute.TAG,
        Attribute.DISPLAY_QUANTITY,
        Attribute.MIN_QUANTITY,
        Attribute.CONTRA_MEMBER
    };

    private final ReportEncoder encoder = new ReportEncoder();
    private final UnsafeBuffer buffer = Reports.allocateFrame(encoder);
    private final ReportDecoder report = new Frame().wrap(buffer, 0).decode(new ReportDecoder());
    private final ClOrdIdFormat clOrdIds = new ClOrdIdFormat();

    /** By OrderID, the shares that are in neither CumQty nor LeavesQty. */
    private final Long2LongCounterMap brokenQuantities = new Long2LongCounterMap(0);

    private final int session;

    ReportParser(int session) {
        this.session = session;
    }

    /** Returns the report, which is valid until the next call, or null for the answer to a retry, or a void fill. */
    @Nullable
    ReportDecoder parseMessage(char msgType, Fields fields) {
        char execType =
                msgType == FIX44MsgTypes.ExecutionReport ? fields.getChar(FIX44Tags.ExecType) : ExecTypeValues.Rejected;
        short reasonCode = (short) getOptionalNumber(fields, WexTags.REASON_CODE);
        if (execType == ExecTypeValues.OrderStatus
                || ((execType == ExecTypeValues.TradeCancel || execType == ExecTypeValues.Trade)
                        && !fields.hasField(WexTags.SYMBOL_SEQUENCE))
                || reasonCode == FixReason.DUPLICATE_CL_ORD_ID.getCode()) {
            return null;
        }
        buffer.setMemory(Frame.HEADER_LENGTH, ReportEncoder.BLOCK_LENGTH, (byte) 0);
        FixReason gatewayReason = FixReason.findByCode(reasonCode);
        encoder.reportType(getReportType(execType, gatewayReason))
                .session(session)
                .reason(gatewayReason == null ? Reason.get(reasonCode) : Reason.NONE)
                .queuedUs((int) getOptionalNumber(fields, WexTags.QUEUED_MICROS));
        parseIds(fields);
        parseAttributes(fields, msgType);
        if (execType != ExecTypeValues.Rejected) {
            parseEvent(fields);
        }
        return report;
    }

    private static ReportType getReportType(char execType, @Nullable FixReason reason) {
        if (reason == FixReason.NOT_OPEN || reason == FixReason.UNKNOWN_ORDER) {
            return ReportType.NOT_OPEN;
        }
        if (reason == FixReason.UNVERIFIABLE_RESEND) {
            return ReportType.UNAVAILABLE;
        }
        return switch (execType) {
            case ExecTypeValues.New -> ReportType.ACCEPTED;
            case ExecTypeValues.Replaced -> ReportType.REPLACED;
            case ExecTypeValues.Trade -> ReportType.FILLED;
            case ExecTypeValues.TradeCancel -> ReportType.BROKEN;
            case ExecTypeValues.Canceled, ExecTypeValues.Expired, ExecTypeValues.Restated -> ReportType.CANCELED;
            case ExecTypeValues.Rejected -> reason == FixReason.BUSY ? ReportType.BUSY : ReportType.REJECTED;
            default -> throw InvalidFieldException.forValue(FIX44Tags.ExecType, "an event or a reject");
        };
    }

    private void parseIds(Fields fields) {
        ReportType type = report.reportType();
        boolean isUnsolicited = isTrade(type) || (type == ReportType.CANCELED && report.reason() != Reason.NONE);
        clOrdIds.parseIds(fields.getValue(FIX44Tags.ClOrdID));
        encoder.requestId(isUnsolicited ? 0 : clOrdIds.getRequestId())
                .orderId(clOrdIds.getOrderId())
                .firstOrderId(clOrdIds.getFirstOrderId());
        if (fields.hasField(FIX44Tags.OrigClOrdID)) {
            long latestOrderId =
                    clOrdIds.parseIds(fields.getValue(FIX44Tags.OrigClOrdID)).getOrderId();
            if (type == ReportType.REPLACED) {
                encoder.previousOrderId(latestOrderId);
            } else if (type == ReportType.CANCELED) {
                encoder.orderId(latestOrderId);
            }
        }
    }

    private void parseAttributes(Fields fields, char msgType) {
        int offset = encoder.limit();
        for (int index = 0; msgType == FIX44MsgTypes.ExecutionReport && index < ATTRIBUTES.length; index++) {
            Attribute attribute = ATTRIBUTES[index];
            int tag = AttributeFields.getTag(attribute);
            CharSequence value = fields.hasField(tag) ? fields.getValue(tag) : "";
            if (attribute == Attribute.SHORT_SALE && fields.hasField(tag)) {
                value = AttributeFields.getShortSale(fields.getChar(tag)).getValue();
            }
            if (attribute.isValid(value)) {
                offset += attribute.encode(value, buffer, offset);
            }
        }
        Frame.encode(encoder, buffer, 0, offset - encoder.limit());
    }

    private void parseEvent(Fields fields) {
        parseExecId(fields.getValue(FIX44Tags.ExecID));
        encoder.symbol(Symbols.encode(fields.getValue(FIX44Tags.Symbol)))
                .symbolSequence(getOptionalNumber(fields, WexTags.SYMBOL_SEQUENCE))
                .side(fields.getChar(FIX44Tags.Side) == SideValues.Buy ? Side.BUY : Side.SELL)
                .exchangeOrderId(getOptionalNumber(fields, FIX44Tags.SecondaryOrderID))
                .leavesQuantity(fields.getDecimal(FIX44Tags.LeavesQty, 0))
                // Rounded up, so that no feed is expected to show the event before it happened.
                .timestampNs(MILLISECONDS.toNanos(fields.getEpochMilli(FIX44Tags.TransactTime) + 1) - 1);
        if (report.reportType() == ReportType.BROKEN) {
            brokenQuantities.addAndGet(
                    getOptionalNumber(fields, FIX44Tags.OrderID), fields.getDecimal(FIX44Tags.LastQty, 0));
        }
        if (isTrade(report.reportType())) {
            encoder.quantity(fields.getDecimal(FIX44Tags.LastQty, 0))
                    .price(fields.getPrice(FIX44Tags.LastPx))
                    .matchId(getOptionalNumber(fields, FIX44Tags.SecondaryExecID))
                    .liquidity(
                            fields.hasField(FIX44Tags.TradingSessionSubID)
                                    ? Liquidity.AUCTION
                                    : Liquidity.get((short) getOptionalNumber(fields, FIX44Tags.LastLiquidityInd)));
        } else {
            int brokenQuantity = (int) brokenQuantities.get(getOptionalNumber(fields, FIX44Tags.OrderID));
            if (report.reportType() == ReportType.REPLACED
                    && report.leavesQuantity() == 0
                    && brokenQuantity == 0
                    && fields.getDecimal(FIX44Tags.OrderQty, 0) != fields.getDecimal(FIX44Tags.CumQty, 0)) {
                throw InvalidFieldException.forValue(FIX44Tags.OrderQty, "CumQty in a replace that closes its order");
            }
            int filledQuantity = report.reportType() == ReportType.CANCELED
                    ? fields.getDecimal(FIX44Tags.CumQty, 0) + brokenQuantity
                    : 0;
            encoder.quantity(fields.getDecimal(FIX44Tags.OrderQty, 0) - filledQuantity)
                    .price(fields.hasField(FIX44Tags.Price) ? fields.getPrice(FIX44Tags.Price) : 0);
        }
    }

    /** An event's ExecID is SESSION-PARTITION-REPORT_SEQUENCE, and may have a time suffix. */
    private void parseExecId(CharSequence execId) {
        int sessionEnd = findHyphen(execId, 0);
        int partitionEnd = findHyphen(execId, sessionEnd + 1);
        int sequenceEnd = partitionEnd + 1;
        while (sequenceEnd < execId.length() && execId.charAt(sequenceEnd) != '-') {
            sequenceEnd++;
        }
        encoder.session(Integer.parseInt(execId, 0, sessionEnd, 10))
                .partition(Integer.parseInt(execId, sessionEnd + 1, partitionEnd, 10))
                .reportSequence(Long.parseLong(execId, partitionEnd + 1, sequenceEnd, 10));
    }

    private static boolean isTrade(ReportType type) {
        return type == ReportType.FILLED || type == ReportType.BROKEN;
    }

    private static int findHyphen(CharSequence execId, int startIndex) {
        for (int index = startIndex; index < execId.length(); index++) {
            if (execId.charAt(index) == '-') {
                return index;
            }
        }
        throw InvalidFieldException.forValue(FIX44Tags.ExecID, "three numbers joined by hyphens");
    }

    private static long getOptionalNumber(Fields fields, int tag) {
        return fields.hasField(tag) ? fields.getInteger(tag, 0, Long.MAX_VALUE) : 0;
    }
}
