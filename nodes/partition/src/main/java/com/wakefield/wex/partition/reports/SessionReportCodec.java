package com.wakefield.wex.partition.reports;

import static com.wakefield.wex.protocol.packing.PackedIntegers.CODE_BITS;
import static com.wakefield.wex.protocol.packing.PackedIntegers.decodeZigzag;
import static com.wakefield.wex.protocol.packing.PackedIntegers.encodeZigzag;
import static com.wakefield.wex.protocol.packing.PackedIntegers.getByteCount;
import static com.wakefield.wex.protocol.packing.PackedIntegers.getLengthCode;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;

/**
 * Compresses one session's consecutive reports, without loss whatever their fields hold. Each field is stored as its
 * difference from a prediction, and those that are usually predicted exactly are in an optional extension. The output
 * is a pure function of the input. See journal/report-encoding.md.
 *
 * <pre>
 * size  field
 *    3  five length codes, the low bits of the type and the side, and the flags
 *    8  the low bits of the price, the quantity and the symbol's sequence
 *    4  the first four characters of the symbol
 *    -  five integers: the request ID, the times, the order ID, the first order ID and the exchange order ID
 *    3  in an extension: eight length codes
 *    -  eight integers with all other bits
 *    -  the attributes
 * </pre>
 *
 * <p>Static methods encode, with their state in native memory. An instance decodes.
 */
final class SessionReportCodec {
    private static final int HEADER_LENGTH = 3;
    private static final int SYMBOL_PREFIX_OFFSET = HEADER_LENGTH + Long.BYTES;
    private static final int INTEGERS_OFFSET = SYMBOL_PREFIX_OFFSET + Integer.BYTES;

    private static final int INTEGER_COUNT = 5;
    private static final int EXTENSION_INTEGER_COUNT = 8;

    private static final int TYPE_SHIFT = INTEGER_COUNT * CODE_BITS;
    private static final int TYPE_MASK = 0xf;
    private static final int SIDE_SHIFT = TYPE_SHIFT + 4;
    private static final int SIDE_MASK = 0x3;
    private static final int ANSWER_SHIFT = SIDE_SHIFT + 2;
    private static final int EXTENSION_FLAG = 1 << (ANSWER_SHIFT + 1);

    private static final int FLAGS_OFFSET = HEADER_LENGTH - 1;

    /** The bits of the four enumerations that the header lacks. */
    private static final int OTHER_CODES_MASK = ~(TYPE_MASK | SIDE_MASK << Byte.SIZE);

    private static final int PRICE_BITS = 24;
    private static final int QUANTITY_BITS = 16;
    private static final int SEQUENCE_BITS = 24;
    private static final int TIME_BITS = Long.SIZE - Character.SIZE;

    // Sets of report types, with one bit for each.
    private static final int REPLACED_TYPES = 1 << ReportType.REPLACED.value();
    private static final int FILLED_TYPES = 1 << ReportType.FILLED.value();
    private static final int OPENING_TYPES = 1 << ReportType.ACCEPTED.value() | REPLACED_TYPES;
    private static final int EVENT_TYPES = OPENING_TYPES | FILLED_TYPES | 1 << ReportType.CANCELED.value();

    /** A partition's exchange order IDs are 1,000 apart. This is the inverse of 125, modulo 2^64. */
    private static final long INVERSE_OF_125 = 0x1cac_0831_26e9_78d5L;

    // The offsets of a report's fields. The four enumerations start it, and are read as one integer.
    private static final int SESSION = ReportDecoder.sessionEncodingOffset();
    private static final int REPORT_SEQUENCE = ReportDecoder.reportSequenceEncodingOffset();
    private static final int REQUEST_ID = ReportDecoder.requestIdEncodingOffset();
    private static final int ORDER_ID = ReportDecoder.orderIdEncodingOffset();
    private static final int FIRST_ORDER_ID = ReportDecoder.firstOrderIdEncodingOffset();
    private static final int PREVIOUS_ORDER_ID = ReportDecoder.previousOrderIdEncodingOffset();
    private static final int EXCHANGE_ORDER_ID = ReportDecoder.exchangeOrderIdEncodingOffset();
    private static final int MATCH_ID = ReportDecoder.matchIdEncodingOffset();
    private static final int SYMBOL = ReportDecoder.symbolEncodingOffset();
    private static final int SYMBOL_SEQUENCE = ReportDecoder.symbolSequenceEncodingOffset();
    private static final int TIMESTAMP = ReportDecoder.timestampNsEncodingOffset();
    private static final int QUANTITY = ReportDecoder.quantityEncodingOffset();
    private static final int LEAVES_QUANTITY = ReportDecoder.leavesQuantityEncodingOffset();
    private static final int PRICE = ReportDecoder.priceEncodingOffset();
    private static final int QUEUED_US = ReportDecoder.queuedUsEncodingOffset();
    private static final int PARTITION = ReportDecoder.partitionEncodingOffset();

    // The offsets in the encoder's state, which starts as zeros. With the caller's four bytes, it is one cache line.
    private static final int LAST_SESSION = 0;
    private static final int LAST_PARTITION = 4;
    private static final int LAST_QUEUED_US = 6;
    private static final int LAST_REPORT_SEQUENCE = 8;
    private static final int LAST_REQUEST_ID = 16;
    private static final int LAST_TIMESTAMP = 24;
    private static final int LAST_ORDER_ID = 32;
    private static final int LAST_EXCHANGE_ORDER_ID = 40;
    private static final int LAST_MATCH_ID = 48;

    private static final int ZERO_COUNTS = Long.SIZE + 1;
    private static final long LONG_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

    /** What {@link #writeInteger} adds to a cursor, by the integer's index and then by its leading zero bits. */
    private static final long[] CURSOR_STEPS = IntStream.range(0, EXTENSION_INTEGER_COUNT * ZERO_COUNTS)
            .mapToLong(SessionReportCodec::computeCursorStep)
            .toArray();

    private final long[] integers = new long[INTEGER_COUNT];
    private final long[] extension = new long[EXTENSION_INTEGER_COUNT];
    private long lastStream;
    private long lastQueuedUs;
    private long lastReportSequence;
    private long lastRequestId;
    private long lastTimestampNs;
    private long lastOrderId;
    private long lastExchangeOrderId;
    private long lastMatchId;

    /**
     * Encodes the report whose frame is at {@code frameOffset} into the {@link ReportBlock#MAX_REPORT_LENGTH} bytes
     * from the native address {@code start}, and returns its length.
     */
    static int encodeReport(byte[] frames, int frameOffset, long state, long start) {
        Objects.checkFromIndexSize(frameOffset, Reports.MIN_FRAME_LENGTH, frames.length);
        long report = ARRAY_BASE_OFFSET + frameOffset + Frame.HEADER_LENGTH;
        int codes = UnsafeApi.getInt(frames, report);
        int type = codes & TYPE_MASK;
        long requestId = UnsafeApi.getLong(frames, report + REQUEST_ID);
        long answerMask = (requestId | -requestId) >> (Long.SIZE - 1);
        long header =
                type << TYPE_SHIFT | (codes >>> Byte.SIZE & SIDE_MASK) << SIDE_SHIFT | (answerMask & 1 << ANSWER_SHIFT);

        long elapsedNs = replaceLast(state + LAST_TIMESTAMP, UnsafeApi.getLong(frames, report + TIMESTAMP), -1);
        long cursor = writeIntegers(frames, report, state, start + INTEGERS_OFFSET, elapsedNs, answerMask);
        header |= cursor >>> Byte.SIZE;
        int length = INTEGERS_OFFSET + (int) (cursor & 0xff);

        long price = getUnsignedInt(frames, report + PRICE);
        long quantity = getUnsignedInt(frames, report + QUANTITY);
        long symbolSequence = UnsafeApi.getLong(frames, report + SYMBOL_SEQUENCE);
        UnsafeApi.putInt(start, (int) header);
        UnsafeApi.putLong(
                start + HEADER_LENGTH,
                getLowBits(price, PRICE_BITS)
                        | getLowBits(quantity, QUANTITY_BITS) << PRICE_BITS
                        | symbolSequence << (PRICE_BITS + QUANTITY_BITS));
        UnsafeApi.putInt(start + SYMBOL_PREFIX_OFFSET, UnsafeApi.getInt(frames, report + SYMBOL));

        long sequenceGap =
                replaceLast(state + LAST_REPORT_SEQUENCE, UnsafeApi.getLong(frames, report + REPORT_SEQUENCE), -1) - 1;
        long rareBits = price >>> PRICE_BITS
                | quantity >>> QUANTITY_BITS
                | symbolSequence >>> SEQUENCE_BITS
                | elapsedNs >>> TIME_BITS
                | sequenceGap
                | UnsafeApi.getInt(frames, report + SYMBOL + Integer.BYTES)
                | (UnsafeApi.getInt(frames, report + SESSION) ^ UnsafeApi.getInt(state + LAST_SESSION))
                | (UnsafeApi.getChar(frames, report + PARTITION) ^ UnsafeApi.getChar(state + LAST_PARTITION));
        long leavesBits =
                getUnsignedInt(frames, report + LEAVES_QUANTITY) ^ (quantity & getTypeMask(OPENING_TYPES, type));
        int attributesLength = ReportBatch.getFrameLength(frames, frameOffset) - Reports.MIN_FRAME_LENGTH;
        if ((rareBits
                        | leavesBits
                        | attributesLength
                        | (codes & OTHER_CODES_MASK)
                        | getTypeMask(REPLACED_TYPES | FILLED_TYPES, type)
                        | UnsafeApi.getLong(frames, report + PREVIOUS_ORDER_ID)
                        | UnsafeApi.getLong(frames, report + MATCH_ID))
                == 0) {
            return length;
        }

        UnsafeApi.putByte(start + FLAGS_OFFSET, (byte) ((header | EXTENSION_FLAG) >>> (FLAGS_OFFSET * Byte.SIZE)));
        long address = start + length + HEADER_LENGTH;
        cursor = writeCommonExtension(frames, report, state, address, leavesBits << Byte.SIZE | attributesLength);
        if (rareBits != 0) {
            cursor = writeRareIntegers(
                    frames, report, state, address, writeInteger(address, cursor, 4, sequenceGap), elapsedNs);
        }
        UnsafeApi.putChar(start + length, (char) (cursor >>> Byte.SIZE));
        UnsafeApi.putByte(start + length + Character.BYTES, (byte) (cursor >>> (Byte.SIZE + Character.SIZE)));
        length += HEADER_LENGTH + (int) (cursor & 0xff);
        copyAttributes(frames, report + ReportDecoder.BLOCK_LENGTH, start + length, attributesLength);
        return length + attributesLength;
    }

    /** Starts a new sequence. */
    void reset() {
        lastStream = 0;
        lastQueuedUs = 0;
        lastReportSequence = 0;
        lastRequestId = 0;
        lastTimestampNs = 0;
        lastOrderId = 0;
        lastExchangeOrderId = 0;
        lastMatchId = 0;
    }

    /** Decodes the fields of the report at {@code start} into a frame, and returns the offset of its attributes. */
    int decodeFields(DirectBuffer encoded, int start, MutableDirectBuffer frame) {
        int header = encoded.getInt(start, LITTLE_ENDIAN);
        int offset = readIntegers(encoded, start + INTEGERS_OFFSET, header, integers);
        if ((header & EXTENSION_FLAG) == 0) {
            Arrays.fill(extension, 0);
        } else {
            offset = readIntegers(encoded, offset + HEADER_LENGTH, encoded.getInt(offset, LITTLE_ENDIAN), extension);
        }
        int type = header >>> TYPE_SHIFT & TYPE_MASK;
        long answerMask = -(header >>> ANSWER_SHIFT & 1L);
        long eventMask = getTypeMask(EVENT_TYPES, type);
        long filledMask = getTypeMask(FILLED_TYPES, type);
        long lowBits = encoded.getLong(start + HEADER_LENGTH, LITTLE_ENDIAN);
        long price = getLowBits(lowBits, PRICE_BITS) | extension[5] << PRICE_BITS;
        long quantity = getLowBits(lowBits >>> PRICE_BITS, QUANTITY_BITS) | extension[5] >>> Byte.SIZE << QUANTITY_BITS;
        long queuedUs = getLowBits(integers[1], Character.SIZE) ^ (lastQueuedUs & answerMask);
        long exchangeIdDifference = multiplyByThousand(decodeZigzag(integers[4]));
        long matchIdDifference = multiplyByThousand(extension[1]);

        lastStream ^= extension[7];
        lastQueuedUs ^= (lastQueuedUs ^ queuedUs) & answerMask;
        lastReportSequence += extension[4] + 1;
        lastRequestId += integers[0];
        lastTimestampNs += integers[1] >>> Character.SIZE | extension[6] >>> Integer.SIZE << TIME_BITS;
        lastOrderId += decodeZigzag(integers[2]);
        putInt(
                frame,
                0,
                type | (header >>> SIDE_SHIFT & SIDE_MASK) << Byte.SIZE | Integer.reverseBytes((int) extension[3]));
        putInt(frame, SESSION, lastStream);
        putLong(frame, REPORT_SEQUENCE, lastReportSequence);
        putLong(frame, REQUEST_ID, lastRequestId & answerMask);
        putLong(frame, ORDER_ID, lastOrderId);
        putLong(frame, FIRST_ORDER_ID, lastOrderId - decodeZigzag(integers[3]));
        putLong(frame, PREVIOUS_ORDER_ID, extension[0] ^ (lastOrderId & getTypeMask(REPLACED_TYPES, type)));
        putLong(frame, EXCHANGE_ORDER_ID, (lastExchangeOrderId & eventMask) + exchangeIdDifference);
        putLong(frame, MATCH_ID, (lastMatchId & filledMask) + matchIdDifference);
        putInt(frame, SYMBOL, encoded.getInt(start + SYMBOL_PREFIX_OFFSET, LITTLE_ENDIAN));
        putInt(frame, SYMBOL + Integer.BYTES, extension[6]);
        putLong(
                frame,
                SYMBOL_SEQUENCE,
                lowBits >>> (PRICE_BITS + QUANTITY_BITS) | extension[5] >>> SEQUENCE_BITS << SEQUENCE_BITS);
        putLong(frame, TIMESTAMP, lastTimestampNs);
        putInt(frame, QUANTITY, quantity);
        putInt(frame, LEAVES_QUANTITY, extension[2] >>> Byte.SIZE ^ (quantity & getTypeMask(OPENING_TYPES, type)));
        putInt(frame, PRICE, price);
        frame.putChar(Frame.HEADER_LENGTH + QUEUED_US, (char) queuedUs, LITTLE_ENDIAN);
        frame.putChar(Frame.HEADER_LENGTH + PARTITION, (char) (lastStream >>> Integer.SIZE), LITTLE_ENDIAN);
        lastExchangeOrderId += exchangeIdDifference & eventMask;
        lastMatchId += matchIdDifference & filledMask;
        return offset;
    }

    /** Returns the length of the attributes of the last decoded report. */
    int getAttributesLength() {
        return (int) extension[2] & 0xff;
    }

    private static long writeIntegers(
            byte[] frames, long report, long state, long address, long elapsedNs, long answerMask) {
        int type = UnsafeApi.getInt(frames, report) & TYPE_MASK;
        long requestId = UnsafeApi.getLong(frames, report + REQUEST_ID);
        long lastQueuedUs = UnsafeApi.getChar(state + LAST_QUEUED_US);
        long queuedBits = UnsafeApi.getChar(frames, report + QUEUED_US) ^ (lastQueuedUs & answerMask);
        UnsafeApi.putChar(state + LAST_QUEUED_US, (char) (lastQueuedUs ^ (queuedBits & answerMask)));
        long orderId = UnsafeApi.getLong(frames, report + ORDER_ID);
        long exchangeIdDifference = replaceLast(
                state + LAST_EXCHANGE_ORDER_ID,
                UnsafeApi.getLong(frames, report + EXCHANGE_ORDER_ID),
                getTypeMask(EVENT_TYPES, type));

        long cursor = writeInteger(address, 0, 0, replaceLast(state + LAST_REQUEST_ID, requestId, answerMask));
        cursor = writeInteger(address, cursor, 1, elapsedNs << Character.SIZE | queuedBits);
        cursor = writeInteger(address, cursor, 2, encodeZigzag(replaceLast(state + LAST_ORDER_ID, orderId, -1)));
        cursor = writeInteger(
                address, cursor, 3, encodeZigzag(orderId - UnsafeApi.getLong(frames, report + FIRST_ORDER_ID)));
        return writeInteger(address, cursor, 4, encodeZigzag(divideByThousand(exchangeIdDifference)));
    }

    private static long writeCommonExtension(byte[] frames, long report, long state, long address, long lengthBits) {
        int codes = UnsafeApi.getInt(frames, report);
        int type = codes & TYPE_MASK;
        long cursor = writeInteger(
                address,
                0,
                0,
                UnsafeApi.getLong(frames, report + PREVIOUS_ORDER_ID)
                        ^ (UnsafeApi.getLong(frames, report + ORDER_ID) & getTypeMask(REPLACED_TYPES, type)));
        cursor = writeInteger(
                address,
                cursor,
                1,
                divideByThousand(replaceLast(
                        state + LAST_MATCH_ID,
                        UnsafeApi.getLong(frames, report + MATCH_ID),
                        getTypeMask(FILLED_TYPES, type))));
        cursor = writeInteger(address, cursor, 2, lengthBits);
        return writeInteger(address, cursor, 3, Integer.toUnsignedLong(Integer.reverseBytes(codes & OTHER_CODES_MASK)));
    }

    private static long writeRareIntegers(
            byte[] frames, long report, long state, long address, long startCursor, long elapsedNs) {
        long cursor = writeInteger(
                address,
                startCursor,
                5,
                getUnsignedInt(frames, report + PRICE) >>> PRICE_BITS
                        | getUnsignedInt(frames, report + QUANTITY) >>> QUANTITY_BITS << Byte.SIZE
                        | UnsafeApi.getLong(frames, report + SYMBOL_SEQUENCE) >>> SEQUENCE_BITS << SEQUENCE_BITS);
        cursor = writeInteger(
                address,
                cursor,
                6,
                getUnsignedInt(frames, report + SYMBOL + Integer.BYTES) | elapsedNs >>> TIME_BITS << Integer.SIZE);
        int session = UnsafeApi.getInt(frames, report + SESSION);
        char partition = UnsafeApi.getChar(frames, report + PARTITION);
        long streamBits = Integer.toUnsignedLong(session ^ UnsafeApi.getInt(state + LAST_SESSION))
                | (long) (partition ^ UnsafeApi.getChar(state + LAST_PARTITION)) << Integer.SIZE;
        UnsafeApi.putInt(state + LAST_SESSION, session);
        UnsafeApi.putChar(state + LAST_PARTITION, partition);
        return writeInteger(address, cursor, 7, streamBits);
    }

    /** Most attributes fit two words, which are copied without a call or a branch on their length. */
    private static void copyAttributes(byte[] frames, long source, long address, int length) {
        if (length <= 2 * Long.BYTES && source + 2 * Long.BYTES <= ARRAY_BASE_OFFSET + frames.length) {
            UnsafeApi.putLong(address, UnsafeApi.getLong(frames, source));
            UnsafeApi.putLong(address + Long.BYTES, UnsafeApi.getLong(frames, source + Long.BYTES));
        } else {
            Objects.checkFromIndexSize(0, length, Attributes.MAX_REPORT_LENGTH);
            UnsafeApi.copyMemory(frames, source, null, address, length);
        }
    }

    private static long getUnsignedInt(byte[] frames, long offset) {
        return Integer.toUnsignedLong(UnsafeApi.getInt(frames, offset));
    }

    /**
     * If {@code mask} is -1, stores {@code value} at {@code address}, and returns its difference from the one that was
     * there. If it is 0, only returns {@code value}. A branch on the kind of report would be unpredictable.
     */
    private static long replaceLast(long address, long value, long mask) {
        long last = UnsafeApi.getLong(address);
        long difference = value - (last & mask);
        UnsafeApi.putLong(address, last + (difference & mask));
        return difference;
    }

    /** {@code cursor} has the bytes written from {@code address} in its lowest byte, and then their length codes. */
    private static long writeInteger(long address, long cursor, int index, long value) {
        UnsafeApi.putLong(address + (cursor & 0xff), value);
        long elementIndex = Long.numberOfLeadingZeros(value) + (long) index * ZERO_COUNTS;
        return cursor + UnsafeApi.getLong(CURSOR_STEPS, LONG_ARRAY_OFFSET + elementIndex * Long.BYTES);
    }

    private static long computeCursorStep(int elementIndex) {
        int zeroCount = elementIndex % ZERO_COUNTS;
        int code = getLengthCode(zeroCount == Long.SIZE ? 0 : -1L >>> zeroCount);
        return getByteCount(code) + ((long) code << (Byte.SIZE + elementIndex / ZERO_COUNTS * CODE_BITS));
    }

    private static int readIntegers(DirectBuffer encoded, int startOffset, int lengthCodes, long[] values) {
        int offset = startOffset;
        for (int index = 0; index < values.length; index++) {
            int byteCount = getByteCount(lengthCodes >>> (index * CODE_BITS) & ((1 << CODE_BITS) - 1));
            // Two shifts, because Java reduces a shift distance of 64 to 0.
            values[index] = encoded.getLong(offset, LITTLE_ENDIAN) & ~(-1L << (byteCount * 4) << (byteCount * 4));
            offset += byteCount;
        }
        return offset;
    }

    /**
     * Maps each multiple of 1,000 to its quotient, and any other value to one that {@link #multiplyByThousand}
     * reverses.
     */
    private static long divideByThousand(long value) {
        long product = value * INVERSE_OF_125;
        return product >> 3 ^ product << 61;
    }

    private static long multiplyByThousand(long value) {
        long lowBits = (value ^ (value << 3 >> 3)) >>> 61;
        return (value << 3 | lowBits) * 125;
    }

    /** Returns -1 if {@code types} has {@code type}, and otherwise 0. */
    private static long getTypeMask(int types, int type) {
        return -(types >>> type & 1L);
    }

    private static long getLowBits(long value, int bitCount) {
        return value & ((1L << bitCount) - 1);
    }

    private static void putLong(MutableDirectBuffer frame, int fieldOffset, long value) {
        frame.putLong(Frame.HEADER_LENGTH + fieldOffset, value, LITTLE_ENDIAN);
    }

    private static void putInt(MutableDirectBuffer frame, int fieldOffset, long value) {
        frame.putInt(Frame.HEADER_LENGTH + fieldOffset, (int) value, LITTLE_ENDIAN);
    }
}
