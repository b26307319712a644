package com.wakefield.wex.fix.message;

import com.wakefield.wex.protocol.ProtocolException;
import java.nio.ByteBuffer;

/**
 * Splits a byte stream into FIX 4.4 messages, without allocating. Garbled messages are skipped, as the session protocol
 * requires.
 */
public final class MessageReader {
    public static final int MAX_BODY_LENGTH = 4_000;

    private static final int MAX_BODY_LENGTH_DIGITS = 9;
    private static final int VERSIONLESS_PREFIX_LENGTH = "8=FIX".length();
    private static final int BEGIN_STRING_LENGTH = "8=FIX.4.4".length();
    private static final int MAX_PREFIX_LENGTH = MessageWriter.PREFIX.length + MAX_BODY_LENGTH_DIGITS + 1;

    /** The end of a message, where # stands for a digit. */
    private static final String TRAILER_PATTERN = "\00110=###\001";

    private static final int INCOMPLETE = -1;
    private static final int GARBLED = -2;

    private final byte[] bytes =
            new byte[MAX_PREFIX_LENGTH + MAX_BODY_LENGTH + MessageWriter.TRAILER_LENGTH + Long.BYTES];
    private final Fields fields = new Fields(bytes);
    // Of the message that findMessageEnd has found.
    private int bodyLength;
    private int statedChecksum;

    /** Receives the messages of a stream. */
    public interface Listener {
        /** {@code fields} is valid only during the call. */
        void onMessage(Fields fields);

        /** Bytes that are no intact message are about to be skipped. */
        default void onGarbledInput() {}
    }

    /**
     * Consumes the complete messages of {@code input}. No state remains, so streams can share a reader.
     *
     * @throws ProtocolException if a message is of another FIX version or is too long
     */
    public void read(ByteBuffer input, Listener listener) {
        for (int end = findMessageEnd(input); end != INCOMPLETE; end = findMessageEnd(input)) {
            if (end == GARBLED) {
                listener.onGarbledInput();
                input.get();
                continue;
            }
            int length = end - input.position();
            int bodyEnd = length - MessageWriter.TRAILER_LENGTH;
            input.get(bytes, 0, length);
            if (AsciiWords.sumBytes(bytes, 0, bodyEnd) == statedChecksum
                    && fields.parse(bodyEnd - bodyLength, bodyEnd)) {
                listener.onMessage(fields);
            } else {
                listener.onGarbledInput();
            }
        }
    }

    /** Parses a result of {@link Fields#copyBody}. This overwrites the fields of the previous message. */
    public Fields parseBody(byte[] body) {
        System.arraycopy(body, 0, bytes, 0, body.length);
        fields.parse(0, body.length);
        return fields;
    }

    private int findMessageEnd(ByteBuffer input) {
        int offset = input.position();
        for (int index = 0; index < MessageWriter.PREFIX.length; index++, offset++) {
            if (offset == input.limit()) {
                return INCOMPLETE;
            }
            if (input.get(offset) != MessageWriter.PREFIX[index]) {
                if (index >= VERSIONLESS_PREFIX_LENGTH && index < BEGIN_STRING_LENGTH) {
                    throw new ProtocolException("BeginString (8) must be FIX.4.4");
                }
                return GARBLED;
            }
        }
        bodyLength = 0;
        for (int digitCount = 0; offset < input.limit(); digitCount++) {
            byte character = input.get(offset++);
            if (character == MessageWriter.SOH) {
                return findTrailerEnd(input, offset);
            }
            if (character < '0' || character > '9' || digitCount == MAX_BODY_LENGTH_DIGITS) {
                return GARBLED;
            }
            bodyLength = 10 * bodyLength + character - '0';
        }
        return INCOMPLETE;
    }

    private int findTrailerEnd(ByteBuffer input, int bodyOffset) {
        if (bodyLength > MAX_BODY_LENGTH) {
            throw new ProtocolException("BodyLength (9) is " + bodyLength + ", expected at most " + MAX_BODY_LENGTH);
        }
        int end = bodyOffset + bodyLength + MessageWriter.TRAILER_LENGTH;
        if (end > input.limit()) {
            return INCOMPLETE;
        }
        statedChecksum = 0;
        for (int index = 0; index < TRAILER_PATTERN.length(); index++) {
            byte character = input.get(end - TRAILER_PATTERN.length() + index);
            char expected = TRAILER_PATTERN.charAt(index);
            if (expected == '#' ? character < '0' || character > '9' : character != expected) {
                return GARBLED;
            }
            statedChecksum = expected == '#' ? 10 * statedChecksum + character - '0' : statedChecksum;
        }
        return end;
    }
}
