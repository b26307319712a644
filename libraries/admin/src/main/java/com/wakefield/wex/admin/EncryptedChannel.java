package com.wakefield.wex.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.AdminFragmentDecoder;
import com.wakefield.wex.protocol.codec.AdminFragmentEncoder;
import com.wakefield.wex.protocol.codec.AdminHelloDecoder;
import com.wakefield.wex.protocol.codec.AdminHelloEncoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Either end of an admin connection: it exchanges {@link Envelope}s, encrypted under the secret of the login. */
final class EncryptedChannel implements ConnectionHandler {
    private static final int VERSION = 1;
    private static final int MAX_FRAGMENT_LENGTH = 16 * 1024;

    /** Far above one of the {@link MessagePages}. Twice this bounds the pages that wait in a connection. */
    private static final int MAX_MESSAGE_LENGTH = 32 << 20;

    static final ConnectionOptions OPTIONS = new ConnectionOptions(
            2 * MAX_FRAGMENT_LENGTH, 2 * MAX_MESSAGE_LENGTH, SECONDS.toNanos(1), SECONDS.toNanos(5));

    /** Receives the channel's events, on its event loop. */
    interface Listener {
        void onEnvelope(Envelope envelope);

        void onClose(String cause);
    }

    private record Session(Connection connection, MessageCipher sendCipher, MessageCipher receiveCipher) {}

    private final String secret;
    private final Listener listener;
    private final byte[] salt = new byte[AdminHelloEncoder.saltLength()];
    private final Queue<Envelope> unsentEnvelopes = new ArrayDeque<>();
    private ByteArrayOutputStream receivedFragments = new ByteArrayOutputStream();
    private @Nullable Session session;

    EncryptedChannel(String secret, RandomGenerator random, Listener listener) {
        this.secret = secret;
        this.listener = listener;
        random.nextBytes(salt);
    }

    /** Sends {@code envelope} as soon as the keys are agreed. */
    void sendEnvelope(Envelope envelope) {
        if (session == null) {
            unsentEnvelopes.add(envelope);
            return;
        }
        UnsafeBuffer message = new UnsafeBuffer(
                session.sendCipher.encrypt(JsonRecords.format(envelope).getBytes(UTF_8)));
        for (int offset = 0; offset < message.capacity(); offset += MAX_FRAGMENT_LENGTH) {
            int length = Math.min(MAX_FRAGMENT_LENGTH, message.capacity() - offset);
            session.connection
                    .append(new AdminFragmentEncoder(), message, offset, length)
                    .last(Booleans.encode(offset + length == message.capacity()));
        }
    }

    @Override
    public void onOpen(Connection connection) {
        connection.append(new AdminHelloEncoder()).channelVersion(VERSION).putSalt(salt, 0, salt.length);
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        if (session == null && frame.getType() == AdminHelloDecoder.TEMPLATE_ID) {
            onHello(connection, frame.decode(new AdminHelloDecoder()));
        } else if (session != null && frame.getType() == AdminFragmentDecoder.TEMPLATE_ID) {
            onFragment(frame, session.receiveCipher);
        } else {
            throw frame.createUnexpectedTypeException();
        }
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {
        listener.onClose(message);
    }

    private void onHello(Connection connection, AdminHelloDecoder hello) {
        if (hello.channelVersion() != VERSION) {
            throw new ProtocolException("channelVersion is " + hello.channelVersion() + ", expected " + VERSION);
        }
        byte[] peerSalt = new byte[salt.length];
        hello.getSalt(peerSalt, 0, peerSalt.length);
        if (Arrays.equals(salt, peerSalt)) {
            throw new ProtocolException("the salts are equal, which would give both directions the same key");
        }
        session = new Session(
                connection, new MessageCipher(secret, salt, peerSalt), new MessageCipher(secret, peerSalt, salt));
        while (!unsentEnvelopes.isEmpty()) {
            sendEnvelope(unsentEnvelopes.remove());
        }
    }

    private void onFragment(Frame frame, MessageCipher cipher) {
        AdminFragmentDecoder fragment = frame.decode(new AdminFragmentDecoder());
        byte[] payload = new byte[frame.getPayloadLength(fragment)];
        frame.getBuffer().getBytes(frame.getPayloadOffset(fragment), payload);
        receivedFragments.writeBytes(payload);
        if (receivedFragments.size() > MAX_MESSAGE_LENGTH) {
            throw new ProtocolException("a message exceeds " + MAX_MESSAGE_LENGTH + " bytes");
        }
        if (fragment.lastRaw() != 0) {
            String json = new String(cipher.decrypt(receivedFragments.toByteArray()), UTF_8);
            receivedFragments = new ByteArrayOutputStream();
            listener.onEnvelope(parseEnvelope(json));
        }
    }

    private static Envelope parseEnvelope(String json) {
        try {
            return JsonRecords.parse(Envelope.class, json);
        } catch (OperationException e) {
            throw new ProtocolException(String.valueOf(e.getMessage()));
        }
    }
}
