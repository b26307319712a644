package com.wakefield.wex.protocol.packing;

import static com.wakefield.wex.protocol.packing.ByteArrays.getLongUnchecked;
import static com.wakefield.wex.protocol.packing.ByteArrays.putByte;
import static com.wakefield.wex.protocol.packing.ByteArrays.putChar;
import static com.wakefield.wex.protocol.packing.ByteArrays.putInt;
import static com.wakefield.wex.protocol.packing.ByteArrays.putLong;
import static com.wakefield.wex.protocol.packing.PackedIntegers.decodeZigzag;
import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import java.util.stream.IntStream;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Restores the {@code OrderInput}s of a frame of {@link PackedOrders}, one at a time and without allocation.
 *
 * <p>It reads a padded copy of the frame, so that it checks the bounds once per order instead of once per integer.
 */
public final class OrderUnpacker {
    /** More than the header, the mask and the integers of one order. Each is loaded as a whole word. */
    private static final int PADDING_LENGTH = (2 + PackedOrders.INTEGER_COUNT + 1) * Long.BYTES;

    /** By length code, the bits of a word that belong to the integer. */
    private static final long[] MASKS = IntStream.rangeClosed(0, PackedOrders.MAX_CODE)
            .mapToLong(code -> code == PackedOrders.MAX_CODE ? -1 : (1L << (code * Byte.SIZE)) - 1)
            .toArray();

    private final UnsafeBuffer input = new UnsafeBuffer(new byte[0]);
    private final PackedAttributes packedAttributes = new PackedAttributes();

    /** Always has the attributes of the last order, and after {@link #readOrder} also its other fields. */
    private final UnsafeBuffer order = Requests.allocateInput(new OrderInputEncoder());

    private final byte[] orderBytes = requireNonNull(order.byteArray());
    private byte[] inputBytes = new byte[0];
    private int offset;
    private int endOffset;

    // The last order, from which the next one differs.
    private long header;
    private int mask;
    private int action;
    private int timeInForce;
    private int session;
    private int loginNumber;
    private int queuedUs;
    private long requestId;
    private long latestId;
    private long firstOrderId;
    private long symbol;
    private int price;
    private int quantity;
    private int attributesLength;

    /** Starts at the first order of {@code packedOrders}. */
    public void wrap(Frame packedOrders) {
        int length = packedOrders.getLength();
        if (inputBytes.length < length + PADDING_LENGTH) {
            inputBytes = new byte[BitUtil.findNextPositivePowerOfTwo(length + PADDING_LENGTH)];
        }
        packedOrders.getBuffer().getBytes(packedOrders.getOffset(), inputBytes, 0, length);
        input.wrap(inputBytes, 0, length);
        offset = Frame.HEADER_LENGTH;
        endOffset = length;
        packedAttributes.clear();
        session = 0;
        loginNumber = 0;
        queuedUs = 0;
        requestId = 0;
        latestId = 0;
    }

    public boolean hasNextOrder() {
        return offset < endOffset;
    }

    /**
     * Returns a buffer that starts with the next order's frame, in the current version. It is valid until the next
     * call, and must not be modified.
     *
     * @throws ProtocolException if the frame ends inside this order
     */
    public UnsafeBuffer readOrder() {
        readFields();
        byte[] target = orderBytes;
        putInt(
                target,
                0,
                Frame.encodeHeader(OrderInputEncoder.TEMPLATE_ID, Requests.INPUT_FRAME_LENGTH + attributesLength));
        putInt(target, PackedOrders.SESSION, session);
        putInt(target, PackedOrders.LOGIN_NUMBER, loginNumber);
        putChar(target, PackedOrders.QUEUED_US, queuedUs);
        putLong(target, PackedOrders.REQUEST_ID, requestId);
        putLong(target, PackedOrders.ORDER_ID, getOrderId());
        putLong(target, PackedOrders.HIGHEST_SENT_ORDER_ID, getHighestSentOrderId());
        putLong(target, PackedOrders.FIRST_ORDER_ID, firstOrderId);
        putLong(target, PackedOrders.SYMBOL, symbol);
        putInt(target, PackedOrders.PRICE, price);
        putInt(target, PackedOrders.QUANTITY, quantity);
        putByte(target, PackedOrders.ACTION, action);
        putByte(target, PackedOrders.SIDE, getSide());
        putByte(target, PackedOrders.ORDER_TYPE, getOrderType());
        putByte(target, PackedOrders.TIME_IN_FORCE, timeInForce);
        putByte(target, PackedOrders.FLAGS, getFlags());
        putByte(target, PackedOrders.KNOWN_DUPLICATE, isKnownDuplicate() ? 1 : 0);
        putByte(target, PackedOrders.EXPIRED, isExpired() ? 1 : 0);
        return order;
    }

    /**
     * Like {@link #readOrder}, but builds no frame. The getters then return the fields, and enumerations as their wire
     * values.
     */
    public void readFields() {
        byte[] source = requireNonNull(inputBytes);
        int start = offset + PackedOrders.HEADER_LENGTH;
        checkEndOffset(start);
        long bits = getLongUnchecked(source, offset);
        header = bits;
        action = (int) (bits >>> PackedOrders.ACTION_SHIFT) & PackedOrders.ENUM_MASK;
        timeInForce = (int) (bits >>> PackedOrders.TIME_IN_FORCE_SHIFT) & PackedOrders.ENUM_MASK;
        mask = 0;
        attributesLength = 0;
        if (action == PackedOrders.EXTENDED_ACTION) {
            mask = (char) getLongUnchecked(source, start);
            start += Character.BYTES;
            action = mask & PackedOrders.ENUM_MASK;
        }
        readIntegers(source, start, bits);
        checkEndOffset(offset);
        if (mask != 0) {
            readExtension();
        }
    }

    public int getSession() {
        return session;
    }

    public int getLoginNumber() {
        return loginNumber;
    }

    public int getQueuedUs() {
        return queuedUs;
    }

    public long getRequestId() {
        return requestId;
    }

    public long getOrderId() {
        return latestId & ~PackedOrders.getCancelMask(action);
    }

    public long getHighestSentOrderId() {
        return latestId & PackedOrders.getCancelMask(action);
    }

    public long getFirstOrderId() {
        return firstOrderId;
    }

    public long getSymbol() {
        return symbol;
    }

    public int getPrice() {
        return price;
    }

    public int getQuantity() {
        return quantity;
    }

    public int getAction() {
        return action;
    }

    public int getSide() {
        return (int) (header >>> PackedOrders.SIDE_SHIFT) & PackedOrders.ENUM_MASK;
    }

    public int getOrderType() {
        return (int) (header >>> PackedOrders.ORDER_TYPE_SHIFT) & PackedOrders.ENUM_MASK;
    }

    public int getTimeInForce() {
        return timeInForce;
    }

    public int getFlags() {
        return (int) (header >>> PackedOrders.FLAGS_SHIFT) & PackedOrders.FLAGS_MASK;
    }

    public int getAttributesLength() {
        return attributesLength;
    }

    /** Returns a buffer that has the attributes from {@link Requests#INPUT_FRAME_LENGTH}. */
    public UnsafeBuffer getAttributesBuffer() {
        return order;
    }

    public boolean isKnownDuplicate() {
        return (header & 1L << PackedOrders.KNOWN_DUPLICATE_SHIFT) != 0;
    }

    public boolean isExpired() {
        return (header & 1L << PackedOrders.EXPIRED_SHIFT) != 0;
    }

    private void checkEndOffset(int minLength) {
        if (endOffset < minLength) {
            throw PackedOrders.createTruncationException(input, minLength);
        }
    }

    private void readExtension() {
        if ((mask & PackedOrders.TIME_IN_FORCE_BIT) != 0) {
            checkEndOffset(offset + 1);
            timeInForce = Byte.toUnsignedInt(inputBytes[offset++]);
        }
        attributesLength = packedAttributes.unpack(
                mask >>> PackedOrders.ATTRIBUTES_SHIFT, input, offset, order, Requests.INPUT_FRAME_LENGTH);
        offset = packedAttributes.getEndOffset();
    }

    private void readIntegers(byte[] source, long start, long codes) {
        // Byte i is the end of integer i, so no load waits for the lengths of the earlier integers.
        long ends = computeByteCounts(codes) * 0x0101_0101_0101_0101L;
        session ^= (int) readInteger(source, start, codes, 0);
        loginNumber ^= (int) readInteger(source, start + getByte(ends, 0), codes, 1);
        queuedUs ^= (char) readInteger(source, start + getByte(ends, 1), codes, 2);
        requestId += 1 + decodeZigzag(readInteger(source, start + getByte(ends, 2), codes, 3));
        latestId += decodeZigzag(readInteger(source, start + getByte(ends, 3), codes, 4));
        firstOrderId = (latestId & PackedOrders.getTargetMask(action))
                + decodeZigzag(readInteger(source, start + getByte(ends, 4), codes, 5));
        symbol = readInteger(source, start + getByte(ends, 5), codes, 6);
        price = (int) readInteger(source, start + getByte(ends, 6), codes, 7);
        quantity = (int) readInteger(source, start + getByte(ends, 7), codes, 8);
        offset = (int) (start + getByte(ends, 7)) + PackedIntegers.getByteCount(getCode(codes, 8));
    }

    /** Returns {@link PackedOrders#getByteCount} of the first eight length codes, one in each byte. */
    private static long computeByteCounts(long header) {
        long codes = (header & 0xfff) | (header & 0xff_f000) << 20;
        codes = (codes & 0x3f_0000_003fL) | (codes & 0xfc0_0000_0fc0L) << 10;
        codes = (codes & 0x7_0007_0007_0007L) | (codes & 0x38_0038_0038_0038L) << 5;
        return codes + (((codes + 0x0101_0101_0101_0101L) >>> PackedOrders.CODE_BITS) & 0x0101_0101_0101_0101L);
    }

    private static long readInteger(byte[] source, long integerOffset, long header, int index) {
        return getLongUnchecked(source, integerOffset) & MASKS[getCode(header, index)];
    }

    private static int getCode(long header, int index) {
        return (int) (header >>> (index * PackedOrders.CODE_BITS)) & PackedOrders.MAX_CODE;
    }

    private static long getByte(long word, int index) {
        return (word >>> (index * Byte.SIZE)) & 0xff;
    }
}
