package com.wakefield.wex.fix.connection;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.LinkProber;
import com.wakefield.wex.transport.timing.ArrivalEstimator;
import com.wakefield.wex.transport.timing.PeerClock;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * One end of the connection between a {@link SocketProxy} and the primary. It carries a member's bytes, outside of TLS,
 * in frames that give their age. A frame has this big-endian header:
 *
 * <pre>
 * uint8   version, which starts neither a FIX message nor a TLS record
 * uint8   type: data, probe, probe reply or heartbeat
 * uint16  payload length
 * uint16  queuedUs: how long the data, or the probe that is answered, has waited at the sender
 * int64   timeNs, on the primary's monotonic clock: when the data reached the proxy, or when the reply was sent
 * </pre>
 *
 * Frames need no authentication, because a sender can only add to the wait of its own orders, and is disconnected if it
 * sends more frames than a proxy would.
 */
final class ProxyLink implements LinkProber.Link {
    private static final byte VERSION_1 = (byte) 0xF1;
    private static final byte DATA = 0;
    private static final byte PROBE = 1;
    private static final byte PROBE_REPLY = 2;
    private static final byte HEARTBEAT = 3;
    private static final int HEADER_LENGTH = 14;
    private static final int MAX_PAYLOAD_LENGTH = Character.MAX_VALUE;
    private static final long NO_TIME = Long.MAX_VALUE;

    /** Any stated time is limited to this age, so that differences cannot overflow. */
    private static final long MAX_DELAY_NS = SECONDS.toNanos(60);

    /** Only a peer that sends probes without reading the replies exceeds this. */
    private static final int MAX_PENDING_BYTES = 4 << 20;

    // Twice what a LinkProber sends: at its start, and after that.
    private static final int MAX_INITIAL_PROBE_COUNT = 8;
    private static final long MIN_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(5);

    /** Probes cannot serve as heartbeats: they stop while a proxy reads no replies, because its member is slow. */
    private static final long HEARTBEAT_INTERVAL_NS = MILLISECONDS.toNanos(250);

    /** Time is counted in intervals, so that a pause of this end is not taken for the other's silence. */
    private static final int MAX_SILENT_INTERVAL_COUNT = 9;

    private final EventLoop loop;
    private final ByteConnection connection;
    private final ArrivalEstimator arrivalEstimator;
    private final Consumer<ByteBuffer> handler;
    private final LinkProber prober;
    private final ByteBuffer header = ByteBuffer.allocate(HEADER_LENGTH);
    private final ByteBuffer payload;
    private final Timer heartbeatTimer;
    private int silentIntervalCount;
    private int remainingLength;
    private long queuedNs;
    private long proxyArrivalNs = NO_TIME;
    private long lastInputNs;
    private long nextProbeNs;
    /** A proxy waits for each reply, so one read has at most one probe. */
    private boolean hasReadProbe;

    /** {@code handler} gets the payloads of {@code connection}, up to {@code inputCapacity} bytes at a time. */
    ProxyLink(
            EventLoop loop,
            ByteConnection connection,
            ArrivalEstimator arrivalEstimator,
            Consumer<ByteBuffer> handler,
            int inputCapacity) {
        this.loop = loop;
        this.connection = connection;
        this.arrivalEstimator = arrivalEstimator;
        this.handler = handler;
        this.nextProbeNs = loop.getNowNs() - MAX_INITIAL_PROBE_COUNT * MIN_PROBE_INTERVAL_NS;
        this.prober = new LinkProber(loop, this, () -> {});
        this.payload = ByteBuffer.allocate(inputCapacity);
        this.heartbeatTimer = loop.createTimer(this::onHeartbeatInterval);
        heartbeatTimer.schedule(HEARTBEAT_INTERVAL_NS);
    }

    static ByteBuffer encodeProbe() {
        return encodeHeader(ByteBuffer.allocate(HEADER_LENGTH), PROBE, 0, 0, 0);
    }

    static boolean isFrameStart(byte firstByte) {
        return firstByte == VERSION_1;
    }

    /** Call this at the proxy's end, which needs the primary's clock. */
    void startProbes() {
        prober.start();
    }

    PeerClock getPeerClock() {
        return prober.getPeerClock();
    }

    void stopProbes() {
        prober.stop();
    }

    /** Appends {@code bytes}, which reached this node at {@code arrivalNs}. */
    void appendData(ByteBuffer bytes, long arrivalNs) {
        PeerClock primaryClock = getPeerClock();
        long timeNs = primaryClock.hasSample() ? primaryClock.toPeerTimeNs(arrivalNs) : NO_TIME;
        // Without a time, the primary learns of a pause of this node only if that is stated as a wait.
        long waitNs = primaryClock.hasSample()
                ? loop.getRunningClock().measureSinceNs(arrivalNs)
                : loop.getNowNs() - arrivalNs;
        int limit = bytes.limit();
        while (bytes.position() < limit) {
            int end = Math.min(limit, bytes.position() + MAX_PAYLOAD_LENGTH);
            appendHeader(DATA, end - bytes.position(), waitNs, timeNs);
            connection.appendBytes(bytes.limit(end));
            bytes.limit(limit).position(end);
        }
    }

    /** Returns the earliest time at which the latest payload can have reached the proxy. */
    long getArrivalNs() {
        return Math.min(arrivalEstimator.getArrivalNs() - queuedNs, proxyArrivalNs);
    }

    /** Returns the latest payload's wait in the proxy. */
    long getQueuedNs() {
        return queuedNs;
    }

    /** Consumes {@code input} apart from an incomplete header. An invalid header closes the connection. */
    void decodeInput(ByteBuffer input) {
        lastInputNs = loop.getNowNs();
        silentIntervalCount = 0;
        hasReadProbe = false;
        while (!connection.isClosed() && input.remaining() >= (remainingLength > 0 ? 1 : HEADER_LENGTH)) {
            if (remainingLength > 0) {
                deliverPayload(input);
            } else if (!isFrameStart(input.get()) || !tryDecodeHeader(input)) {
                connection.close();
            }
        }
    }

    @Override
    public boolean sendProbe() {
        appendHeader(PROBE, 0, 0, 0);
        connection.flush();
        // The first probe waits for the TCP handshake, which is no backlog.
        return connection.getPendingBytes() > 0 && prober.getEstimator().getSampleCount() > 0;
    }

    @Override
    public long getLastInputNs() {
        return lastInputNs;
    }

    private void onHeartbeatInterval() {
        appendHeader(HEARTBEAT, 0, 0, 0);
        connection.flush();
        if (connection.isReadEnabled() && ++silentIntervalCount > MAX_SILENT_INTERVAL_COUNT) {
            connection.close();
        }
        if (!connection.isClosed()) {
            heartbeatTimer.schedule(HEARTBEAT_INTERVAL_NS);
        }
    }

    private boolean tryDecodeHeader(ByteBuffer input) {
        byte type = input.get();
        int length = input.getChar();
        long waitNs = MICROSECONDS.toNanos(input.getChar());
        long timeNs = input.getLong();
        if (type == DATA && length > 0) {
            remainingLength = length;
            queuedNs = waitNs;
            proxyArrivalNs = Math.max(timeNs, loop.getNowNs() - MAX_DELAY_NS);
        } else if (type == PROBE && acceptsProbe()) {
            hasReadProbe = true;
            nextProbeNs += MIN_PROBE_INTERVAL_NS;
            appendHeader(PROBE_REPLY, 0, loop.getNowNs() - arrivalEstimator.getArrivalNs(), loop.getNowNs());
            connection.flush();
        } else if (type == HEARTBEAT && loop.getNowNs() >= nextProbeNs) {
            nextProbeNs += MIN_PROBE_INTERVAL_NS;
        } else if (type == PROBE_REPLY && prober.isAwaitingReply()) {
            prober.onReply(timeNs, waitNs, arrivalEstimator.getArrivalNs());
        } else {
            return false;
        }
        return true;
    }

    private boolean acceptsProbe() {
        return !hasReadProbe && loop.getNowNs() >= nextProbeNs && connection.getPendingBytes() < MAX_PENDING_BYTES;
    }

    private void deliverPayload(ByteBuffer input) {
        int length = Math.min(remainingLength, Math.min(input.remaining(), payload.remaining()));
        input.get(payload.array(), payload.position(), length);
        remainingLength -= length;
        handler.accept(payload.position(payload.position() + length).flip());
        payload.compact();
    }

    private void appendHeader(byte type, int payloadLength, long waitNs, long timeNs) {
        connection.appendBytes(encodeHeader(header, type, payloadLength, waitNs, timeNs));
    }

    private static ByteBuffer encodeHeader(ByteBuffer buffer, byte type, int payloadLength, long waitNs, long timeNs) {
        return buffer.clear()
                .put(VERSION_1)
                .put(type)
                .putChar((char) payloadLength)
                .putChar((char) Requests.toQueuedUs(waitNs))
                .putLong(timeNs)
                .flip();
    }
}
