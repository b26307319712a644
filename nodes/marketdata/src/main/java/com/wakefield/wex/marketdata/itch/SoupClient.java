package com.wakefield.wex.marketdata.itch;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.nio.ByteBuffer;
import java.util.Locale;

/** The client's end of one SoupBinTCP connection to a publisher, on an event loop. */
public final class SoupClient {
    /** The most bytes between two calls of {@link Listener#onBatchEnd}. */
    public static final int MAX_BATCH_LENGTH = 64 * 1024;

    /** Far above the 50 bytes of the longest ITCH message, and far below a datagram. */
    public static final int MAX_MESSAGE_LENGTH = 512;

    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /** After a login, a publisher sends something at least every 200 ms. */
    private static final int SILENCE_CHECK_COUNT = 5;

    /** A login may wait for 1.9 s. */
    private static final int MAX_SILENT_CHECK_COUNT = 24;

    private final Listener listener;
    private final ByteConnection connection;
    private final Timer checkTimer;
    private int silentCheckCount;
    private boolean isLoggedIn;
    private String closeCause = "the connection has closed";

    /** Receives the events of the connection. */
    public interface Listener {
        void onLogin(String session, long nextSequence);

        /** The message is valid only during the call. */
        void onMessage(ByteBuffer input, int offset, int length);

        /** Follows the messages of one read. */
        void onBatchEnd();

        /** The publisher has missed its heartbeats. The connection stays open for another 2 s. */
        default void onSilence() {}

        /** Precedes {@link #onClose}. */
        void onEndOfSession();

        /** Called exactly once, whichever end closed. */
        void onClose(String cause);
    }

    /** Logs in. An empty {@code session} is the current one, and a {@code sequence} of 0 its next message. */
    public SoupClient(
            EventLoop loop,
            Endpoint server,
            Credentials credentials,
            String session,
            long sequence,
            Listener listener) {
        this.listener = listener;
        this.connection =
                new ByteConnection(loop, loop.getNetwork().connect(server), new InputHandler(), MAX_BATCH_LENGTH);
        this.checkTimer = loop.createTimer(this::checkSilence);
        checkTimer.scheduleRepeating(CHECK_INTERVAL_NS);
        String login =
                String.format(Locale.ROOT, "%-6s%-10s%10s", credentials.username(), credentials.password(), session);
        connection.appendBytes(
                SoupPackets.encodePacket(SoupPackets.LOGIN_REQUEST, login + SoupPackets.formatSequence(sequence)));
        // A failed write closes the connection, which the listener must not learn before this constructor returns.
        loop.execute(connection::flush);
    }

    public boolean isLoggedIn() {
        return isLoggedIn && !connection.isClosed();
    }

    /** Returns whether there has been no input since {@link Listener#onSilence}. */
    public boolean isSilent() {
        return isLoggedIn && silentCheckCount >= SILENCE_CHECK_COUNT;
    }

    /** Pauses or resumes reading. A pause does not count as the server's silence. */
    public void setReadEnabled(boolean enabled) {
        connection.setReadEnabled(enabled);
    }

    public void close(String cause) {
        closeCause = cause;
        connection.close();
    }

    private void checkSilence() {
        if (connection.isReadEnabled() && ++silentCheckCount > MAX_SILENT_CHECK_COUNT) {
            close("the publisher is silent");
        } else if (isLoggedIn) {
            if (silentCheckCount == SILENCE_CHECK_COUNT && connection.isReadEnabled()) {
                listener.onSilence();
            }
            connection.appendBytes(SoupPackets.encodePacket(SoupPackets.CLIENT_HEARTBEAT, ""));
            connection.flush();
        }
    }

    private void onPacket(ByteBuffer input, int type, int offset, int length) {
        if (type == SoupPackets.SEQUENCED_DATA && isLoggedIn) {
            listener.onMessage(input, offset, length);
        } else if (type == SoupPackets.LOGIN_ACCEPTED && !isLoggedIn) {
            onLoginAccepted(US_ASCII.decode(input.slice(offset, length)).toString());
        } else if (type == SoupPackets.END_OF_SESSION && isLoggedIn) {
            listener.onEndOfSession();
            close("the session has ended");
        } else if (type == SoupPackets.DEBUG) {
            closeCause =
                    SoupPackets.readText(input.slice(offset, length), length).replaceAll("\\P{Print}", "?");
        } else if (type != SoupPackets.SERVER_HEARTBEAT && type != SoupPackets.LOGIN_REJECTED) {
            close("unexpected packet type " + type);
        }
    }

    private void onLoginAccepted(String payload) {
        if (payload.matches("\\p{Print}{10} *[1-9]\\d{0,17}")) {
            isLoggedIn = true;
            listener.onLogin(
                    payload.substring(0, SoupPackets.SESSION_LENGTH),
                    Long.parseLong(payload.substring(SoupPackets.SESSION_LENGTH).strip()));
        } else {
            close("malformed Login Accepted packet");
        }
    }

    private final class InputHandler implements ByteConnection.Handler {
        @Override
        public void onInput(ByteBuffer input) {
            silentCheckCount = 0;
            while (input.remaining() >= Short.BYTES && !connection.isClosed()) {
                int offset = input.position();
                int length = SoupPackets.getPacketLength(input, offset) - SoupPackets.HEADER_LENGTH;
                if (length < 0 || length > MAX_MESSAGE_LENGTH) {
                    close("a packet's payload has " + length + " bytes, expected 0 to " + MAX_MESSAGE_LENGTH);
                } else if (SoupPackets.HEADER_LENGTH + length > input.remaining()) {
                    break;
                } else {
                    input.position(offset + SoupPackets.HEADER_LENGTH + length);
                    onPacket(input, input.get(offset + Short.BYTES), offset + SoupPackets.HEADER_LENGTH, length);
                }
            }
            listener.onBatchEnd();
        }

        @Override
        public void onClose() {
            checkTimer.dispose();
            listener.onClose(closeCause);
        }
    }
}
