package com.wakefield.wex.protocol.packing;

import static com.wakefield.wex.protocol.packing.ByteArrays.getChar;
import static com.wakefield.wex.protocol.packing.ByteArrays.getInt;
import static com.wakefield.wex.protocol.packing.ByteArrays.getLong;
import static com.wakefield.wex.protocol.packing.ByteArrays.putByte;
import static com.wakefield.wex.protocol.packing.ByteArrays.putChar;
import static com.wakefield.wex.protocol.packing.ByteArrays.putInt;
import static com.wakefield.wex.protocol.packing.ByteArrays.putLong;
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

    /** The last restored order, from which the next one differs. */
    private final UnsafeBuffer order = Requests.allocateInput(new OrderInputEncoder());

    private final byte[] orderBytes = requireNonNull(order.byteArray());
    private byte[] inputBytes = new byte[0];
    private int offset;

    /** The presence mask of the last restored order, or 0. */
    private int mask;

    /** Starts at the first order of {@code packedOrders}. */
    public void wrap(Frame packedOrders) {
        int length = packedOrders.getLength();
        if (inputBytes.length < length + PADDING_LENGTH) {
            inputBytes = new byte[BitUtil.findNextPositivePowerOfTwo(length + PADDING_LENGTH)];
        }
        packedOrders.getBuffer().getBytes(packedOrders.getOffset(), inputBytes, 0, length);
        input.wrap(inputBytes, 0, length);
        offset = Frame.HEADER_LENGTH;
        packedAttributes.clear();
        putInt(orderBytes, PackedOrders.SESSION, 0);
        putInt(orderBytes, PackedOrders.LOGIN_NUMBER, 0);
        putChar(orderBytes, PackedOrders.QUEUED_US, 0);
        putLong(orderBytes, PackedOrders.REQUEST_ID, 0);
        putLong(orderBytes, PackedOrders.ORDER_ID, 0);
        putLong(orderBytes, PackedOrders.HIGHEST_SENT_ORDER_ID, 0);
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
        PackedOrders.checkLength(input, offset + PackedOrders.HEADER_LENGTH);
        long header = getLong(inputBytes, offset);
        offset += PackedOrders.HEADER_LENGTH;
        long action = (header >>> PackedOrders.ACTION_SHIFT) & PackedOrders.ENUM_MASK;
        int previousMask = mask;
        mask = 0;
        if (action == PackedOrders.EXTENDED_ACTION) {
            mask = (char) getLong(inputBytes, offset);
            offset += Character.BYTES;
            action = mask & PackedOrders.ENUM_MASK;
        }
        readFields(header, action);
        PackedOrders.checkLength(input, offset);
        if ((mask | previousMask) != 0) {
            readExtension();
        }
        return order;
    }

    /** With a mask of 0, this removes the previous order's attributes. */
    private void readExtension() {
        if ((mask & PackedOrders.TIME_IN_FORCE_BIT) != 0) {
            PackedOrders.checkLength(input, offset + 1);
            putByte(orderBytes, PackedOrders.TIME_IN_FORCE, inputBytes[offset++]);
        }
        int attributesLength = packedAttributes.unpack(
                mask >>> PackedOrders.ATTRIBUTES_SHIFT, input, offset, order, Requests.INPUT_FRAME_LENGTH);
        offset = packedAttributes.getEndOffset();
        putInt(
                orderBytes,
                0,
                Frame.encodeHeader(OrderInputEncoder.TEMPLATE_ID, Requests.INPUT_FRAME_LENGTH + attributesLength));
    }

    private void readFields(long header, long action) {
        byte[] source = inputBytes;
        byte[] target = orderBytes;
        long byteCounts = computeByteCounts(header);
        // Byte i is the end of integer i, so no load waits for the lengths of the earlier integers.
        long ends = byteCounts * 0x0101_0101_0101_0101L;
        int start = offset;
        long session = readInteger(source, start, header, 0);
        long loginNumber = readInteger(source, start + getByte(ends, 0), header, 1);
        long queuedUs = readInteger(source, start + getByte(ends, 1), header, 2);
        long requestIdDelta = decodeZigzag(readInteger(source, start + getByte(ends, 2), header, 3));
        long latestIdDelta = decodeZigzag(readInteger(source, start + getByte(ends, 3), header, 4));
        long firstIdDelta = decodeZigzag(readInteger(source, start + getByte(ends, 4), header, 5));
        putLong(target, PackedOrders.SYMBOL, readInteger(source, start + getByte(ends, 5), header, 6));
        putInt(target, PackedOrders.PRICE, readInteger(source, start + getByte(ends, 6), header, 7));
        putInt(target, PackedOrders.QUANTITY, readInteger(source, start + getByte(ends, 7), header, 8));
        offset = start + getByte(ends, 7) + PackedOrders.getByteCount(getCode(header, 8));

        putInt(target, PackedOrders.SESSION, getInt(target, PackedOrders.SESSION) ^ session);
        putInt(target, PackedOrders.LOGIN_NUMBER, getInt(target, PackedOrders.LOGIN_NUMBER) ^ loginNumber);
        putChar(target, PackedOrders.QUEUED_US, getChar(target, PackedOrders.QUEUED_US) ^ queuedUs);
        putLong(target, PackedOrders.REQUEST_ID, getLong(target, PackedOrders.REQUEST_ID) + 1 + requestIdDelta);
        long latestId = (getLong(target, PackedOrders.ORDER_ID) | getLong(target, PackedOrders.HIGHEST_SENT_ORDER_ID))
                + latestIdDelta;
        putLong(target, PackedOrders.ORDER_ID, latestId & ~PackedOrders.getCancelMask(action));
        putLong(target, PackedOrders.HIGHEST_SENT_ORDER_ID, latestId & PackedOrders.getCancelMask(action));
        putLong(target, PackedOrders.FIRST_ORDER_ID, (latestId & PackedOrders.getTargetMask(action)) + firstIdDelta);

        putByte(target, PackedOrders.ACTION, action);
        putByte(target, PackedOrders.SIDE, (header >>> PackedOrders.SIDE_SHIFT) & PackedOrders.ENUM_MASK);
        putByte(target, PackedOrders.ORDER_TYPE, (header >>> PackedOrders.ORDER_TYPE_SHIFT) & PackedOrders.ENUM_MASK);
        putByte(
                target,
                PackedOrders.TIME_IN_FORCE,
                (header >>> PackedOrders.TIME_IN_FORCE_SHIFT) & PackedOrders.ENUM_MASK);
        putByte(target, PackedOrders.FLAGS, (header >>> PackedOrders.FLAGS_SHIFT) & PackedOrders.FLAGS_MASK);
        putByte(target, PackedOrders.KNOWN_DUPLICATE, (header >>> PackedOrders.KNOWN_DUPLICATE_SHIFT) & 1);
        putByte(target, PackedOrders.EXPIRED, (header >>> PackedOrders.EXPIRED_SHIFT) & 1);
    }

    /** Returns {@link PackedOrders#getByteCount} of the first eight length codes, one in each byte. */
    private static long computeByteCounts(long header) {
        long codes = (header & 0xfff) | (header & 0xff_f000) << 20;
        codes = (codes & 0x3f_0000_003fL) | (codes & 0xfc0_0000_0fc0L) << 10;
        codes = (codes & 0x7_0007_0007_0007L) | (codes & 0x38_0038_0038_0038L) << 5;
        return codes + (((codes + 0x0101_0101_0101_0101L) >>> PackedOrders.CODE_BITS) & 0x0101_0101_0101_0101L);
    }

    private static long readInteger(byte[] source, int integerOffset, long header, int index) {
        return getLong(source, integerOffset) & MASKS[getCode(header, index)];
    }

    private static int getCode(long header, int index) {
        return (int) (header >>> (index * PackedOrders.CODE_BITS)) & PackedOrders.MAX_CODE;
    }

    private static int getByte(long word, int index) {
        return (int) (word >>> (index * Byte.SIZE)) & 0xff;
    }

    private static long decodeZigzag(long value) {
        return (value >>> 1) ^ -(value & 1);
    }
}
