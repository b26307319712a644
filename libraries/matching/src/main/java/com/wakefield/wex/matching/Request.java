package com.wakefield.wex.matching;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.BookTable;
import com.wakefield.wex.matching.book.OrderIndex;
import com.wakefield.wex.matching.book.PriceTrie;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.packing.OrderUnpacker;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An {@code OrderInput} decoded into fields, which are cheaper than the flyweight to read repeatedly. The enumerations
 * keep their wire values, because they may be undefined.
 */
public final class Request {
    static final short ENTER = Action.ENTER.value();
    public static final short REPLACE = Action.REPLACE.value();
    static final short CANCEL = Action.CANCEL.value();
    static final short MASS_CANCEL = Action.MASS_CANCEL.value();
    public static final short BUY = Side.BUY.value();
    public static final short SELL = Side.SELL.value();
    static final short LIMIT = OrderType.LIMIT.value();
    static final short MARKET = OrderType.MARKET.value();
    static final short DAY = TimeInForce.DAY.value();
    static final short IOC = TimeInForce.IOC.value();
    static final short FOK = TimeInForce.FOK.value();
    static final short ON_OPEN = TimeInForce.ON_OPEN.value();
    static final short ON_CLOSE = TimeInForce.ON_CLOSE.value();

    public int session;
    int loginNumber;
    int queuedUs;
    boolean isKnownDuplicate;
    boolean isExpired;
    long highestSentOrderId;
    int firstLoginNumber;
    long requestId;
    long orderId;
    public long firstOrderId;
    long symbol;
    public int price;
    int quantity;
    public short action;
    public short side;
    short orderType;
    short timeInForce;
    short flags;

    boolean hasAttributes;

    /**
     * The listing index of {@link #symbol}. It is a {@link BookTable#findCandidateIndex} until the request is applied.
     */
    public int listingIndex;

    /** The {@link OrderIndex} bucket of {@link #getIndexedOrderId}, which the queue looks up. */
    public long bucket;

    /** Of an enter or replace: the opposite side's hidden orders, as {@link OrderBook#getHiddenSide} returns them. */
    public long hiddenSide;

    /** Created for the first order with attributes, so that the requests of a queue stay adjacent in memory without. */
    private @Nullable UnsafeBuffer attributesBuffer;

    private @Nullable AttributeDecoder attributes;

    Attributes getAttributes() {
        return hasAttributes ? requireNonNull(attributes) : Attributes.NONE;
    }

    /** Returns how many shares this enter must trade at once to trade at all, or 0. */
    int getRequiredQuantity() {
        if (timeInForce == FOK) {
            return quantity;
        }
        return hasAttributes ? Math.max(0, getAttributes().getMinQuantity()) : 0;
    }

    /** Returns false for an exempt one. */
    boolean isShortSale() {
        return hasAttributes && getAttributes().getShortSale() == ShortSale.SHORT;
    }

    /** Returns whether this is an enter or replace that the primary has refused. Its symbol is then irrelevant. */
    boolean isExpiredOrder() {
        return isExpired && action != CANCEL && action != MASS_CANCEL;
    }

    public boolean isListed() {
        return listingIndex != BookTable.NOT_LISTED;
    }

    /** Returns the first ID of the order that this request enters or targets, without an unpredictable branch. */
    long getIndexedOrderId() {
        return firstOrderId + getEnterBit() * (orderId - firstOrderId);
    }

    /** Returns 1 for an enter and 0 for any other action. */
    public int getEnterBit() {
        return ((action ^ ENTER) - 1) >>> (Integer.SIZE - 1);
    }

    boolean mayRest() {
        return orderType == LIMIT && timeInForce == DAY;
    }

    /** Returns the highest key of {@code oppositeSide} at which this enter may trade. */
    public int getLimitKey(long oppositeSide) {
        return orderType == LIMIT ? BookSide.toKey(oppositeSide, price) : PriceTrie.MAX_KEY;
    }

    /** Decodes the frame that starts {@code frame}, which is from {@link Requests#allocateInput}. */
    void decode(UnsafeBuffer frame) {
        byte[] array = frame.byteArray();
        long block = frame.addressOffset() + Frame.HEADER_LENGTH;
        session = UnsafeApi.getInt(array, block + OrderInputDecoder.sessionEncodingOffset());
        loginNumber = UnsafeApi.getInt(array, block + OrderInputDecoder.loginNumberEncodingOffset());
        queuedUs = UnsafeApi.getChar(array, block + OrderInputDecoder.queuedUsEncodingOffset());
        isKnownDuplicate = UnsafeApi.getByte(array, block + OrderInputDecoder.knownDuplicateEncodingOffset())
                == BooleanType.TRUE.value();
        isExpired =
                UnsafeApi.getByte(array, block + OrderInputDecoder.expiredEncodingOffset()) == BooleanType.TRUE.value();
        highestSentOrderId = UnsafeApi.getLong(array, block + OrderInputDecoder.highestSentOrderIdEncodingOffset());
        firstLoginNumber = UnsafeApi.getInt(array, block + OrderInputDecoder.firstLoginNumberEncodingOffset());

        long request = block + OrderInputDecoder.requestEncodingOffset();
        requestId = UnsafeApi.getLong(array, request + RequestDecoder.requestIdEncodingOffset());
        orderId = UnsafeApi.getLong(array, request + RequestDecoder.orderIdEncodingOffset());
        firstOrderId = UnsafeApi.getLong(array, request + RequestDecoder.firstOrderIdEncodingOffset());
        symbol = UnsafeApi.getLong(array, request + RequestDecoder.symbolEncodingOffset());
        price = UnsafeApi.getInt(array, request + RequestDecoder.priceEncodingOffset());
        quantity = UnsafeApi.getInt(array, request + RequestDecoder.quantityEncodingOffset());
        action = getUnsignedByte(array, request + RequestDecoder.actionEncodingOffset());
        side = getUnsignedByte(array, request + RequestDecoder.sideEncodingOffset());
        orderType = getUnsignedByte(array, request + RequestDecoder.orderTypeEncodingOffset());
        timeInForce = getUnsignedByte(array, request + RequestDecoder.timeInForceEncodingOffset());
        flags = getUnsignedByte(array, request + RequestDecoder.flagsEncodingOffset());

        int attributesLength = Frame.readLength(frame, 0) - Requests.INPUT_FRAME_LENGTH;
        hasAttributes = attributesLength != 0;
        if (hasAttributes) {
            copyAttributes(frame, attributesLength);
        }
    }

    /** Copies the order that {@code unpacker} has just read. */
    void copyFrom(OrderUnpacker unpacker) {
        session = unpacker.getSession();
        loginNumber = unpacker.getLoginNumber();
        queuedUs = unpacker.getQueuedUs();
        isKnownDuplicate = unpacker.isKnownDuplicate();
        isExpired = unpacker.isExpired();
        highestSentOrderId = unpacker.getHighestSentOrderId();
        requestId = unpacker.getRequestId();
        orderId = unpacker.getOrderId();
        firstOrderId = unpacker.getFirstOrderId();
        symbol = unpacker.getSymbol();
        price = unpacker.getPrice();
        quantity = unpacker.getQuantity();
        action = (short) unpacker.getAction();
        side = (short) unpacker.getSide();
        orderType = (short) unpacker.getOrderType();
        timeInForce = (short) unpacker.getTimeInForce();
        flags = (short) unpacker.getFlags();
        firstLoginNumber = 0;
        hasAttributes = unpacker.getAttributesLength() != 0;
        if (hasAttributes) {
            copyAttributes(unpacker.getAttributesBuffer(), unpacker.getAttributesLength());
        }
    }

    private void copyAttributes(UnsafeBuffer frame, int length) {
        if (attributesBuffer == null || attributes == null) {
            attributesBuffer = new UnsafeBuffer(new byte[Attributes.MAX_ORDER_LENGTH + Long.BYTES]);
            attributes = new AttributeDecoder();
        }
        attributesBuffer.putBytes(0, frame, Requests.INPUT_FRAME_LENGTH, length);
        attributes.wrap(attributesBuffer, 0, length);
    }

    private static short getUnsignedByte(byte[] array, long offset) {
        return (short) Byte.toUnsignedInt(UnsafeApi.getByte(array, offset));
    }
}
