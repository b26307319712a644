package com.wakefield.wex.fix.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXTimestamp;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.protocol.Prices;
import java.nio.ByteBuffer;

/** Builds FIX 4.4 messages one at a time, for any number of sessions, without allocating. */
public final class MessageWriter {
    /** The exchange's CompID. */
    public static final String EXCHANGE_COMP_ID = "WEX";

    static final byte SOH = 1;
    static final byte[] PREFIX = "8=FIX.4.4\0019=".getBytes(ISO_8859_1);
    static final int TRAILER_LENGTH = "10=000\001".length();

    private static final byte[] CHECKSUM_TAG = "10=".getBytes(ISO_8859_1);
    private static final int MAX_FIELD_COUNT = 48;
    private static final int FIELD_CAPACITY = 192;
    private static final int BODY_OFFSET = 32;

    private final FIXMessage message = new FIXMessage(MAX_FIELD_COUNT, FIELD_CAPACITY);
    private final FIXValue number = new FIXValue(BODY_OFFSET - PREFIX.length);
    private final byte[] bytes = new byte[BODY_OFFSET + MessageReader.MAX_BODY_LENGTH + TRAILER_LENGTH];
    private final ByteBuffer buffer = ByteBuffer.wrap(bytes);
    private final FIXTimestamp timestamp = new FIXTimestamp();
    private final StringBuilder symbolText = new StringBuilder();
    private long timestampEpochSecond;

    /** Starts a message with the standard header, and returns it for adding fields. */
    public FIXMessage startMessage(
            char msgType, CharSequence senderCompId, CharSequence targetCompId, long msgSeqNum, long sendingTimeNs) {
        message.reset();
        message.addField(FIX44Tags.MsgType).setChar(msgType);
        message.addField(FIX44Tags.SenderCompID).setString(senderCompId);
        message.addField(FIX44Tags.TargetCompID).setString(targetCompId);
        message.addField(FIX44Tags.MsgSeqNum).setInt(msgSeqNum);
        addTimestamp(FIX44Tags.SendingTime, sendingTimeNs);
        return message;
    }

    /** Adds a UTC timestamp with milliseconds. {@code timeNs} counts from 1970. */
    public void addTimestamp(int tag, long timeNs) {
        long epochMilli = timeNs / 1_000_000;
        if (epochMilli / 1_000 != timestampEpochSecond) {
            timestampEpochSecond = epochMilli / 1_000;
            timestamp.setEpochMilli(epochMilli);
        }
        timestamp.setMilli((int) (epochMilli % 1_000));
        message.addField(tag).setTimestampMillis(timestamp);
    }

    /** Adds {@code price}, in units of $0.0001, as dollars: two decimals for whole cents, otherwise four. */
    public void addPrice(int tag, int price) {
        message.addField(tag)
                .setFloat((double) price / Prices.UNITS_PER_DOLLAR, price % Prices.UNITS_PER_CENT == 0 ? 2 : 4);
    }

    public void addSymbol(long symbol) {
        symbolText.setLength(0);
        for (long remaining = symbol; remaining != 0; remaining >>>= Byte.SIZE) {
            symbolText.append((char) (remaining & 0xff));
        }
        message.addField(FIX44Tags.Symbol).setString(symbolText);
    }

    /** Returns the bytes of the message, which are valid until the next one is finished. */
    public ByteBuffer finishMessage() {
        message.put(buffer.clear().position(BODY_OFFSET));
        int bodyEnd = buffer.position();
        number.setInt(bodyEnd - BODY_OFFSET);
        int start = BODY_OFFSET - number.length() - 1 - PREFIX.length;
        number.put(buffer.position(start).put(PREFIX));
        int checksum = 0;
        for (int offset = start; offset < bodyEnd; offset++) {
            checksum += bytes[offset];
        }
        number.setCheckSum(checksum);
        number.put(buffer.position(bodyEnd).put(CHECKSUM_TAG));
        return buffer.flip().position(start);
    }
}
