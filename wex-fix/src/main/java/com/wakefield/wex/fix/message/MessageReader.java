package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXMessageParser;
import com.wakefield.wex.protocol.ProtocolException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Splits a byte stream into FIX 4.4 messages and has Philadelphia parse each. Its parser accepts any BeginString and
 * trusts BodyLength, even a negative one, so those two fields are checked here. Garbled messages are skipped, as the
 * session protocol requires.
 */
public final class MessageReader {
    public static final int MAX_BODY_LENGTH = 4_000;

    private static final int MAX_FIELD_COUNT = 128;
    private static final int MAX_VALUE_LENGTH = 1_023;
    private static final int MAX_BODY_LENGTH_DIGITS = 9;
    private static final int VERSIONLESS_PREFIX_LENGTH = "8=FIX".length();
    private static final int BEGIN_STRING_LENGTH = "8=FIX.4.4".length();
    private static final int INCOMPLETE = -1;
    private static final int GARBLED = -2;

    private final FIXMessageParser parser;

    /** The message that {@code listener} gets is valid only during the call. */
    public MessageReader(Consumer<FIXMessage> listener) {
        FIXConfig config = FIXConfig.newBuilder()
                .setMaxFieldCount(MAX_FIELD_COUNT)
                .setFieldCapacity(MAX_VALUE_LENGTH + 1)
                .build();
        parser = new FIXMessageParser(config, listener::accept);
    }

    /**
     * Consumes the complete messages of {@code input}.
     *
     * @throws ProtocolException if a message is of another FIX version or exceeds a size limit
     */
    public void read(ByteBuffer input) {
        int limit = input.limit();
        for (int end = findMessageEnd(input); end != INCOMPLETE; end = findMessageEnd(input)) {
            int start = input.position();
            boolean isIntact = end != GARBLED && parse(input.limit(end));
            input.limit(limit).position(isIntact ? end : start + 1);
        }
    }

    private boolean parse(ByteBuffer message) {
        try {
            return parser.parse(message);
        } catch (IOException e) {
            throw new ProtocolException("a message may have " + MAX_FIELD_COUNT + " fields of " + MAX_VALUE_LENGTH
                    + " bytes: " + e.getMessage());
        }
    }

    private static int findMessageEnd(ByteBuffer input) {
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
        int bodyLength = 0;
        for (int digitCount = 0; offset < input.limit(); digitCount++) {
            byte character = input.get(offset++);
            if (character == MessageWriter.SOH) {
                return findTrailerEnd(input, offset, bodyLength);
            }
            if (character < '0' || character > '9' || digitCount == MAX_BODY_LENGTH_DIGITS) {
                return GARBLED;
            }
            bodyLength = 10 * bodyLength + character - '0';
        }
        return INCOMPLETE;
    }

    private static int findTrailerEnd(ByteBuffer input, int bodyOffset, int bodyLength) {
        if (bodyLength > MAX_BODY_LENGTH) {
            throw new ProtocolException("BodyLength (9) is " + bodyLength + ", expected at most " + MAX_BODY_LENGTH);
        }
        int end = bodyOffset + bodyLength + MessageWriter.TRAILER_LENGTH;
        return end <= input.limit() ? end : INCOMPLETE;
    }
}
