package com.wakefield.wex.client.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.AddressChallengeDecoder;
import com.wakefield.wex.protocol.codec.BookConfirmationDecoder;
import com.wakefield.wex.protocol.codec.BookDatagramDecoder;
import com.wakefield.wex.protocol.codec.DatagramAckEncoder;
import com.wakefield.wex.protocol.codec.DatagramHelloEncoder;
import com.wakefield.wex.protocol.codec.DatagramOfferDecoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.FeedPingDecoder;
import com.wakefield.wex.protocol.codec.FeedPingEncoder;
import com.wakefield.wex.protocol.codec.FeedPongDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.datagram.DatagramBuffer;
import com.wakefield.wex.transport.datagram.DatagramKey;
import com.wakefield.wex.transport.datagram.DatagramSocket;

/**
 * Reads and acknowledges the datagrams of one offer. It accepts only increasing sequences, so duplicates and replays
 * have no effect, and a reordering is a loss.
 *
 * <p>Before a silence reaches the failover timeout, it requests replies over UDP and then over TCP. An answer over UDP
 * means that datagrams were lost, one over TCP alone that UDP is blocked, and none that the server has failed. The
 * requests back off, because all subscribers of an overloaded server send them; see journal/fan-out-at-full-size.md.
 */
final class DatagramReceiver {
    /** The first request precedes the silence timeout by this fraction of it, and is later than any heartbeat. */
    private static final int FIRST_REQUEST_DIVISOR = 4;

    /** The delay between requests doubles this many times, up to the silence timeout. */
    private static final int MAX_DOUBLING_COUNT = 3;

    private static final int REQUESTS_BEFORE_TCP_PING = 1;

    /** UDP counts as blocked after this many unanswered requests to a server that has answered over TCP. */
    private static final int REQUESTS_BEFORE_FALLBACK = 5;

    /** Datagrams are given up if no loss can be repaired for this long, as when only the long ones are dropped. */
    private static final long REPAIR_TIMEOUT_NS = SECONDS.toNanos(2);

    /** At this rate, a heartbeat and the three requests after it all fail once in 20,000 times. */
    private static final double TOLERATED_LOSS_RATE = 0.05;

    private static final long NEVER = Long.MAX_VALUE;

    /** Shared, so that it stays in the CPU cache when a thread has many clients. */
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    /** The client that the datagrams are for. */
    interface Handler {
        /** Precedes the messages of each accepted datagram. If {@code isLossFrequent}, loss can explain a silence. */
        void onDatagram(boolean followsLoss, boolean isLossFrequent);

        /** The server has answered a request for a reply. */
        void onReply();

        /** Handles an update, its time, or a confirmation that holds. */
        void onFrame(Connection connection, Frame frame);

        int getBookCount();

        /** Returns how much longer the server may be silent, because it has announced a longer interval. */
        long getSilenceExtensionNs();

        boolean isReadEnabled();
    }

    private static final class Scratch {
        private final DatagramBuffer input = new DatagramBuffer();
        private final DatagramBuffer output = new DatagramBuffer();
        private final BookDatagramDecoder headerDecoder = new BookDatagramDecoder();
        private final FeedPingDecoder pingDecoder = new FeedPingDecoder();
        private final DatagramAckEncoder ackEncoder = new DatagramAckEncoder();
    }

    private final Scratch scratch = SCRATCH.get();
    private final EventLoop loop;
    private final DatagramNegotiator negotiator;
    private final Handler handler;
    private final Connection connection;
    private final DatagramSocket socket;
    private final long sessionId;
    private final DatagramKey key;
    private final long silenceTimeoutNs;
    private final Timer ackTimer;
    private final Timer silenceTimer;
    private long highestSequence;
    private long receivedMask;
    private long pingPosition;
    private long ackSequence;
    private long lastInputNs;
    private long repairDeadlineNs = NEVER;
    private boolean closed;

    // The present silence.
    private int requestCount;
    private long tcpPingNs = NEVER;
    private int requestsSinceTcpAnswer;

    /** Sends the hello of {@code offer}. */
    DatagramReceiver(
            EventLoop loop,
            FeedOptions options,
            DatagramNegotiator negotiator,
            Handler handler,
            Connection connection,
            DatagramSocket socket,
            DatagramOfferDecoder offer,
            byte[] clientNonce) {
        this.loop = loop;
        this.negotiator = negotiator;
        this.handler = handler;
        this.connection = connection;
        this.socket = socket;
        this.sessionId = offer.sessionId();
        byte[] serverNonce = new byte[DatagramOfferDecoder.serverNonceLength()];
        offer.getServerNonce(serverNonce, 0, serverNonce.length);
        this.key = scratch.output.deriveKey(options.credentials().password(), serverNonce, clientNonce);
        this.silenceTimeoutNs = options.failover().silenceTimeoutNs();
        this.ackTimer = loop.createTimer(() -> sendAck(false));
        this.silenceTimer = loop.createTimer(this::checkSilence);
        socket.setReadHandler(this::tryReadChallenge);
        socket.setReadEnabled(true);
        scratch.output.startDatagram(new DatagramHelloEncoder()).sessionId(sessionId);
        scratch.output.send(socket, null, key);
    }

    /** Reads one datagram, and returns whether it is the challenge. Later ones stay unread until {@link #start}. */
    boolean tryReadChallenge() {
        if (!tryReceiveAuthenticDatagram()) {
            return false;
        }
        try {
            Frame frame = scratch.input.readFrame();
            if (frame.getType() == AddressChallengeDecoder.TEMPLATE_ID) {
                negotiator.onChallenge(
                        frame.decode(new AddressChallengeDecoder()).token());
                socket.setReadEnabled(false);
                return true;
            }
        } catch (ProtocolException e) {
            disconnect(e);
        }
        return false;
    }

    /** Call this when the connection has delivered its last update. */
    void start() {
        socket.setReadHandler(this::readDatagram);
        socket.setReadEnabled(handler.isReadEnabled());
        endSilence();
        checkSilence();
    }

    /** Call this when the result of {@link Handler#isReadEnabled} has changed. */
    void onReadEnabledChange() {
        socket.setReadEnabled(handler.isReadEnabled());
        if (handler.isReadEnabled()) {
            endSilence();
            repairDeadlineNs = NEVER;
            sendAck(true);
            checkSilence();
        }
    }

    void close() {
        closed = true;
        ackTimer.dispose();
        silenceTimer.dispose();
        socket.close();
    }

    private boolean tryReceiveAuthenticDatagram() {
        return scratch.input.receive(socket) != null && scratch.input.isAuthentic(key);
    }

    private void readDatagram() {
        loop.refreshTime();
        if (!tryReceiveAuthenticDatagram()) {
            return;
        }
        try {
            Frame frame = scratch.input.readFrame();
            if (frame.getType() == BookDatagramDecoder.TEMPLATE_ID
                    && frame.decode(scratch.headerDecoder).sequence() > highestSequence) {
                onDatagram(scratch.headerDecoder.sequence(), scratch.headerDecoder.requiredMask());
            }
        } catch (ProtocolException e) {
            disconnect(e);
        }
    }

    private void onDatagram(long sequence, long requiredMask) {
        long distance = sequence - highestSequence;
        receivedMask = (distance < Long.SIZE ? receivedMask << distance : 0) | 1;
        highestSequence = sequence;
        endSilence();
        int recentCount = (int) Math.min(Long.SIZE, sequence);
        handler.onDatagram(distance > 1, recentCount - Long.bitCount(receivedMask) > TOLERATED_LOSS_RATE * recentCount);
        while (!closed && scratch.input.hasNextFrame()) {
            Frame frame = scratch.input.readFrame();
            switch (frame.getType()) {
                case FeedPingDecoder.TEMPLATE_ID -> {
                    pingPosition = frame.decode(scratch.pingDecoder).position();
                    ackTimer.schedule(0);
                }
                case FeedPongDecoder.TEMPLATE_ID -> handler.onReply();
                case BookConfirmationDecoder.TEMPLATE_ID -> onConfirmation(frame, requiredMask);
                default -> handler.onFrame(connection, frame);
            }
        }
    }

    private void onConfirmation(Frame frame, long requiredMask) {
        if ((receivedMask & requiredMask) == requiredMask) {
            repairDeadlineNs = NEVER;
            handler.onFrame(connection, frame);
        } else if (loop.getNowNs() < repairDeadlineNs) {
            repairDeadlineNs = Math.min(repairDeadlineNs, loop.getNowNs() + REPAIR_TIMEOUT_NS);
            ackTimer.schedule(0);
        } else {
            negotiator.abandonDatagrams();
        }
    }

    private void sendAck(boolean requestsReply) {
        scratch.output
                .startDatagram(scratch.ackEncoder)
                .sessionId(sessionId)
                .sequence(++ackSequence)
                .highestSequence(highestSequence)
                .receivedMask(receivedMask)
                .position(pingPosition)
                .timeNs(loop.getClock().getMonotonicNs())
                .replyRequested(Booleans.encode(requestsReply));
        scratch.output.send(socket, null, key);
    }

    private void endSilence() {
        lastInputNs = loop.getNowNs();
        requestCount = 0;
        tcpPingNs = NEVER;
        requestsSinceTcpAnswer = 0;
    }

    private long getTimeUntilFirstRequestNs() {
        long deadlineNs = lastInputNs + silenceTimeoutNs + handler.getSilenceExtensionNs();
        return deadlineNs - silenceTimeoutNs / FIRST_REQUEST_DIVISOR - loop.getNowNs();
    }

    private void checkSilence() {
        // A busy thread may not have polled the socket yet.
        if (handler.isReadEnabled() && getTimeUntilFirstRequestNs() <= 0) {
            readDatagram();
        }
        if (closed || !handler.isReadEnabled()) {
            return;
        }
        if (getTimeUntilFirstRequestNs() > 0) {
            silenceTimer.schedule(getTimeUntilFirstRequestNs());
        } else if (requestsSinceTcpAnswer < REQUESTS_BEFORE_FALLBACK) {
            requestReply();
        } else {
            negotiator.stopDatagrams();
        }
    }

    private void requestReply() {
        sendAck(true);
        boolean hasTcpAnswer = connection.getLastFrameNs() > tcpPingNs;
        requestsSinceTcpAnswer += hasTcpAnswer ? 1 : 0;
        if (requestCount++ == REQUESTS_BEFORE_TCP_PING) {
            tcpPingNs = loop.getNowNs();
            connection.append(new FeedPingEncoder()).position(0);
        }
        int doublingCount = hasTcpAnswer ? 0 : Math.min(MAX_DOUBLING_COUNT, requestCount - 1);
        long delayNs = silenceTimeoutNs >> (MAX_DOUBLING_COUNT - doublingCount);
        silenceTimer.schedule(Math.max(delayNs, handler.getSilenceExtensionNs()));
    }

    /** Only the server has the key, so an authentic datagram that is malformed is its error. */
    private void disconnect(ProtocolException cause) {
        connection.disconnect(DisconnectReason.PROTOCOL_ERROR, String.valueOf(cause.getMessage()));
    }
}
