package com.wakefield.wex.fix.orders;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderEncoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageEncoder;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import org.agrona.AsciiEncoding;
import org.agrona.DirectBuffer;

/** Locates, measures and copies the ClOrdID fields of inputs, orders and messages. */
public final class ClOrdIds {
    private static final int LENGTH = FixOrderDecoder.clOrdIdLength();
    private static final int MAX_COUNTER_DIGITS = 9;

    private ClOrdIds() {}

    public static void copyId(FixRequestInputDecoder source, FixOrderEncoder order) {
        setClOrdId(order, source.buffer(), getOffset(source));
    }

    public static void copyTargetId(FixRequestInputDecoder source, FixOrderEncoder order) {
        setClOrdId(order, source.buffer(), getTargetOffset(source));
    }

    public static void copyIdToOrig(FixRequestInputDecoder source, FixOrderMessageEncoder message) {
        setOrigClOrdId(message, source.buffer(), getOffset(source));
    }

    public static void copyIdToOrig(FixOrderDecoder source, FixOrderMessageEncoder message) {
        setOrigClOrdId(message, source.buffer(), source.offset() + FixOrderDecoder.clOrdIdEncodingOffset());
    }

    public static void copyTargetIdToOrig(FixRequestInputDecoder source, FixOrderMessageEncoder message) {
        setOrigClOrdId(message, source.buffer(), getTargetOffset(source));
    }

    public static int getOffset(FixRequestInputDecoder input) {
        return input.offset() + FixRequestInputDecoder.clOrdIdEncodingOffset();
    }

    public static int getTargetOffset(FixRequestInputDecoder input) {
        return input.offset() + FixRequestInputDecoder.targetClOrdIdEncodingOffset();
    }

    /** Returns the length of the NUL-padded ID at {@code offset}. */
    static int measureLength(DirectBuffer buffer, int offset) {
        int length = LENGTH;
        while (length > Long.BYTES && buffer.getLong(offset + length - Long.BYTES) == 0) {
            length -= Long.BYTES;
        }
        int wordEnd = Math.max(length, Long.BYTES);
        long lastWord = buffer.getLong(offset + wordEnd - Long.BYTES, LITTLE_ENDIAN);
        return wordEnd - Long.numberOfLeadingZeros(lastWord) / Byte.SIZE;
    }

    /** Returns the length of the ID at {@code offset} without its <i>counter</i>: up to nine final digits. */
    static int measurePrefixLength(DirectBuffer buffer, int offset, int length) {
        int prefixLength = length;
        while (prefixLength > Math.max(0, length - MAX_COUNTER_DIGITS)
                && AsciiEncoding.isDigit(buffer.getByte(offset + prefixLength - 1))) {
            prefixLength--;
        }
        return prefixLength;
    }

    static int parseCounter(DirectBuffer buffer, int offset, int prefixLength, int length) {
        return prefixLength == length ? 0 : buffer.parseNaturalIntAscii(offset + prefixLength, length - prefixLength);
    }

    public static void setClOrdId(FixOrderEncoder order, DirectBuffer source, int offset) {
        order.buffer().putBytes(order.offset() + FixOrderEncoder.clOrdIdEncodingOffset(), source, offset, LENGTH);
    }

    private static void setOrigClOrdId(FixOrderMessageEncoder message, DirectBuffer source, int offset) {
        message.buffer()
                .putBytes(
                        message.offset() + FixOrderMessageEncoder.origClOrdIdEncodingOffset(), source, offset, LENGTH);
    }
}
