package com.wakefield.wex.protocol.packing;

import static com.wakefield.wex.protocol.packing.ByteArrays.getByteUnchecked;
import static com.wakefield.wex.protocol.packing.ByteArrays.getIntUnchecked;
import static com.wakefield.wex.protocol.packing.ByteArrays.getLongUnchecked;
import static com.wakefield.wex.protocol.packing.PackedIntegers.encodeZigzag;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.PackedOrdersInputEncoder;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Builds one frame of {@link PackedOrders} at a time, without allocation. */
public final class OrderPacker {
    private static final int MAX_INTEGERS_LENGTH = PackedOrders.INTEGER_COUNT * Long.BYTES;

    /** A power of two, so that a mask replaces the bounds check. */
    private static final int ZERO_COUNT_RANGE = 2 * Long.SIZE;

    /** What {@link #writeInteger} adds to its state, by the integer's number and its count of leading zero bits. */
    private static final long[] STATE_INCREMENTS = IntStream.range(0, PackedOrders.INTEGER_COUNT * ZERO_COUNT_RANGE)
            .mapToLong(index -> computeStateIncrement(index / ZERO_COUNT_RANGE, index % ZERO_COUNT_RANGE))
            .toArray();

    /** The bounds are checked once per order, as if each integer took a whole word. */
    private final byte[] outputBytes = new byte[LogRecord.MAX_PAYLOAD_LENGTH + MAX_INTEGERS_LENGTH];

    private final UnsafeBuffer output = new UnsafeBuffer(outputBytes);
    private final byte[] orderCopy = new byte[Requests.INPUT_FRAME_LENGTH];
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
        DirectBuffer buffer = input.getBuffer();
        byte[] source = buffer.byteArray();
        long offset = buffer.addressOffset() - ARRAY_BASE_OFFSET + input.getOffset();
        if (source == null) {
            buffer.getBytes(input.getOffset(), orderCopy);
            source = orderCopy;
            offset = 0;
        }
        Objects.checkFromIndexSize(offset, Requests.INPUT_FRAME_LENGTH, source.length);
        if (!hasPackedForm(source, offset)) {
            return false;
        }
        long action = getByteUnchecked(source, offset + PackedOrders.ACTION);
        long timeInForce = getByteUnchecked(source, offset + PackedOrders.TIME_IN_FORCE);
        if (input.getLength() > Requests.INPUT_FRAME_LENGTH
                || timeInForce > PackedOrders.ENUM_MASK
                || action == PackedOrders.EXTENDED_ACTION) {
            return tryAddExtended(input, source, offset);
        }
        writeOrder(source, offset, action, timeInForce, PackedOrders.HEADER_LENGTH);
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

    private boolean tryAddExtended(Frame input, byte[] source, long offset) {
        long action = getByteUnchecked(source, offset + PackedOrders.ACTION);
        long timeInForce = getByteUnchecked(source, offset + PackedOrders.TIME_IN_FORCE);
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
                source,
                offset,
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

    private static boolean hasPackedForm(byte[] source, long offset) {
        long action = getByteUnchecked(source, offset + PackedOrders.ACTION);
        long enumBits = action
                | getByteUnchecked(source, offset + PackedOrders.SIDE)
                | getByteUnchecked(source, offset + PackedOrders.ORDER_TYPE);
        long booleanBits = getByteUnchecked(source, offset + PackedOrders.KNOWN_DUPLICATE)
                | getByteUnchecked(source, offset + PackedOrders.EXPIRED);
        long cancelMask = PackedOrders.getCancelMask(action);
        long omittedBits = (enumBits & ~PackedOrders.ENUM_MASK)
                | (getByteUnchecked(source, offset + PackedOrders.FLAGS) & ~PackedOrders.FLAGS_MASK)
                | (booleanBits >>> 1)
                | (getLongUnchecked(source, offset + PackedOrders.ORDER_ID) & cancelMask)
                | (getLongUnchecked(source, offset + PackedOrders.HIGHEST_SENT_ORDER_ID) & ~cancelMask)
                | getIntUnchecked(source, offset + PackedOrders.FIRST_LOGIN_NUMBER);
        // The packed form omits any field that the schema adds after expired. The last word may overlap the others.
        int lastOffset = Requests.INPUT_FRAME_LENGTH - Long.BYTES;
        for (int wordOffset = PackedOrders.EXPIRED + 1;
                wordOffset < Requests.INPUT_FRAME_LENGTH;
                wordOffset += Long.BYTES) {
            omittedBits |= getLongUnchecked(source, offset + Math.min(wordOffset, lastOffset));
        }
        return omittedBits == 0;
    }

    /** Writes the header, and the integers from {@code integersOffset} bytes after its start. */
    private void writeOrder(byte[] source, long offset, long headerAction, long headerTimeInForce, int integersOffset) {
        long action = getByteUnchecked(source, offset + PackedOrders.ACTION);
        int session = getIntUnchecked(source, offset + PackedOrders.SESSION);
        int loginNumber = getIntUnchecked(source, offset + PackedOrders.LOGIN_NUMBER);
        int queuedUs = (char) getIntUnchecked(source, offset + PackedOrders.QUEUED_US);
        long requestId = getLongUnchecked(source, offset + PackedOrders.REQUEST_ID);
        long latestId = getLongUnchecked(source, offset + PackedOrders.ORDER_ID)
                | getLongUnchecked(source, offset + PackedOrders.HIGHEST_SENT_ORDER_ID);
        long targetBaseId = latestId & PackedOrders.getTargetMask(action);

        int headerOffset = length;
        byte[] target = outputBytes;
        Objects.checkFromIndexSize(headerOffset, integersOffset + MAX_INTEGERS_LENGTH, target.length);
        long header = headerAction << PackedOrders.ACTION_SHIFT
                | getByteUnchecked(source, offset + PackedOrders.SIDE) << PackedOrders.SIDE_SHIFT
                | getByteUnchecked(source, offset + PackedOrders.ORDER_TYPE) << PackedOrders.ORDER_TYPE_SHIFT
                | headerTimeInForce << PackedOrders.TIME_IN_FORCE_SHIFT
                | getByteUnchecked(source, offset + PackedOrders.FLAGS) << PackedOrders.FLAGS_SHIFT
                | getByteUnchecked(source, offset + PackedOrders.KNOWN_DUPLICATE) << PackedOrders.KNOWN_DUPLICATE_SHIFT
                | getByteUnchecked(source, offset + PackedOrders.EXPIRED) << PackedOrders.EXPIRED_SHIFT;
        long state = (long) (headerOffset + integersOffset) << Integer.SIZE;
        state = writeInteger(target, state, 0, Integer.toUnsignedLong(session ^ previousSession));
        state = writeInteger(target, state, 1, Integer.toUnsignedLong(loginNumber ^ previousLoginNumber));
        state = writeInteger(target, state, 2, queuedUs ^ previousQueuedUs);
        state = writeInteger(target, state, 3, encodeZigzag(requestId - previousRequestId - 1));
        state = writeInteger(target, state, 4, encodeZigzag(latestId - previousLatestId));
        state = writeInteger(
                target,
                state,
                5,
                encodeZigzag(getLongUnchecked(source, offset + PackedOrders.FIRST_ORDER_ID) - targetBaseId));
        state = writeInteger(target, state, 6, getLongUnchecked(source, offset + PackedOrders.SYMBOL));
        state = writeInteger(
                target, state, 7, Integer.toUnsignedLong(getIntUnchecked(source, offset + PackedOrders.PRICE)));
        state = writeInteger(
                target, state, 8, Integer.toUnsignedLong(getIntUnchecked(source, offset + PackedOrders.QUANTITY)));
        header |= (int) state;
        length = (int) (state >>> Integer.SIZE);
        ByteArrays.putInt(outputBytes, headerOffset, header);
        ByteArrays.putByte(outputBytes, headerOffset + Integer.BYTES, header >>> Integer.SIZE);

        previousSession = session;
        previousLoginNumber = loginNumber;
        previousQueuedUs = queuedUs;
        previousRequestId = requestId;
        previousLatestId = latestId;
    }

    /**
     * Appends {@code value} as integer number {@code index}, and returns the next {@code state}. Its high half is the
     * end offset, and its low half has the length codes at their positions in the header.
     */
    private static long writeInteger(byte[] target, long state, int index, long value) {
        ByteArrays.putLongUnchecked(target, state >>> Integer.SIZE, value);
        return state
                + STATE_INCREMENTS[
                        index * ZERO_COUNT_RANGE + (Long.numberOfLeadingZeros(value) & (ZERO_COUNT_RANGE - 1))];
    }

    private static long computeStateIncrement(int index, int zeroCount) {
        int code = PackedIntegers.getLengthCode(zeroCount < Long.SIZE ? -1L >>> zeroCount : 0);
        return (long) PackedIntegers.getByteCount(code) << Integer.SIZE
                | (long) code << (index * PackedOrders.CODE_BITS);
    }
}
