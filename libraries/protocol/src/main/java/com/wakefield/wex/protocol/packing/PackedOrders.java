package com.wakefield.wex.protocol.packing;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import org.agrona.DirectBuffer;

/**
 * The payload of a {@code PackedOrdersInput}: consecutive {@code OrderInput}s in a third of their length.
 *
 * <p>An order is a 40-bit header and nine integers, all little-endian. From its lowest bit, the header has a three-bit
 * length code per integer, then the action (2 bits), side (2), order type (2), time in force (2), flags (3),
 * {@code knownDuplicate} (1) and {@code expired} (1). An integer takes as many bytes as its code, or eight for code 7.
 *
 * <pre>
 * session        XOR the previous order's
 * loginNumber    XOR the previous order's
 * queuedUs       XOR the previous order's
 * requestId      zigzag difference from the previous order's plus one
 * latest ID      zigzag difference from the previous order's; highestSentOrderId in a cancel, otherwise orderId
 * firstOrderId   zigzag difference from the latest ID in a cancel or replace, otherwise from 0
 * symbol, price, quantity
 * </pre>
 *
 * <p>An order with attributes, or with a time in force above 3, has the <i>extended form</i>. Its header has action 0,
 * and is followed by a 16-bit presence mask: the action (2 bits), a bit for the time in force, and one for each
 * attribute type from 1. After the integers come the time in force as a byte, and the {@link PackedAttributes}, if
 * present.
 *
 * <p>The order before a frame's first is all zeros, so each frame decodes by itself. Every other field is 0. An order
 * that fits neither form, such as a mass cancel, is journaled as an {@code OrderInput}.
 */
public final class PackedOrders {
    /** The length of an order's header, and so of the shortest order. */
    public static final int HEADER_LENGTH = 5;

    static final int INTEGER_COUNT = 9;
    static final int CODE_BITS = PackedIntegers.CODE_BITS;
    static final int MAX_CODE = 7;

    static final int ACTION_SHIFT = INTEGER_COUNT * CODE_BITS;
    static final int SIDE_SHIFT = ACTION_SHIFT + 2;
    static final int ORDER_TYPE_SHIFT = SIDE_SHIFT + 2;
    static final int TIME_IN_FORCE_SHIFT = ORDER_TYPE_SHIFT + 2;
    static final int FLAGS_SHIFT = TIME_IN_FORCE_SHIFT + 2;
    static final int KNOWN_DUPLICATE_SHIFT = FLAGS_SHIFT + 3;
    static final int EXPIRED_SHIFT = KNOWN_DUPLICATE_SHIFT + 1;
    static final int ENUM_MASK = 0b11;
    static final int FLAGS_MASK = 0b111;

    static final int EXTENDED_ACTION = 0;
    static final int TIME_IN_FORCE_BIT = 1 << 2;
    static final int ATTRIBUTES_SHIFT = 3;

    // Offsets in an OrderInput frame.
    private static final int REQUEST = Frame.HEADER_LENGTH + OrderInputDecoder.requestEncodingOffset();
    static final int REQUEST_ID = REQUEST + RequestDecoder.requestIdEncodingOffset();
    static final int ORDER_ID = REQUEST + RequestDecoder.orderIdEncodingOffset();
    static final int FIRST_ORDER_ID = REQUEST + RequestDecoder.firstOrderIdEncodingOffset();
    static final int SYMBOL = REQUEST + RequestDecoder.symbolEncodingOffset();
    static final int PRICE = REQUEST + RequestDecoder.priceEncodingOffset();
    static final int QUANTITY = REQUEST + RequestDecoder.quantityEncodingOffset();
    static final int ACTION = REQUEST + RequestDecoder.actionEncodingOffset();
    static final int SIDE = REQUEST + RequestDecoder.sideEncodingOffset();
    static final int ORDER_TYPE = REQUEST + RequestDecoder.orderTypeEncodingOffset();
    static final int TIME_IN_FORCE = REQUEST + RequestDecoder.timeInForceEncodingOffset();
    static final int FLAGS = REQUEST + RequestDecoder.flagsEncodingOffset();
    static final int KNOWN_DUPLICATE = Frame.HEADER_LENGTH + OrderInputDecoder.knownDuplicateEncodingOffset();
    static final int QUEUED_US = Frame.HEADER_LENGTH + OrderInputDecoder.queuedUsEncodingOffset();
    static final int SESSION = Frame.HEADER_LENGTH + OrderInputDecoder.sessionEncodingOffset();
    static final int LOGIN_NUMBER = Frame.HEADER_LENGTH + OrderInputDecoder.loginNumberEncodingOffset();
    static final int HIGHEST_SENT_ORDER_ID = Frame.HEADER_LENGTH + OrderInputDecoder.highestSentOrderIdEncodingOffset();
    static final int FIRST_LOGIN_NUMBER = Frame.HEADER_LENGTH + OrderInputDecoder.firstLoginNumberEncodingOffset();
    static final int EXPIRED = Frame.HEADER_LENGTH + OrderInputDecoder.expiredEncodingOffset();

    private PackedOrders() {}

    static void checkLength(DirectBuffer frame, int minLength) {
        if (frame.capacity() < minLength) {
            throw createTruncationException(frame, minLength);
        }
    }

    /** Returns -1 for a cancel (3) and otherwise 0. A branch on the action would be unpredictable. */
    static long getCancelMask(long action) {
        return -(action & (action >>> 1));
    }

    /** Returns -1 for a replace (2) or a cancel (3), and otherwise 0. */
    static long getTargetMask(long action) {
        return -(action >>> 1);
    }

    static ProtocolException createTruncationException(DirectBuffer frame, int minLength) {
        return new ProtocolException(
                "PackedOrdersInput has length " + frame.capacity() + ", expected at least " + minLength);
    }
}
