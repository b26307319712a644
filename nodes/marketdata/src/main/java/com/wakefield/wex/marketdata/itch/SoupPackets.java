package com.wakefield.wex.marketdata.itch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Locale;

/** The packet types and field formats of SoupBinTCP 3.00. */
final class SoupPackets {
    static final char LOGIN_REQUEST = 'L';
    static final char CLIENT_HEARTBEAT = 'R';
    static final char LOGOUT_REQUEST = 'O';
    static final char LOGIN_ACCEPTED = 'A';
    static final char LOGIN_REJECTED = 'J';
    static final char SEQUENCED_DATA = 'S';
    static final char SERVER_HEARTBEAT = 'H';
    static final char END_OF_SESSION = 'Z';
    static final char DEBUG = '+';

    static final String REJECT_NOT_AUTHORIZED = "A";
    static final String REJECT_SESSION_UNAVAILABLE = "S";

    /** The length field and the type. */
    static final int HEADER_LENGTH = Short.BYTES + 1;

    static final int USERNAME_LENGTH = 6;
    static final int PASSWORD_LENGTH = 10;
    static final int SESSION_LENGTH = 10;
    static final int SEQUENCE_LENGTH = 20;

    private SoupPackets() {}

    /** Puts a packet header, and returns the buffer for the caller to put the payload. */
    static ByteBuffer startPacket(PacketSink sink, char type, int payloadLength) {
        return sink.claimPacket(HEADER_LENGTH + payloadLength)
                .putShort((short) (1 + payloadLength))
                .put((byte) type);
    }

    /** Returns a whole packet, ready to be read. */
    static ByteBuffer encodePacket(char type, String text) {
        byte[] payload = text.getBytes(US_ASCII);
        return startPacket(ByteBuffer::allocate, type, payload.length)
                .put(payload)
                .flip();
    }

    /** Returns the length, header included, of the packet at {@code offset}. */
    static int getPacketLength(ByteBuffer buffer, int offset) {
        return Short.BYTES + Short.toUnsignedInt(buffer.getShort(offset));
    }

    static String formatSequence(long sequence) {
        return String.format(Locale.ROOT, "%" + SEQUENCE_LENGTH + "d", sequence);
    }

    /** Reads a text field. It strips both ends, because client libraries disagree on which one they pad. */
    static String readText(ByteBuffer buffer, int length) {
        byte[] bytes = new byte[length];
        buffer.get(bytes);
        return new String(bytes, US_ASCII).strip();
    }
}
