package com.wakefield.wex.protocol.packing;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Restores the {@code OrderInput}s of a frame of {@link PackedOrders}, one at a time and without allocation. */
public final class OrderUnpacker {
    private final UnsafeBuffer input = new UnsafeBuffer();

    private final PackedAttributes packedAttributes = new PackedAttributes();

    /** The last restored order, from which the next one differs. */
    private final UnsafeBuffer order = Requests.allocateInput(new OrderInputEncoder());

    private int offset;

    /** The presence mask of the last restored order, or 0. */
    private int mask;

    /** Starts at the first order of {@code packedOrders}, whose bytes must not change while they are read. */
    public void wrap(Frame packedOrders) {
        input.wrap(packedOrders.getBuffer(), packedOrders.getOffset(), packedOrders.getLength());
        offset = Frame.HEADER_LENGTH;
        packedAttributes.clear();
        putInt(PackedOrders.SESSION, 0);
        putInt(PackedOrders.LOGIN_NUMBER, 0);
        order.putChar(PackedOrders.QUEUED_US, (char) 0);
        putLong(PackedOrders.REQUEST_ID, 0);
        putLong(PackedOrders.ORDER_ID, 0);
        putLong(PackedOrders.HIGHEST_SENT_ORDER_ID, 0);
    }

    public boolean hasNextOrder() {
        return offset < input.capacity();
    }

    /**
     * Returns a buffer that starts with the next order's frame, in the current version. It is valid until the next
     * call, and must not be modified.
     *
     * @throws ProtocolException if the frame ends inside this order
     */
    public UnsafeBuffer readOrder() {
        long header = readBytes(PackedOrders.HEADER_LENGTH);
        long action = (header >>> PackedOrders.ACTION_SHIFT) & PackedOrders.ENUM_MASK;
        int previousMask = mask;
        mask = 0;
        if (action == PackedOrders.EXTENDED_ACTION) {
            mask = (int) readBytes(Character.BYTES);
            action = mask & PackedOrders.ENUM_MASK;
        }
        readFields(header, action);
        if ((mask | previousMask) != 0) {
            readExtension();
        }
        return order;
    }

    /** With a mask of 0, this removes the previous order's attributes. */
    private void readExtension() {
        if ((mask & PackedOrders.TIME_IN_FORCE_BIT) != 0) {
            putByte(PackedOrders.TIME_IN_FORCE, readBytes(Byte.BYTES));
        }
        int attributesLength = packedAttributes.unpack(
                mask >>> PackedOrders.ATTRIBUTES_SHIFT, input, offset, order, Requests.INPUT_FRAME_LENGTH);
        offset = packedAttributes.getEndOffset();
        putInt(0, Frame.encodeHeader(OrderInputEncoder.TEMPLATE_ID, Requests.INPUT_FRAME_LENGTH + attributesLength));
    }

    private void readFields(long header, long action) {
        long previousLatestId = getLong(PackedOrders.ORDER_ID) | getLong(PackedOrders.HIGHEST_SENT_ORDER_ID);
        int previousQueuedUs = order.getChar(PackedOrders.QUEUED_US, LITTLE_ENDIAN);

        putInt(PackedOrders.SESSION, getInt(PackedOrders.SESSION) ^ readInteger(header, 0));
        putInt(PackedOrders.LOGIN_NUMBER, getInt(PackedOrders.LOGIN_NUMBER) ^ readInteger(header, 1));
        order.putChar(PackedOrders.QUEUED_US, (char) (previousQueuedUs ^ readInteger(header, 2)), LITTLE_ENDIAN);
        putLong(PackedOrders.REQUEST_ID, getLong(PackedOrders.REQUEST_ID) + 1 + decodeZigzag(readInteger(header, 3)));
        long latestId = previousLatestId + decodeZigzag(readInteger(header, 4));
        putLong(PackedOrders.ORDER_ID, latestId & ~PackedOrders.getCancelMask(action));
        putLong(PackedOrders.HIGHEST_SENT_ORDER_ID, latestId & PackedOrders.getCancelMask(action));
        long targetBaseId = latestId & PackedOrders.getTargetMask(action);
        putLong(PackedOrders.FIRST_ORDER_ID, targetBaseId + decodeZigzag(readInteger(header, 5)));
        putLong(PackedOrders.SYMBOL, readInteger(header, 6));
        putInt(PackedOrders.PRICE, readInteger(header, 7));
        putInt(PackedOrders.QUANTITY, readInteger(header, 8));

        putByte(PackedOrders.ACTION, action);
        putByte(PackedOrders.SIDE, (header >>> PackedOrders.SIDE_SHIFT) & PackedOrders.ENUM_MASK);
        putByte(PackedOrders.ORDER_TYPE, (header >>> PackedOrders.ORDER_TYPE_SHIFT) & PackedOrders.ENUM_MASK);
        putByte(PackedOrders.TIME_IN_FORCE, (header >>> PackedOrders.TIME_IN_FORCE_SHIFT) & PackedOrders.ENUM_MASK);
        putByte(PackedOrders.FLAGS, (header >>> PackedOrders.FLAGS_SHIFT) & PackedOrders.FLAGS_MASK);
        putByte(PackedOrders.KNOWN_DUPLICATE, (header >>> PackedOrders.KNOWN_DUPLICATE_SHIFT) & 1);
        putByte(PackedOrders.EXPIRED, (header >>> PackedOrders.EXPIRED_SHIFT) & 1);
    }

    private long readInteger(long header, int index) {
        int code = (int) (header >>> (index * PackedOrders.CODE_BITS)) & PackedOrders.MAX_CODE;
        return readBytes(PackedOrders.getByteCount(code));
    }

    /** Loads the word that ends with these bytes. It is inside the frame, since two headers precede any integer. */
    private long readBytes(int byteCount) {
        offset += byteCount;
        PackedOrders.checkLength(input, offset);
        // Two shifts, because Java reduces a shift distance of 64 to 0.
        int halfShift = (Long.BYTES - byteCount) * (Byte.SIZE / 2);
        return input.getLong(offset - Long.BYTES, LITTLE_ENDIAN) >>> halfShift >>> halfShift;
    }

    private int getInt(int fieldOffset) {
        return order.getInt(fieldOffset, LITTLE_ENDIAN);
    }

    private long getLong(int fieldOffset) {
        return order.getLong(fieldOffset, LITTLE_ENDIAN);
    }

    private void putByte(int fieldOffset, long value) {
        order.putByte(fieldOffset, (byte) value);
    }

    private void putInt(int fieldOffset, long value) {
        order.putInt(fieldOffset, (int) value, LITTLE_ENDIAN);
    }

    private void putLong(int fieldOffset, long value) {
        order.putLong(fieldOffset, value, LITTLE_ENDIAN);
    }

    private static long decodeZigzag(long value) {
        return (value >>> 1) ^ -(value & 1);
    }
}
