package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecInstValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelRequestTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.TimeInForceValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixRequestInputEncoder;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Turns a member's application message into a journal input. A value that the reply could not repeat in valid FIX
 * causes an {@link InvalidFieldException}. Any other unsupported value becomes the input's refusal reason.
 */
public final class RequestParser {
    static final int PRICE_SCALE = 4;
    private static final String DEFINED_SIDES = "123456789ABCDEFG";

    private final FixRequestInputEncoder input = new FixRequestInputEncoder();
    private final UnsafeBuffer frame = Frame.allocate(input);
    private final RequestEncoder request = input.request();
    private final byte[] identifier = new byte[FixRequestInputEncoder.clOrdIdLength()];

    /** Returns whether messages of {@code msgType} can be parsed. */
    public static boolean isRequest(char msgType) {
        return switch (msgType) {
            case FIX44MsgTypes.NewOrderSingle,
                    FIX44MsgTypes.OrderCancelReplaceRequest,
                    FIX44MsgTypes.OrderCancelRequest,
                    FIX44MsgTypes.OrderMassCancelRequest,
                    FIX44MsgTypes.OrderStatusRequest -> true;
            default -> false;
        };
    }

    /**
     * Returns a FixRequestInput frame, which is valid until the next call.
     *
     * @param busy whether a valid new order or replace has to be refused as busy
     */
    public DirectBuffer parse(char msgType, Fields fields, int session, long msgSeqNum, boolean busy) {
        frame.setMemory(Frame.HEADER_LENGTH, FixRequestInputEncoder.BLOCK_LENGTH, (byte) 0);
        input.msgType((byte) msgType).session(session).msgSeqNum(msgSeqNum);
        if (msgType == FIX44MsgTypes.OrderStatusRequest) {
            parseStatusRequest(fields);
            return frame;
        }
        input.putClOrdId(readIdentifier(fields, FIX44Tags.ClOrdID), 0)
                .possResend(Booleans.encode(fields.isSet(FIX44Tags.PossResend)));
        switch (msgType) {
            case FIX44MsgTypes.NewOrderSingle -> parseOrder(Action.ENTER, fields, busy);
            case FIX44MsgTypes.OrderCancelReplaceRequest -> {
                input.putTargetClOrdId(readIdentifier(fields, FIX44Tags.OrigClOrdID), 0);
                parseOrder(Action.REPLACE, fields, busy);
            }
            case FIX44MsgTypes.OrderCancelRequest -> {
                input.putTargetClOrdId(readIdentifier(fields, FIX44Tags.OrigClOrdID), 0);
                request.action(Action.CANCEL);
            }
            default -> parseMassCancel(fields);
        }
        return frame;
    }

    private void parseStatusRequest(Fields fields) {
        input.putTargetClOrdId(readIdentifier(fields, FIX44Tags.ClOrdID), 0);
        if (fields.hasField(FIX44Tags.OrdStatusReqID)) {
            input.putClOrdId(readIdentifier(fields, FIX44Tags.OrdStatusReqID), 0);
        }
        input.side((byte) readSide(fields));
        request.symbol(readSymbol(fields));
    }

    private void parseOrder(Action action, Fields fields, boolean busy) {
        input.refusalReason(busy ? FixReason.BUSY.getCode() : 0);
        request.action(action).symbol(readSymbol(fields)).flags((short) readFlags(fields));
        int quantity = readNumber(fields, FIX44Tags.OrderQty, 0, Reason.INVALID_QUANTITY);
        request.quantity(quantity);
        // Ignoring either instruction would execute or display more than the member asked for.
        if ((fields.hasField(FIX44Tags.MinQty) && fields.getDecimal(FIX44Tags.MinQty, 0) > 1)
                || (fields.hasField(FIX44Tags.MaxFloor) && fields.getDecimal(FIX44Tags.MaxFloor, 0) < quantity)) {
            input.refusalReason(FixReason.UNSUPPORTED_INSTRUCTION.getCode());
        }
        char side = readSide(fields);
        input.side((byte) side);
        switch (side) {
            case SideValues.Buy -> request.side(Side.BUY);
            case SideValues.Sell, SideValues.SellShort, SideValues.SellShortExempt -> request.side(Side.SELL);
            default -> refuse(Reason.INVALID_SIDE);
        }
        char orderType = fields.getChar(FIX44Tags.OrdType);
        if (orderType == OrdTypeValues.Limit || fields.hasField(FIX44Tags.Price)) {
            request.price(readNumber(fields, FIX44Tags.Price, PRICE_SCALE, Reason.INVALID_PRICE));
        }
        switch (orderType) {
            case OrdTypeValues.Limit -> request.orderType(OrderType.LIMIT);
            case OrdTypeValues.Market -> request.orderType(OrderType.MARKET);
            default -> refuse(Reason.INVALID_ORDER_TYPE);
        }
        parseTimeInForce(fields);
    }

    private void parseTimeInForce(Fields fields) {
        char value =
                fields.hasField(FIX44Tags.TimeInForce) ? fields.getChar(FIX44Tags.TimeInForce) : TimeInForceValues.Day;
        switch (value) {
            case TimeInForceValues.Day -> request.timeInForce(TimeInForce.DAY);
            case TimeInForceValues.ImmediateOrCancel -> request.timeInForce(TimeInForce.IOC);
            case TimeInForceValues.FillOrKill -> request.timeInForce(TimeInForce.FOK);
            default -> {
                refuse(Reason.INVALID_TIME_IN_FORCE);
                return;
            }
        }
        input.timeInForce((byte) value);
    }

    private void parseMassCancel(Fields fields) {
        if (fields.hasField(FIX44Tags.Side)) {
            throw Fields.createValueException(FIX44Tags.Side, "absent: a mass cancel covers both sides");
        }
        request.action(Action.MASS_CANCEL)
                .symbol(
                        switch (fields.getChar(FIX44Tags.MassCancelRequestType)) {
                            case MassCancelRequestTypeValues.CancelOrdersForASecurity -> readSymbol(fields);
                            case MassCancelRequestTypeValues.CancelAllOrders -> Symbols.ALL;
                            default -> throw Fields.createValueException(FIX44Tags.MassCancelRequestType, "1 or 7");
                        });
    }

    private int readFlags(Fields fields) {
        int flags = OrderFlags.NONE;
        if (fields.hasField(WexTags.SELF_TRADE_PREVENTION)) {
            flags = (int) fields.getInteger(WexTags.SELF_TRADE_PREVENTION, 0, SelfTradePrevention.CANCEL_BOTH.value());
        }
        if (!fields.hasField(FIX44Tags.ExecInst)) {
            return flags;
        }
        if (!fields.getValue(FIX44Tags.ExecInst).contentEquals(ExecInstValues.ParticipateDoNotInitiate)) {
            input.refusalReason(FixReason.UNSUPPORTED_INSTRUCTION.getCode());
        }
        return flags | OrderFlags.POST_ONLY;
    }

    private int readNumber(Fields fields, int tag, int scale, Reason reasonIfOutOfRange) {
        int number = fields.getDecimal(tag, scale);
        if (number == Fields.OUT_OF_RANGE) {
            refuse(reasonIfOutOfRange);
            return 0;
        }
        return number;
    }

    private byte[] readIdentifier(Fields fields, int tag) {
        FIXValue value = fields.getValue(tag);
        boolean isValid = value.length() <= identifier.length;
        for (int index = 0; index < value.length(); index++) {
            isValid &= value.byteAt(index) != 0;
        }
        if (!isValid) {
            throw Fields.createValueException(tag, "at most " + identifier.length + " bytes long, without NUL");
        }
        Arrays.fill(identifier, (byte) 0);
        value.copyTo(identifier);
        return identifier;
    }

    private void refuse(Reason reason) {
        input.refusalReason(reason.value());
    }

    private static char readSide(Fields fields) {
        char side = fields.getChar(FIX44Tags.Side);
        if (DEFINED_SIDES.indexOf(side) < 0) {
            throw Fields.createValueException(FIX44Tags.Side, "1, 2, 5 or 6");
        }
        return side;
    }

    private long readSymbol(Fields fields) {
        FIXValue symbol = fields.getValue(FIX44Tags.Symbol);
        try {
            return Symbols.encode(symbol);
        } catch (IllegalArgumentException e) {
            refuse(Reason.UNKNOWN_SYMBOL);
            return Symbols.encode("[N/A]");
        }
    }
}
