package com.wakefield.wex.marketdata.datagram;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.marketdata.conflation.BookFrames;
import com.wakefield.wex.marketdata.conflation.SubscriberSession;
import com.wakefield.wex.marketdata.conflation.UpdateSink;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.BookConfirmationEncoder;
import com.wakefield.wex.protocol.codec.BookDatagramEncoder;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.DatagramAckDecoder;
import com.wakefield.wex.protocol.codec.FeedPingEncoder;
import com.wakefield.wex.protocol.codec.FeedPongEncoder;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.datagram.DatagramBuffer;
import com.wakefield.wex.transport.datagram.DatagramKey;
import java.net.SocketAddress;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Packs one subscriber's updates into datagrams, once its address has answered the challenge. It keeps no copy of them:
 * the {@link SubscriberSession} repairs a loss with the current book.
 */
public final class DatagramSession implements UpdateSink {
    /** Leaves room for the other messages of a datagram. */
    private static final int MAX_UPDATES_LENGTH = DatagramBuffer.MAX_LENGTH
            - DatagramBuffer.TAG_LENGTH
            - BookFrames.MAX_UPDATE_GROWTH
            - (Frame.HEADER_LENGTH + BookDatagramEncoder.BLOCK_LENGTH)
            - (Frame.HEADER_LENGTH + BookConfirmationEncoder.BLOCK_LENGTH)
            - (Frame.HEADER_LENGTH + FeedPingEncoder.BLOCK_LENGTH)
            - (Frame.HEADER_LENGTH + FeedPongEncoder.BLOCK_LENGTH);

    /** An acknowledgement covers 64 datagrams. This leaves room for those in flight, and for a lost ping. */
    private static final int MAX_DATAGRAMS_PER_PING = 24;

    /** Acknowledgements also keep a NAT's binding alive, and correct the drift of the clocks. */
    private static final long MAX_PING_INTERVAL_NS = SECONDS.toNanos(1);

    /** A subscriber that has not acknowledged for this long gets no heartbeats until it asks for a reply. */
    private static final long ACK_TIMEOUT_NS = SECONDS.toNanos(3);

    /** The requests that have queued up during a pause of this node get one reply. */
    private static final long MIN_REPLY_INTERVAL_NS = MILLISECONDS.toNanos(15);

    /** The weight of one datagram in the average loss rate. */
    private static final double LOSS_SMOOTHING = 1.0 / 64;

    /** Up to this loss rate, the repairs cost less than a longer interval. */
    private static final double TOLERATED_LOSS_RATE = 0.05;

    /** A loss rate of 13% doubles an interval of 100 ms. */
    private static final int INTERVAL_MS_PER_LOSS_RATE = 2_500;

    /** A longer interval would save no packet, because heartbeats would fill the gaps. */
    private static final int MAX_LOSS_INTERVAL_MS = 250;

    /** A path counts as lossy for this long after a loss in either direction. */
    private static final long LOSSY_DURATION_NS = SECONDS.toNanos(30);

    /** On a lossy path, books that no round follows are followed by pings this far apart, until acknowledged. */
    private static final int TAIL_PROBE_DELAY_MS = 50;

    private static final int MAX_TAIL_PROBE_COUNT = 4;

    private static final long NONE = Long.MIN_VALUE;

    /** The subscriber's TCP connection. */
    public interface Listener {
        void sendRejection(long symbol, SubscribeRejectReason reason);

        /** {@link #sendHeartbeatIfResponsive} is due after {@code maxHeartbeatDelayNs} at the latest. */
        void onDatagramSent(long maxHeartbeatDelayNs);
    }

    private final DatagramServer server;
    private final EventLoop loop;
    private final BookFrames frames;
    private final long sessionId;
    private final DatagramKey key;
    private final SubscriberSession subscriber;
    private final Listener listener;
    private @Nullable SocketAddress address;
    private long token;
    private boolean started;
    private long lastAckSequence;
    private long lastAckNs;
    private long acknowledgedSequence;
    private long lastPingSequence;
    private long lastPingNs;
    private long nextReplyNs = Long.MIN_VALUE;
    private double lossRate;
    private long lossyUntilNs = Long.MIN_VALUE;
    private long lastBookSequence;
    private boolean isRepairing;

    // The datagram that is being filled.
    private long sequence = 1;
    private long updateTimeNs = NONE;
    private long pingPosition = NONE;
    private long requiredMask;
    private boolean isHeartbeatDue;

    DatagramSession(
            DatagramServer server,
            EventLoop loop,
            long sessionId,
            DatagramKey key,
            SubscriberSession subscriber,
            Listener listener) {
        this.server = server;
        this.loop = loop;
        this.frames = server.getFrames();
        this.sessionId = sessionId;
        this.key = key;
        this.subscriber = subscriber;
        this.listener = listener;
    }

    public boolean isStarted() {
        return started;
    }

    /**
     * Moves the updates from the connection to datagrams.
     *
     * @throws ProtocolException unless {@code echoedToken} is that of an unanswered challenge
     */
    public void start(long echoedToken) {
        if (started || address == null || echoedToken != token) {
            throw new ProtocolException("StartDatagrams: token " + echoedToken + " is not of an unanswered challenge");
        }
        started = true;
        lastAckNs = loop.getNowNs();
        subscriber.startDatagrams(this, loop.getNowNs() - lastPingNs);
    }

    /** Ends this session, and moves the updates back to the connection. */
    public void close() {
        server.removeSession(sessionId);
        if (started) {
            started = false;
            subscriber.stopDatagrams();
        }
    }

    /** Sends a heartbeat, unless the subscriber has unread updates or has stopped acknowledging. */
    public void sendHeartbeatIfResponsive() {
        if (needsTailProbe()) {
            subscriber.sendPing();
            sendHeartbeat();
        } else if (subscriber.hasCredit() && loop.getNowNs() - lastAckNs < ACK_TIMEOUT_NS) {
            sendHeartbeat();
        }
    }

    @Override
    public void sendBook(DirectBuffer encodedBook, long changedSinceNs) {
        if (frames.getLength() + encodedBook.capacity() > MAX_UPDATES_LENGTH) {
            sendDatagram();
            if (updateTimeNs != NONE) {
                frames.appendUpdateTime(updateTimeNs);
            }
        }
        frames.appendUpdate(subscriber.getEncodings(), encodedBook, changedSinceNs);
        lastBookSequence = sequence;
    }

    @Override
    public long getDatagramSequence() {
        return sequence;
    }

    @Override
    public void sendUpdateTime(long timeNs) {
        updateTimeNs = timeNs;
        frames.appendUpdateTime(timeNs);
    }

    @Override
    public void sendConfirmation(long timeNs) {
        requiredMask = subscriber.computeRequiredMask(sequence);
        if (requiredMask != 0) {
            frames.appendConfirmation(timeNs, server.getLagMs(), subscriber.getExtraIntervalMs());
        } else {
            subscriber.sendPing();
        }
    }

    @Override
    public void sendPing(long position) {
        pingPosition = position;
    }

    @Override
    public void flush() {
        if (frames.getLength() > 0 || pingPosition != NONE || isHeartbeatDue) {
            sendDatagram();
        }
    }

    @Override
    public void sendRejection(long symbol, SubscribeRejectReason reason) {
        listener.sendRejection(symbol, reason);
    }

    DatagramKey getKey() {
        return key;
    }

    boolean tryHandleHello(SocketAddress source) {
        if (address != null) {
            return false;
        }
        address = source;
        token = loop.getRandom().nextLong();
        lastPingNs = loop.getNowNs();
        server.sendChallenge(token, source, key);
        return true;
    }

    boolean tryHandleAck(DatagramAckDecoder ack, SocketAddress source) {
        long highestSequence = ack.highestSequence();
        if (!started
                || !source.equals(address)
                || ack.sequence() <= lastAckSequence
                || highestSequence < acknowledgedSequence
                || highestSequence >= sequence) {
            return false;
        }
        int newDatagramCount = (int) Math.min(Long.SIZE, highestSequence - acknowledgedSequence);
        if (updateLossRate(newDatagramCount, ack.receivedMask()) > 0 || ack.sequence() > lastAckSequence + 1) {
            lossyUntilNs = loop.getNowNs() + LOSSY_DURATION_NS;
        }
        lastAckSequence = ack.sequence();
        lastAckNs = loop.getNowNs();
        acknowledgedSequence = highestSequence;
        subscriber.onProbe(ack.timeNs());
        isRepairing = subscriber.acknowledgeDatagrams(highestSequence, ack.receivedMask());
        subscriber.onPong(ack.position());
        if (ack.replyRequestedRaw() == BooleanType.TRUE.value() && loop.getNowNs() >= nextReplyNs) {
            nextReplyNs = loop.getNowNs() + MIN_REPLY_INTERVAL_NS;
            sendReply();
        }
        return true;
    }

    /** An overloaded node gets a request from every subscriber, so replies without books would starve its rounds. */
    private void sendReply() {
        long replySequence = sequence;
        frames.appendPong();
        subscriber.sendPing();
        subscriber.runOverdueRound();
        if (sequence == replySequence) {
            sendHeartbeat();
        }
    }

    /** Returns how many of the last {@code datagramCount} datagrams were lost. */
    private int updateLossRate(int datagramCount, long receivedMask) {
        int lostCount = 0;
        for (int index = datagramCount - 1; index >= 0; index--) {
            int lossBit = (int) ~(receivedMask >>> index) & 1;
            lossRate += LOSS_SMOOTHING * (lossBit - lossRate);
            lostCount += lossBit;
        }
        server.addLostCount(lostCount);
        int intervalMs = (int) (Math.max(0, lossRate - TOLERATED_LOSS_RATE) * INTERVAL_MS_PER_LOSS_RATE);
        subscriber.lengthenInterval(Math.min(MAX_LOSS_INTERVAL_MS, intervalMs));
        return lostCount;
    }

    private void sendHeartbeat() {
        isHeartbeatDue = true;
        if (!subscriber.trySendConfirmation()) {
            flush();
        }
    }

    private void sendDatagram() {
        // A ping is the datagram's last message, so its position must include the books that were added since.
        if (pingPosition != NONE
                || sequence - lastPingSequence >= MAX_DATAGRAMS_PER_PING
                || loop.getNowNs() - lastPingNs >= MAX_PING_INTERVAL_NS) {
            subscriber.sendPing();
        }
        if (pingPosition != NONE) {
            frames.appendPing(pingPosition);
            lastPingSequence = sequence;
            lastPingNs = loop.getNowNs();
        }
        server.sendFrames(sessionId, sequence++, requiredMask, requireNonNull(address), key);
        pingPosition = NONE;
        requiredMask = 0;
        isHeartbeatDue = false;
        listener.onDatagramSent(needsTailProbe() ? getTailProbeDelayNs() : Long.MAX_VALUE);
    }

    private boolean needsTailProbe() {
        return loop.getNowNs() < lossyUntilNs
                && lastBookSequence > acknowledgedSequence
                && sequence - lastBookSequence <= MAX_TAIL_PROBE_COUNT;
    }

    /**
     * The first probe after a regular round waits for the next round, which usually makes it unnecessary. So does each
     * probe of a paced reader, which acknowledges late, and would spend a fifth of its read rate on probes.
     */
    private long getTailProbeDelayNs() {
        boolean followsRound = !isRepairing && sequence == lastBookSequence + 1 && subscriber.hasCredit();
        boolean awaitsRound = followsRound || subscriber.isPaced();
        return MILLISECONDS.toNanos(TAIL_PROBE_DELAY_MS + (awaitsRound ? subscriber.getIntervalMs() : 0));
    }
}
