package com.wakefield.wex.fix.message;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.paritytrading.philadelphia.FIXTimestamp;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.dictionary.FixDictionary;
import com.wakefield.wex.protocol.Prices;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Builds FIX 4.4 messages one at a time, for any number of sessions, without allocating. It writes each field in place,
 * where Philadelphia's message would hold it in a buffer of its own first. See journal/fix-load.md.
 */
public final class MessageWriter {
    /** The exchange's CompID. */
    public static final String EXCHANGE_COMP_ID = "WEX";

    static final char SOH = 1;
    static final byte[] PREFIX = "8=FIX.4.4\0019=".getBytes(ISO_8859_1);
    static final int TRAILER_LENGTH = "10=000\001".length();
    static final int TIMESTAMP_SECONDS_LENGTH = "YYYYMMDD-HH:MM:SS".length();

    private static final int BODY_OFFSET = 32;

    /** For each tag, its digits and the equals sign, with the first character in the lowest byte. */
    private static final long[] PACKED_TAGS = IntStream.range(0, FixDictionary.INSTANCE.getTagLimit())
            .mapToLong(MessageWriter::packTag)
            .toArray();

    private final byte[] bytes = new byte[BODY_OFFSET + MessageReader.MAX_BODY_LENGTH + TRAILER_LENGTH + Long.BYTES];
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final ByteBuffer result = ByteBuffer.wrap(bytes);
    private final FIXTimestamp timestamp = new FIXTimestamp();
    private final FIXValue timestampText = new FIXValue(TIMESTAMP_SECONDS_LENGTH + 1);
    private final byte[] timestampBytes = new byte[TIMESTAMP_SECONDS_LENGTH];
    private long timestampEpochSecond = -1;
    private int offset;

    /** Starts a message with the standard header. */
    public MessageWriter startMessage(
            char msgType, String senderCompId, String targetCompId, long msgSeqNum, long sendingTimeNs) {
        // Each field starts by ending the previous one, which here is BodyLength.
        offset = BODY_OFFSET - 1;
        return addChar(FIX44Tags.MsgType, msgType)
                .addString(FIX44Tags.SenderCompID, senderCompId)
                .addString(FIX44Tags.TargetCompID, targetCompId)
                .addInteger(FIX44Tags.MsgSeqNum, msgSeqNum)
                .addTimestamp(FIX44Tags.SendingTime, sendingTimeNs);
    }

    public MessageWriter addChar(int tag, char value) {
        return startField(tag).appendChar(value);
    }

    public MessageWriter addBoolean(int tag, boolean value) {
        return addChar(tag, value ? 'Y' : 'N');
    }

    public MessageWriter addInteger(int tag, long value) {
        return startField(tag).appendInteger(value);
    }

    public MessageWriter addString(int tag, CharSequence value) {
        return startField(tag).appendString(value);
    }

    /** Adds a UTC timestamp with milliseconds. {@code timeNs} counts from 1970. */
    public MessageWriter addTimestamp(int tag, long timeNs) {
        long epochMilli = timeNs / 1_000_000;
        if (epochMilli / 1_000 != timestampEpochSecond) {
            timestampEpochSecond = epochMilli / 1_000;
            timestamp.setEpochMilli(epochMilli);
            timestampText.setTimestampSecs(timestamp);
            timestampText.copyTo(timestampBytes);
        }
        startField(tag);
        System.arraycopy(timestampBytes, 0, bytes, offset, TIMESTAMP_SECONDS_LENGTH);
        offset += TIMESTAMP_SECONDS_LENGTH;
        return appendPaddedInteger('.', epochMilli % 1_000, 1_000);
    }

    /** Adds {@code price}, in units of $0.0001, as dollars: two decimals for whole cents, otherwise four. */
    public MessageWriter addPrice(int tag, int price) {
        return price % Prices.UNITS_PER_CENT == 0
                ? addDecimal(tag, price / Prices.UNITS_PER_CENT, Prices.UNITS_PER_DOLLAR / Prices.UNITS_PER_CENT)
                : addDecimal(tag, price, Prices.UNITS_PER_DOLLAR);
    }

    public MessageWriter addSymbol(long symbol) {
        return startField(FIX44Tags.Symbol).appendPackedText(symbol);
    }

    /** Returns the bytes of the message, which are valid until the next one is started. */
    public ByteBuffer finishMessage() {
        appendChar(SOH);
        int bodyLength = offset - BODY_OFFSET;
        int start = buffer.putNaturalIntAsciiFromEnd(bodyLength, BODY_OFFSET - 1) - PREFIX.length;
        System.arraycopy(PREFIX, 0, bytes, start, PREFIX.length);
        int checksum = AsciiWords.sumBytes(bytes, start, offset);
        appendInteger(FIX44Tags.CheckSum)
                .appendPaddedInteger('=', checksum, 1_000)
                .appendChar(SOH);
        return result.limit(offset).position(start);
    }

    /** Adds the non-negative {@code numerator} divided by {@code powerOfTen}, with all of its decimals. */
    MessageWriter addDecimal(int tag, long numerator, int powerOfTen) {
        return addInteger(tag, numerator / powerOfTen).appendPaddedInteger('.', numerator % powerOfTen, powerOfTen);
    }

    /** Adds the NUL-padded text of up to {@code maxLength} bytes at {@code sourceOffset}. */
    void addPaddedText(int tag, DirectBuffer source, int sourceOffset, int maxLength) {
        startField(tag);
        source.getBytes(sourceOffset, bytes, offset, maxLength);
        offset = AsciiWords.findByte(bytes, offset, offset + maxLength, '\0');
    }

    /** Extends the value of the last field. */
    MessageWriter appendChar(char character) {
        bytes[offset++] = (byte) character;
        return this;
    }

    /** Extends the value of the last field. */
    MessageWriter appendInteger(long value) {
        if (value < 0 || value >= AsciiWords.NUMBER_LIMIT) {
            offset += buffer.putLongAscii(offset, value);
            return this;
        }
        long digits = AsciiWords.formatDigits((int) value);
        return appendPackedText(digits >>> (AsciiWords.countLeadingZeros(digits) * Byte.SIZE));
    }

    /** Extends the value of the last field. */
    @SuppressWarnings("deprecation") // That method encodes as ISO 8859-1, and is the only one that does not allocate.
    MessageWriter appendString(CharSequence text) {
        if (text instanceof String string) {
            string.getBytes(0, string.length(), bytes, offset);
        } else {
            for (int index = 0; index < text.length(); index++) {
                bytes[offset + index] = (byte) text.charAt(index);
            }
        }
        offset += text.length();
        return this;
    }

    private MessageWriter startField(int tag) {
        return appendChar(SOH).appendPackedText(PACKED_TAGS[tag]);
    }

    /** Adding {@code powerOfTen} keeps the leading zeros, and {@code separator} overwrites its 1. */
    private MessageWriter appendPaddedInteger(char separator, long value, int powerOfTen) {
        int separatorOffset = offset;
        appendInteger(powerOfTen + value);
        bytes[separatorOffset] = (byte) separator;
        return this;
    }

    private MessageWriter appendPackedText(long text) {
        AsciiWords.putWord(bytes, offset, text);
        offset += Long.BYTES - Long.numberOfLeadingZeros(text) / Byte.SIZE;
        return this;
    }

    private static long packTag(int tag) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(LITTLE_ENDIAN)
                .put(Integer.toString(tag).getBytes(ISO_8859_1))
                .put((byte) '=')
                .getLong(0);
    }
}
