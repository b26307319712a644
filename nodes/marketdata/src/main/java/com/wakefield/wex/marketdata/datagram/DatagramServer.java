package com.wakefield.wex.marketdata.datagram;

import com.wakefield.wex.marketdata.conflation.BookFrames;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.marketdata.conflation.SubscriberSession;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.AddressChallengeEncoder;
import com.wakefield.wex.protocol.codec.BookDatagramEncoder;
import com.wakefield.wex.protocol.codec.DatagramAckDecoder;
import com.wakefield.wex.protocol.codec.DatagramHelloDecoder;
import com.wakefield.wex.protocol.codec.DatagramOfferEncoder;
import com.wakefield.wex.protocol.codec.OpenDatagramsDecoder;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.datagram.DatagramBuffer;
import com.wakefield.wex.transport.datagram.DatagramKey;
import com.wakefield.wex.transport.datagram.DatagramSender;
import com.wakefield.wex.transport.datagram.DatagramSocket;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** A node's UDP port, which all of its {@link DatagramSession}s share; see docs/feed-datagrams.md. */
public final class DatagramServer {
    /** Bounds the time that a flood takes from each iteration of the event loop. */
    private static final int MAX_READS_PER_POLL = 1024;

    private final EventLoop loop;
    private final Conflator conflator;
    private final BookFrames frames;
    private final DatagramSocket firstSocket;

    /** A session always uses the same one, so that its datagrams stay in order. */
    private final List<DatagramSender> senders = new ArrayList<>();

    private final DatagramBuffer input = new DatagramBuffer();
    private final DatagramBuffer output = new DatagramBuffer();
    private final BookDatagramEncoder headerEncoder = new BookDatagramEncoder();
    private final DatagramAckDecoder ackDecoder = new DatagramAckDecoder();
    private final DatagramHelloDecoder helloDecoder = new DatagramHelloDecoder();
    private final Long2ObjectHashMap<DatagramSession> sessionsById = new Long2ObjectHashMap<>();
    private long sentCount;
    private long lostCount;
    private long receivedCount;
    private long droppedCount;

    public DatagramServer(EventLoop loop, Endpoint endpoint, Conflator conflator, BookFrames frames) {
        this.loop = loop;
        this.conflator = conflator;
        this.frames = frames;
        this.firstSocket = bindSocket(endpoint);
        for (int index = 0; index < loop.getNetwork().getSenderThreadCount(); index++) {
            DatagramSocket socket = index == 0 ? firstSocket : bindSocket(endpoint);
            senders.add(new DatagramSender(socket, loop.createWorker("datagram-sender")));
        }
        senders.forEach(loop::addAgent);
    }

    /** Fills {@code offer}, the answer to {@code request} of a subscriber that has logged in with {@code password}. */
    public DatagramSession openSession(
            OpenDatagramsDecoder request,
            DatagramOfferEncoder offer,
            String password,
            SubscriberSession subscriber,
            DatagramSession.Listener listener) {
        byte[] clientNonce = new byte[OpenDatagramsDecoder.clientNonceLength()];
        byte[] serverNonce = new byte[DatagramOfferEncoder.serverNonceLength()];
        request.getClientNonce(clientNonce, 0, clientNonce.length);
        loop.getRandom().nextBytes(serverNonce);
        long sessionId = loop.getRandom().nextLong();
        while (sessionsById.containsKey(sessionId)) {
            sessionId++;
        }
        offer.sessionId(sessionId).putServerNonce(serverNonce, 0, serverNonce.length);
        DatagramKey key = output.deriveKey(password, serverNonce, clientNonce);
        DatagramSession session = new DatagramSession(this, loop, sessionId, key, subscriber, listener);
        sessionsById.put(sessionId, session);
        return session;
    }

    public void collectMetrics(MetricSink sink) {
        sink.addGauge("feed_datagram_subscribers", "The subscribers whose books are sent as datagrams.", (double)
                sessionsById.values().stream()
                        .filter(DatagramSession::isStarted)
                        .count());
        sink.addCounter("feed_datagrams_sent_total", "The datagrams sent to subscribers.", sentCount);
        sink.addCounter("feed_datagrams_lost_total", "The sent datagrams that were reported as lost.", lostCount);
        sink.addCounter("feed_datagrams_received_total", "The datagrams received.", receivedCount);
        sink.addCounter(
                "feed_datagrams_dropped_total",
                "The received datagrams that were malformed, forged, repeated or late.",
                droppedCount);
    }

    BookFrames getFrames() {
        return frames;
    }

    int getLagMs() {
        return conflator.getLagMs();
    }

    void removeSession(long sessionId) {
        sessionsById.remove(sessionId);
    }

    void addLostCount(long count) {
        lostCount += count;
    }

    /** The challenge is as long as the hello, so that a forged source address amplifies nothing. */
    void sendChallenge(long token, SocketAddress target, DatagramKey key) {
        output.startDatagram(new AddressChallengeEncoder()).token(token);
        output.send(firstSocket, target, key);
        sentCount++;
    }

    /** Sends the messages that have been appended to {@link #getFrames}. */
    void sendFrames(long sessionId, long sequence, long requiredMask, SocketAddress target, DatagramKey key) {
        output.startDatagram(headerEncoder).sequence(sequence).requiredMask(requiredMask);
        frames.flushTo(output);
        if (senders.isEmpty()) {
            output.send(firstSocket, target, key);
        } else {
            senders.get((int) (sessionId & Integer.MAX_VALUE) % senders.size()).send(output, target, key);
        }
        sentCount++;
    }

    private DatagramSocket bindSocket(Endpoint endpoint) {
        DatagramSocket socket = loop.getNetwork().bindDatagramSocket(endpoint);
        socket.setReadHandler(() -> readDatagrams(socket));
        socket.setReadEnabled(true);
        return socket;
    }

    private void readDatagrams(DatagramSocket socket) {
        loop.refreshTime();
        for (int readCount = 0; readCount < MAX_READS_PER_POLL; readCount++) {
            SocketAddress source = input.receive(socket);
            if (source == null) {
                return;
            }
            receivedCount++;
            droppedCount += tryDispatchDatagram(source) ? 0 : 1;
        }
    }

    private boolean tryDispatchDatagram(SocketAddress source) {
        boolean isAck;
        long sessionId;
        try {
            Frame frame = input.readFrame();
            isAck = frame.getType() == DatagramAckDecoder.TEMPLATE_ID;
            if (!isAck && frame.getType() != DatagramHelloDecoder.TEMPLATE_ID) {
                return false;
            }
            sessionId = isAck
                    ? frame.decode(ackDecoder).sessionId()
                    : frame.decode(helloDecoder).sessionId();
        } catch (ProtocolException e) {
            return false;
        }
        DatagramSession session = sessionsById.get(sessionId);
        if (session == null || !input.isAuthentic(session.getKey())) {
            return false;
        }
        return isAck ? session.tryHandleAck(ackDecoder, source) : session.tryHandleHello(source);
    }
}
