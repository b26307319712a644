package com.wakefield.wex.protocol.packing;

import static com.wakefield.wex.protocol.packing.PackedIntegers.encodeZigzag;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.PackedOrdersInputEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Builds one frame of {@link PackedOrders} at a time, without allocation. */
public final class OrderPacker {
    /** Integers are written as whole words, so the buffer is a word longer than the longest frame. */
    private final byte[] outputBytes = new byte[LogRecord.MAX_PAYLOAD_LENGTH + Long.BYTES];

    private final UnsafeBuffer output = new UnsafeBuffer(outputBytes);
    private final byte[] order = new byte[Requests.INPUT_FRAME_LENGTH];
    private final PackedOrdersInputEncoder encoder = new PackedOrdersInputEncoder();
    private final Frame frame = new Frame();
    private final AttributeDecoder attributes = new AttributeDecoder();
    private final PackedAttributes packedAttributes = new PackedAttributes();

    private int length = Frame.HEADER_LENGTH;
    private int previousSession;
    private int previousLoginNumber;
    private int previousQueuedUs;
    private long previousRequestId;
    private long previousLatestId;

    public boolean isEmpty() {
        return length == Frame.HEADER_LENGTH;
    }

    /** Returns the length of the frame so far, or 0 if it has no order. */
    public int getLength() {
        return isEmpty() ? 0 : length;
    }

    /**
     * Adds {@code input} if it is an {@code OrderInput} that has a packed form, and returns whether it did.
     * {@link #getLength} grows by less than the length of {@code input}, and must stay within an entry's payload.
     */
    public boolean tryAdd(Frame input) {
        if (input.getType() != OrderInputDecoder.TEMPLATE_ID || input.getLength() < Requests.INPUT_FRAME_LENGTH) {
            return false;
        }
        input.getBuffer().getBytes(input.getOffset(), order);
        if (!hasPackedForm()) {
            return false;
        }
        long action = getUnsignedByte(PackedOrders.ACTION);
        long timeInForce = getUnsignedByte(PackedOrders.TIME_IN_FORCE);
        if (input.getLength() > Requests.INPUT_FRAME_LENGTH
                || timeInForce > PackedOrders.ENUM_MASK
                || action == PackedOrders.EXTENDED_ACTION) {
            return tryAddExtended(input, action, timeInForce);
        }
        writeOrder(action, timeInForce, PackedOrders.HEADER_LENGTH);
        return true;
    }

    /** Returns the frame, which is valid until the next {@link #tryAdd}, and starts another. */
    public Frame finishFrame() {
        Frame.encode(encoder, output, 0, length - Frame.HEADER_LENGTH);
        clear();
        return frame.wrap(output, 0);
    }

    public void clear() {
        length = Frame.HEADER_LENGTH;
        previousSession = 0;
        previousLoginNumber = 0;
        previousQueuedUs = 0;
        previousRequestId = 0;
        previousLatestId = 0;
        packedAttributes.clear();
    }

    private boolean tryAddExtended(Frame input, long action, long timeInForce) {
        attributes.wrap(
                input.getBuffer(),
                input.getOffset() + Requests.INPUT_FRAME_LENGTH,
                input.getLength() - Requests.INPUT_FRAME_LENGTH);
        if (!attributes.isValidForOrder()) {
            return false;
        }
        int maskOffset = length + PackedOrders.HEADER_LENGTH;
        long mask = action | (long) PackedAttributes.computeMask(attributes) << PackedOrders.ATTRIBUTES_SHIFT;
        writeOrder(
                PackedOrders.EXTENDED_ACTION,
                timeInForce & PackedOrders.ENUM_MASK,
                PackedOrders.HEADER_LENGTH + Character.BYTES);
        if (timeInForce > PackedOrders.ENUM_MASK) {
            mask |= PackedOrders.TIME_IN_FORCE_BIT;
            output.putByte(length++, (byte) timeInForce);
        }
        output.putChar(maskOffset, (char) mask, LITTLE_ENDIAN);
        length = packedAttributes.pack(attributes, output, length);
        return true;
    }

    private boolean hasPackedForm() {
        long action = getUnsignedByte(PackedOrders.ACTION);
        long enumBits = action | getUnsignedByte(PackedOrders.SIDE) | getUnsignedByte(PackedOrders.ORDER_TYPE);
        long booleanBits = getUnsignedByte(PackedOrders.KNOWN_DUPLICATE) | getUnsignedByte(PackedOrders.EXPIRED);
        long cancelMask = PackedOrders.getCancelMask(action);
        long omittedBits = (enumBits & ~PackedOrders.ENUM_MASK)
                | (getUnsignedByte(PackedOrders.FLAGS) & ~PackedOrders.FLAGS_MASK)
                | (booleanBits >>> 1)
                | (getLong(PackedOrders.ORDER_ID) & cancelMask)
                | (getLong(PackedOrders.HIGHEST_SENT_ORDER_ID) & ~cancelMask)
                | getInt(PackedOrders.FIRST_LOGIN_NUMBER);
        // The packed form omits any field that the schema adds after expired.
        for (int offset = PackedOrders.EXPIRED + 1; offset < Requests.INPUT_FRAME_LENGTH; offset++) {
            omittedBits |= order[offset];
        }
        return omittedBits == 0;
    }

    /** Writes the header, and the integers from {@code integersOffset} bytes after its start. */
    private void writeOrder(long headerAction, long headerTimeInForce, int integersOffset) {
        long action = getUnsignedByte(PackedOrders.ACTION);
        int session = getInt(PackedOrders.SESSION);
        int loginNumber = getInt(PackedOrders.LOGIN_NUMBER);
        int queuedUs = ByteArrays.getChar(order, PackedOrders.QUEUED_US);
        long requestId = getLong(PackedOrders.REQUEST_ID);
        long latestId = getLong(PackedOrders.ORDER_ID) | getLong(PackedOrders.HIGHEST_SENT_ORDER_ID);
        long targetBaseId = latestId & PackedOrders.getTargetMask(action);

        int headerOffset = length;
        length += integersOffset;
        long header = headerAction << PackedOrders.ACTION_SHIFT
                | getUnsignedByte(PackedOrders.SIDE) << PackedOrders.SIDE_SHIFT
                | getUnsignedByte(PackedOrders.ORDER_TYPE) << PackedOrders.ORDER_TYPE_SHIFT
                | headerTimeInForce << PackedOrders.TIME_IN_FORCE_SHIFT
                | getUnsignedByte(PackedOrders.FLAGS) << PackedOrders.FLAGS_SHIFT
                | getUnsignedByte(PackedOrders.KNOWN_DUPLICATE) << PackedOrders.KNOWN_DUPLICATE_SHIFT
                | getUnsignedByte(PackedOrders.EXPIRED) << PackedOrders.EXPIRED_SHIFT;
        header |= writeInteger(0, Integer.toUnsignedLong(session ^ previousSession));
        header |= writeInteger(1, Integer.toUnsignedLong(loginNumber ^ previousLoginNumber));
        header |= writeInteger(2, queuedUs ^ previousQueuedUs);
        header |= writeInteger(3, encodeZigzag(requestId - previousRequestId - 1));
        header |= writeInteger(4, encodeZigzag(latestId - previousLatestId));
        header |= writeInteger(5, encodeZigzag(getLong(PackedOrders.FIRST_ORDER_ID) - targetBaseId));
        header |= writeInteger(6, getLong(PackedOrders.SYMBOL));
        header |= writeInteger(7, Integer.toUnsignedLong(getInt(PackedOrders.PRICE)));
        header |= writeInteger(8, Integer.toUnsignedLong(getInt(PackedOrders.QUANTITY)));
        ByteArrays.putInt(outputBytes, headerOffset, header);
        ByteArrays.putByte(outputBytes, headerOffset + Integer.BYTES, header >>> Integer.SIZE);

        previousSession = session;
        previousLoginNumber = loginNumber;
        previousQueuedUs = queuedUs;
        previousRequestId = requestId;
        previousLatestId = latestId;
    }

    /** Appends {@code value}, and returns its length code at the header position of integer number {@code index}. */
    private long writeInteger(int index, long value) {
        int code = PackedIntegers.getLengthCode(value);
        ByteArrays.putLong(outputBytes, length, value);
        length += PackedIntegers.getByteCount(code);
        return (long) code << (index * PackedOrders.CODE_BITS);
    }

    private long getUnsignedByte(int offset) {
        return Byte.toUnsignedLong(order[offset]);
    }

    private int getInt(int offset) {
        return ByteArrays.getInt(order, offset);
    }

    private long getLong(int offset) {
        return ByteArrays.getLong(order, offset);
    }
}
