package com.wakefield.wex.testsupport;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.Credentials;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** One end of a connection that exchanges text frames and records every event. */
final class RecordingHandler implements ConnectionHandler, Acceptor {
    static final Credentials CREDENTIALS = new Credentials("user", "secret");

    private static final int TEXT_FRAME_TYPE = 100;

    final List<String> messages = new ArrayList<>();
    final List<DisconnectReason> closeReasons = new ArrayList<>();
    String closeMessage;
    Connection connection;
    int openCount;

    static byte[] encodeText(String text) {
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH + text.length()]);
        frame.putInt(0, TEXT_FRAME_TYPE << 24 | frame.capacity(), LITTLE_ENDIAN);
        frame.putStringWithoutLengthAscii(Frame.HEADER_LENGTH, text);
        return frame.byteArray();
    }

    void sendText(String text) {
        byte[] frame = encodeText(text);
        connection.appendFrames(new UnsafeBuffer(frame), 0, frame.length);
    }

    boolean isOpen() {
        return connection != null && connection.isOpen();
    }

    boolean hasClosed() {
        return !closeReasons.isEmpty();
    }

    @Override
    public String findPassword(String username) {
        return username.equals(CREDENTIALS.username()) ? CREDENTIALS.password() : null;
    }

    @Override
    public ConnectionHandler accept(Connection accepted, String username) {
        return this;
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
        openCount++;
    }

    @Override
    public void onFrame(Connection source, Frame frame) {
        messages.add(frame.getBuffer()
                .getStringWithoutLengthAscii(
                        frame.getOffset() + Frame.HEADER_LENGTH, frame.getLength() - Frame.HEADER_LENGTH));
    }

    @Override
    public void onClose(Connection source, DisconnectReason reason, String message) {
        closeReasons.add(reason);
        closeMessage = message;
    }
}
