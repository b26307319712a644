package com.wakefield.wex.client.itch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;

/** Reads the answer to a login, and no byte after it. Nassau discards debug packets, which have a rejection's cause. */
final class LoginResponse {
    private static final int MAX_PACKET_LENGTH = 1_024;
    private static final int SESSION_LENGTH = 10;

    private final ByteBuffer packet = ByteBuffer.allocate(MAX_PACKET_LENGTH).limit(Short.BYTES);
    private String session = "";
    private long sequence;
    private String rejectCode = "";
    private String cause = "";

    /** Reads up to the end of one packet. Returns the number of bytes read, or -1 at the end of the stream. */
    int readPacket(ReadableByteChannel channel) throws IOException {
        int byteCount = channel.read(packet);
        if (packet.position() == Short.BYTES && !packet.hasRemaining()) {
            int length = Short.toUnsignedInt(packet.getShort(0));
            if (length == 0 || length > MAX_PACKET_LENGTH - Short.BYTES) {
                throw new IOException("the answer to the login has a packet of " + length + " bytes");
            }
            byteCount += Math.max(0, channel.read(packet.limit(Short.BYTES + length)));
        }
        if (!packet.hasRemaining()) {
            String text = new String(packet.array(), Short.BYTES, packet.limit() - Short.BYTES, US_ASCII);
            packet.clear().limit(Short.BYTES);
            onPacket(text.charAt(0), text.substring(1));
        }
        return byteCount;
    }

    boolean isAccepted() {
        return sequence > 0;
    }

    boolean isUnauthorized() {
        return rejectCode.equals("A");
    }

    String getSession() {
        return session;
    }

    long getSequence() {
        return sequence;
    }

    /** Returns the text of the debug packet that follows Login Rejected, or an empty string until it has been read. */
    String getRejectCause() {
        return cause;
    }

    private void onPacket(char type, String payload) throws IOException {
        if (type == 'A' && payload.matches("\\p{Print}{10} *0*[1-9]\\d{0,17}")) {
            session = payload.substring(0, SESSION_LENGTH).strip();
            sequence = Long.parseLong(payload.substring(SESSION_LENGTH).strip());
        } else if (type == 'J') {
            rejectCode = payload;
        } else if (type == '+') {
            cause = rejectCode.isEmpty() ? "" : payload.replaceAll("\\P{Print}", "?");
        } else if (type != 'H') {
            throw new IOException("the answer to the login has a malformed packet of type " + (int) type);
        }
    }
}
