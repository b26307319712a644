package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelRequestTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassStatusReqTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SecurityListRequestTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.TimeInForceValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.dictionary.FixDictionary;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.SideMasks;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixAliasInputEncoder;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import com.wakefield.wex.protocol.codec.FixRequestInputEncoder;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Turns a member's application message, which the {@link MessageValidator} has accepted, into a journal input. A value
 * that the reply could not repeat in valid FIX causes an {@link InvalidFieldException}. Any other unsupported value
 * becomes the input's refusal reason.
 */
public final class RequestParser {
    static final int PRICE_SCALE = 4;

    /** Stands in a reply for a symbol that cannot be listed. */
    public static final long INVALID_SYMBOL = Symbols.encode("[N/A]");

    private static final String ORDER_SIDES = "1256";
    private static final String STANDARD_SIDES = "123456789ABCDEFG";
    private static final int MAX_SUBSCRIPTION_REQUEST_TYPE = 2;
    private static final char SYMBOL_SUFFIX_SEPARATOR = '.';
    private static final String COMMON_STOCK_CFI_PREFIX = "ES";

    private final FixRequestInputEncoder input = new FixRequestInputEncoder();
    private final UnsafeBuffer frame = Frame.allocateWithRoom(input, Attributes.MAX_ORDER_LENGTH);
    private final FixRequestInputDecoder parsed = new Frame().wrap(frame, 0).decode(new FixRequestInputDecoder());
    private final RequestEncoder request = input.request();
    private final byte[] identifier = new byte[FixRequestInputEncoder.clOrdIdLength()];
    private final StringBuilder symbolText = new StringBuilder();
    private final StringBuilder quantityText = new StringBuilder();
    private final int tradingDay;
    private final LongPredicate isListed;
    private final boolean forwardsSideMasks;

    /**
     * @param isListed tests a symbol that no order gateway will see
     * @param forwardsSideMasks whether the Side of a mass cancel becomes one of the {@link SideMasks}
     */
    public RequestParser(int tradingDay, LongPredicate isListed, boolean forwardsSideMasks) {
        this.forwardsSideMasks = forwardsSideMasks;
        this.isListed = isListed;
        this.tradingDay = tradingDay;
    }

    /** Returns whether messages of {@code msgType} can be parsed. */
    public static boolean isRequest(char msgType) {
        return switch (msgType) {
            case FIX44MsgTypes.NewOrderSingle,
                    FIX44MsgTypes.OrderCancelReplaceRequest,
                    FIX44MsgTypes.OrderCancelRequest,
                    FIX44MsgTypes.OrderMassCancelRequest,
                    FIX44MsgTypes.OrderStatusRequest -> true;
            default -> isListRequest(msgType);
        };
    }

    /** Returns whether a request of {@code msgType} is answered with a list of orders or symbols. */
    public static boolean isListRequest(char msgType) {
        return msgType == FixDictionary.ORDER_MASS_STATUS_REQUEST || msgType == FIX44MsgTypes.SecurityListRequest;
    }

    /** Returns whether a request of {@code msgType} is a new order or a replace. */
    public static boolean isOrder(char msgType) {
        return msgType == FIX44MsgTypes.NewOrderSingle || msgType == FIX44MsgTypes.OrderCancelReplaceRequest;
    }

    /**
     * Returns a FixRequestInput frame, which is valid until the next call.
     *
     * @param refusedTag the result of the validation
     * @param busy whether to refuse the request as busy if it is valid
     * @param isReplayed tests whether the journal has the session's earlier reports for a symbol
     * @param logonTimeMs the SendingTime of the session's Logon
     */
    public DirectBuffer parse(
            Fields fields, int session, int refusedTag, boolean busy, LongPredicate isReplayed, long logonTimeMs) {
        char msgType = fields.getMsgType();
        Attributes.NONE.setAsPayload(input);
        Arrays.fill(
                frame.byteArray(),
                Frame.HEADER_LENGTH,
                Frame.HEADER_LENGTH + FixRequestInputEncoder.BLOCK_LENGTH,
                (byte) 0);
        input.msgType((byte) msgType)
                .session(session)
                .msgSeqNum(fields.getInteger(FIX44Tags.MsgSeqNum, 1, Long.MAX_VALUE));
        if (msgType == FIX44MsgTypes.OrderStatusRequest) {
            parseStatusRequest(fields);
            return frame;
        }
        if (isListRequest(msgType)) {
            parseListRequest(msgType, fields);
            return frame;
        }
        boolean possResend = fields.isSet(FIX44Tags.PossResend);
        input.putClOrdId(readIdentifier(fields, FIX44Tags.ClOrdID), 0)
                .possResend(Booleans.encode(possResend))
                .refusalReason(busy ? FixReason.BUSY.getCode() : 0);
        if (refusedTag != MessageValidator.NO_REFUSED_TAG) {
            refuseAsUnsupported(refusedTag);
        }
        switch (msgType) {
            case FIX44MsgTypes.NewOrderSingle -> parseOrder(Action.ENTER, fields);
            case FIX44MsgTypes.OrderCancelReplaceRequest -> {
                input.putTargetClOrdId(readIdentifier(fields, FIX44Tags.OrigClOrdID), 0);
                parseOrder(Action.REPLACE, fields);
            }
            case FIX44MsgTypes.OrderCancelRequest -> {
                input.putTargetClOrdId(readIdentifier(fields, FIX44Tags.OrigClOrdID), 0);
                request.action(Action.CANCEL);
                if (fields.hasSingleValue(FIX44Tags.OrderID)) {
                    input.targetOrderId(fields.getValue(FIX44Tags.OrderID).parseInteger());
                }
            }
            default -> parseMassCancel(fields);
        }
        if (!isOrder(msgType)) {
            input.memberTimeMs(fields.getEpochMilli(FIX44Tags.SendingTime));
        } else if (possResend) {
            input.memberTimeMs(readCreationTimeMs(fields, logonTimeMs));
        }
        input.precedesReplay(Booleans.encode(!isReplayed.test(parsed.request().symbol())));
        return frame;
    }

    /** Completes the result of the last {@link #parse}. */
    public void setRouteNumber(int routeNumber) {
        input.routeNumber(routeNumber);
    }

    /** Returns the FixAliasInput frame of a message that got a Reject, if it is a replace or cancel with valid IDs. */
    public Optional<DirectBuffer> parseAlias(Fields rejected, int session) {
        char msgType = rejected.getMsgType();
        if ((msgType != FIX44MsgTypes.OrderCancelReplaceRequest && msgType != FIX44MsgTypes.OrderCancelRequest)
                || !rejected.hasIdentifier(FIX44Tags.ClOrdID, identifier.length)
                || !rejected.hasIdentifier(FIX44Tags.OrigClOrdID, identifier.length)) {
            return Optional.empty();
        }
        FixAliasInputEncoder alias = new FixAliasInputEncoder();
        DirectBuffer aliasFrame = Frame.allocate(alias);
        alias.session(session)
                .putClOrdId(readIdentifier(rejected, FIX44Tags.ClOrdID), 0)
                .putTargetClOrdId(readIdentifier(rejected, FIX44Tags.OrigClOrdID), 0);
        return Optional.of(aliasFrame);
    }

    private void parseStatusRequest(Fields fields) {
        input.putTargetClOrdId(readIdentifier(fields, FIX44Tags.ClOrdID), 0);
        if (fields.hasField(FIX44Tags.OrdStatusReqID)) {
            input.putClOrdId(readIdentifier(fields, FIX44Tags.OrdStatusReqID), 0);
        }
        input.side((byte) fields.getChar(FIX44Tags.Side));
        request.symbol(readSymbol(fields));
    }

    private void parseListRequest(char msgType, Fields fields) {
        if (msgType == FIX44MsgTypes.SecurityListRequest) {
            input.putClOrdId(readIdentifier(fields, FIX44Tags.SecurityReqID), 0);
            int allSecurities = SecurityListRequestTypeValues.AllSecurities;
            if (fields.getInteger(FIX44Tags.SecurityListRequestType, 0, allSecurities) != allSecurities) {
                refuseAsUnsupported(FIX44Tags.SecurityListRequestType);
            }
            if (fields.hasField(FIX44Tags.SubscriptionRequestType)
                    && fields.getInteger(FIX44Tags.SubscriptionRequestType, 0, MAX_SUBSCRIPTION_REQUEST_TYPE) != 0) {
                refuseAsUnsupported(FIX44Tags.SubscriptionRequestType);
            }
            return;
        }
        input.putClOrdId(readIdentifier(fields, FIX44Tags.MassStatusReqID), 0);
        long type =
                fields.getInteger(FIX44Tags.MassStatusReqType, 1, MassStatusReqTypeValues.StatusForOrdersForAPartyID);
        long symbol = type == MassStatusReqTypeValues.StatusForOrdersForASecurity ? readSymbol(fields) : Symbols.ALL;
        request.symbol(symbol);
        if (symbol != Symbols.ALL && !isListed.test(symbol)) {
            refuse(Reason.UNKNOWN_SYMBOL, FIX44Tags.Symbol);
        } else if (symbol == Symbols.ALL && type != MassStatusReqTypeValues.StatusForAllOrders) {
            refuseAsUnsupported(FIX44Tags.MassStatusReqType);
        }
        parseSideFilter(fields);
    }

    private void parseOrder(Action action, Fields fields) {
        long symbol = readSymbol(fields);
        int quantity = readNumber(fields, FIX44Tags.OrderQty, 0, Reason.INVALID_QUANTITY);
        request.action(action).symbol(symbol).quantity(quantity);
        parseFlags(fields);
        checkInstrument(fields, symbol);
        checkRedundantTerms(fields, quantity);
        char side = fields.getChar(FIX44Tags.Side);
        input.side((byte) side);
        switch (side) {
            case SideValues.Buy -> request.side(Side.BUY);
            case SideValues.Sell, SideValues.SellShort, SideValues.SellShortExempt -> request.side(Side.SELL);
            default -> refuse(Reason.INVALID_SIDE, FIX44Tags.Side);
        }
        char orderType = fields.getChar(FIX44Tags.OrdType);
        if (orderType == OrdTypeValues.Limit || fields.hasField(FIX44Tags.Price)) {
            request.price(readNumber(fields, FIX44Tags.Price, PRICE_SCALE, Reason.INVALID_PRICE));
        }
        switch (orderType) {
            case OrdTypeValues.Limit -> request.orderType(OrderType.LIMIT);
            case OrdTypeValues.Market -> request.orderType(OrderType.MARKET);
            default -> refuse(Reason.INVALID_ORDER_TYPE, FIX44Tags.OrdType);
        }
        parseTimeInForce(fields);
        parseAttributes(fields, action, side);
    }

    /** The attributes of a replace are only compared with its order's. */
    private void parseAttributes(Fields fields, Action action, char side) {
        int offset = input.limit();
        ShortSale shortSale = AttributeFields.getShortSale(side);
        if (shortSale != ShortSale.NONE) {
            offset += Attribute.SHORT_SALE.encode(shortSale.getValue(), frame, offset);
        }
        for (Attribute attribute : AttributeFields.ORDER_ATTRIBUTES) {
            int tag = AttributeFields.getTag(attribute);
            if (!fields.hasField(tag) || (attribute == Attribute.TAG && action == Action.REPLACE)) {
                continue;
            }
            if (attribute.isValid(fields.getValue(tag))) {
                offset += attribute.encode(fields.getValue(tag), frame, offset);
            } else {
                refuse(Reason.INVALID_ATTRIBUTE, tag);
            }
        }
        Frame.encode(input, frame, 0, encodeQuantities(fields, action, offset) - input.limit());
    }

    /** Returns the offset after the attributes. A value that holds for a new order anyway gives it no attribute. */
    private int encodeQuantities(Fields fields, Action action, int startOffset) {
        int offset = startOffset;
        if (fields.hasField(FIX44Tags.MaxFloor)) {
            int displayQuantity = fields.getDecimal(FIX44Tags.MaxFloor, 0);
            boolean isWhole = displayQuantity >= parsed.request().quantity();
            if (displayQuantity < 0
                    || (!isWhole && displayQuantity > 0 && displayQuantity < MarketRules.MIN_DISPLAY_QUANTITY)) {
                refuseAsUnsupported(FIX44Tags.MaxFloor);
            } else if (!isWhole || action == Action.REPLACE || canLimitLargerOrder(displayQuantity)) {
                offset += encodeQuantity(Attribute.DISPLAY_QUANTITY, displayQuantity, offset);
            }
        }
        if (fields.hasField(FIX44Tags.MinQty)) {
            int minQuantity = fields.getDecimal(FIX44Tags.MinQty, 0);
            boolean isIoc = action == Action.ENTER && parsed.request().timeInForce() == TimeInForce.IOC;
            if (minQuantity < 0 || minQuantity > (isIoc ? MarketRules.MAX_QUANTITY : 1)) {
                refuseAsUnsupported(FIX44Tags.MinQty);
            } else if (minQuantity > 1) {
                offset += encodeQuantity(Attribute.MIN_QUANTITY, minQuantity, offset);
            }
        }
        return offset;
    }

    /** A replace can raise the quantity above a MaxFloor that has no effect at first. */
    private static boolean canLimitLargerOrder(int displayQuantity) {
        return displayQuantity >= MarketRules.MIN_DISPLAY_QUANTITY && displayQuantity < MarketRules.MAX_QUANTITY;
    }

    private int encodeQuantity(Attribute attribute, int quantity, int offset) {
        quantityText.setLength(0);
        return attribute.encode(quantityText.append(Math.min(quantity, MarketRules.MAX_QUANTITY)), frame, offset);
    }

    private void parseTimeInForce(Fields fields) {
        char value =
                fields.hasField(FIX44Tags.TimeInForce) ? fields.getChar(FIX44Tags.TimeInForce) : TimeInForceValues.Day;
        switch (value) {
            case TimeInForceValues.Day -> request.timeInForce(TimeInForce.DAY);
            case TimeInForceValues.ImmediateOrCancel -> request.timeInForce(TimeInForce.IOC);
            case TimeInForceValues.FillOrKill -> request.timeInForce(TimeInForce.FOK);
            case TimeInForceValues.AtTheOpening -> request.timeInForce(TimeInForce.ON_OPEN);
            case TimeInForceValues.AtTheClose -> request.timeInForce(TimeInForce.ON_CLOSE);
            default -> {
                refuse(Reason.INVALID_TIME_IN_FORCE, FIX44Tags.TimeInForce);
                return;
            }
        }
        input.timeInForce((byte) value);
    }

    private void parseSideFilter(Fields fields) {
        if (fields.hasField(FIX44Tags.Side)) {
            char side = fields.getChar(FIX44Tags.Side);
            if (STANDARD_SIDES.indexOf(side) < 0) {
                throw InvalidFieldException.forValue(FIX44Tags.Side, "1, 2, 5 or 6");
            }
            input.side((byte) side);
            if (ORDER_SIDES.indexOf(side) < 0) {
                refuseAsUnsupported(FIX44Tags.Side);
            }
        }
    }

    private void parseMassCancel(Fields fields) {
        parseSideFilter(fields);
        long symbol = switch (fields.getChar(FIX44Tags.MassCancelRequestType)) {
            case MassCancelRequestTypeValues.CancelOrdersForASecurity -> readSymbol(fields);
            case MassCancelRequestTypeValues.CancelAllOrders -> Symbols.ALL;
            default -> throw InvalidFieldException.forValue(FIX44Tags.MassCancelRequestType, "1 or 7");
        };
        request.action(Action.MASS_CANCEL).symbol(symbol);
        if (fields.isSet(WexTags.CANCEL_ALL_SESSIONS)) {
            request.flags((short) OrderFlags.ALL_SESSIONS);
            if (fields.hasField(FIX44Tags.Side)) {
                refuseAsUnsupported(FIX44Tags.Side);
            }
        }
        if (fields.hasField(FIX44Tags.Side) && forwardsSideMasks) {
            request.flags((short) SideMasks.encodeFlags(getSideMask(fields.getChar(FIX44Tags.Side))));
        } else if (fields.hasField(FIX44Tags.Side) && symbol != Symbols.ALL && !isListed.test(symbol)) {
            refuse(Reason.UNKNOWN_SYMBOL, FIX44Tags.Symbol);
        }
    }

    private static int getSideMask(char side) {
        return switch (side) {
            case SideValues.Buy -> SideMasks.BUY;
            case SideValues.SellShort -> SideMasks.SHORT_SELL;
            case SideValues.SellShortExempt -> SideMasks.EXEMPT_SELL;
            default -> SideMasks.ALL & ~SideMasks.BUY;
        };
    }

    private void parseFlags(Fields fields) {
        int flags = OrderFlags.NONE;
        int statedFlags = OrderFlags.NONE;
        if (fields.hasField(WexTags.SELF_TRADE_PREVENTION)) {
            flags = (int) fields.getInteger(WexTags.SELF_TRADE_PREVENTION, 0, SelfTradePrevention.CANCEL_BOTH.value());
            statedFlags = OrderFlags.CANCEL_BOTH;
        }
        // The dictionary refuses every other ExecInst.
        int postOnlyFlag = fields.hasField(FIX44Tags.ExecInst) ? OrderFlags.POST_ONLY : OrderFlags.NONE;
        request.flags((short) (flags | postOnlyFlag));
        input.statedFlags((short) (statedFlags | postOnlyFlag));
    }

    /** Refuses the fields that may describe another instrument than {@code symbol}. */
    private void checkInstrument(Fields fields, long symbol) {
        // The dictionary refuses every SecurityIDSource but the exchange's symbol.
        if (fields.hasField(FIX44Tags.SecurityID)
                && !(fields.hasField(FIX44Tags.SecurityIDSource)
                        && encodeSymbol(fields.getValue(FIX44Tags.SecurityID)) == symbol)) {
            refuseAsUnsupported(FIX44Tags.SecurityID);
        }
        if (fields.hasField(FIX44Tags.CFICode)
                && !fields.getValue(FIX44Tags.CFICode)
                        .regionEquals(0, COMMON_STOCK_CFI_PREFIX.length(), COMMON_STOCK_CFI_PREFIX)) {
            refuseAsUnsupported(FIX44Tags.CFICode);
        }
    }

    /** Refuses the fields that are supported only with a value that holds for the order anyway. */
    private void checkRedundantTerms(Fields fields, int quantity) {
        checkRange(fields, FIX44Tags.MaxShow, quantity, Integer.MAX_VALUE);
        checkRange(fields, FIX44Tags.TradeDate, tradingDay, tradingDay);
    }

    private void checkRange(Fields fields, int tag, int min, int max) {
        if (fields.hasField(tag)) {
            int value = fields.getDecimal(tag, 0);
            if (value < min || value > max) {
                refuseAsUnsupported(tag);
            }
        }
    }

    private int readNumber(Fields fields, int tag, int scale, Reason reasonIfOutOfRange) {
        int number = fields.getDecimal(tag, scale);
        if (number == Fields.OUT_OF_RANGE) {
            refuse(reasonIfOutOfRange, tag);
            return 0;
        }
        return number;
    }

    private byte[] readIdentifier(Fields fields, int tag) {
        Arrays.fill(identifier, (byte) 0);
        fields.getIdentifier(tag, identifier.length).copyTo(identifier);
        return identifier;
    }

    private long readSymbol(Fields fields) {
        CharSequence text = fields.getValue(FIX44Tags.Symbol);
        if (fields.hasField(FIX44Tags.SymbolSfx)) {
            symbolText.setLength(0);
            text = symbolText.append(text).append(SYMBOL_SUFFIX_SEPARATOR).append(fields.getValue(FIX44Tags.SymbolSfx));
        }
        long symbol = encodeSymbol(text);
        if (symbol == INVALID_SYMBOL) {
            refuse(
                    Reason.UNKNOWN_SYMBOL,
                    fields.hasField(FIX44Tags.SymbolSfx) ? FIX44Tags.SymbolSfx : FIX44Tags.Symbol);
        }
        return symbol;
    }

    private void refuse(Reason reason, int tag) {
        input.refusalReason(reason.value()).refusedTag(tag);
    }

    private void refuseAsUnsupported(int tag) {
        input.refusalReason(FixReason.UNSUPPORTED_INSTRUCTION.getCode()).refusedTag(tag);
    }

    /** An order with PossResend but without a time of its own was first sent before the Logon. */
    private static long readCreationTimeMs(Fields fields, long logonTimeMs) {
        int tag = fields.hasField(FIX44Tags.TransactTime) ? FIX44Tags.TransactTime : FIX44Tags.OrigSendingTime;
        return fields.hasField(tag) ? fields.getEpochMilli(tag) : logonTimeMs;
    }

    private static long encodeSymbol(CharSequence text) {
        try {
            return Symbols.encode(text);
        } catch (IllegalArgumentException e) {
            return INVALID_SYMBOL;
        }
    }
}
