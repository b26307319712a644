package com.wakefield.wex.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.codec.TimeReplyDecoder;
import com.wakefield.wex.protocol.codec.TimeRequestEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.timing.OrderLimits;
import com.wakefield.wex.transport.timing.PeerClock;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives each request its deadline on the clock of the session's gateway: its arrival by the fastest recent path, plus
 * the queue limit and the transit allowance. So distance causes no busy reply, and no wall clock is involved.
 */
final class DeadlineClock {
    /** As often as a heartbeat, which each request for the time replaces. */
    private static final long INTERVAL_NS = MILLISECONDS.toNanos(500);

    /** A path counts as slower only after this many replies, because fewer can share one stall. */
    private static final int SAMPLE_COUNT = 4;

    private final EventLoop loop;
    private final TimeRequestEncoder encoder = new TimeRequestEncoder();

    /** The gateway's time at the arrival of each recent request, less the local time at which it was sent. */
    private final long[] arrivalOffsetsNs = new long[SAMPLE_COUNT];

    private PeerClock gatewayClock = new PeerClock();
    private Timer timer;
    private @Nullable WriteTimeWriter writeTimeWriter;
    private int sampleIndex;
    private long arrivalOffsetNs;
    private long exchangeMaxDelayNs;
    private long sessionMaxDelayNs = Long.MAX_VALUE;

    DeadlineClock(EventLoop loop) {
        this.loop = loop;
        this.timer = loop.createTimer(() -> {});
    }

    void setTransitAllowanceMs(int allowanceMs) {
        sessionMaxDelayNs = OrderLimits.MAX_QUEUED_NS + MILLISECONDS.toNanos(allowanceMs);
    }

    /** Call this just before appending and flushing the login, so that the first reply precedes its acceptance. */
    void start(Connection connection) {
        gatewayClock = new PeerClock();
        writeTimeWriter = new WriteTimeWriter(connection, () -> loop.getNowNs() + arrivalOffsetNs);
        timer = loop.createTimer(() -> {
            appendTimeRequest(connection);
            connection.flush();
        });
        timer.scheduleRepeating(INTERVAL_NS);
        appendTimeRequest(connection);
    }

    void stop() {
        timer.dispose();
    }

    void onReply(TimeReplyDecoder reply) {
        long minOffsetNs = reply.earliestArrivalNs() - reply.clientTimeNs();
        long maxOffsetNs = reply.timeNs() - reply.clientTimeNs();
        if (gatewayClock.hasSample()) {
            // A wait in the gateway's socket is no distance, so the offset rises only as far as the reply proves.
            sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
            arrivalOffsetsNs[sampleIndex] = Math.max(minOffsetNs, Math.min(arrivalOffsetNs, maxOffsetNs));
        } else {
            Arrays.fill(arrivalOffsetsNs, minOffsetNs);
        }
        gatewayClock.addSample(
                reply.timeNs(), reply.clientTimeNs(), loop.getClock().getMonotonicNs());
        arrivalOffsetNs = Long.MAX_VALUE;
        for (long offsetNs : arrivalOffsetsNs) {
            arrivalOffsetNs = Math.min(arrivalOffsetNs, offsetNs);
        }
        arrivalOffsetNs = Math.max(arrivalOffsetNs, gatewayClock.toPeerTimeNs(0));
        exchangeMaxDelayNs = reply.maxDelayNs();
    }

    /** Call this before appending a request. */
    void appendWriteTime() {
        if (writeTimeWriter != null && gatewayClock.hasSample()) {
            writeTimeWriter.startBatchIfNone();
        }
    }

    /** Returns the deadline of a request that is sent at the event loop's time. */
    long computeDeadlineNs() {
        return gatewayClock.hasSample()
                ? gatewayClock.toPeerTimeNs(loop.getNowNs() + getMaxOrderDelayNs())
                : OrderLimits.NO_DEADLINE;
    }

    /** Returns the lowest recent round trip plus the delay that the exchange and the session allow. */
    long getMaxOrderDelayNs() {
        return arrivalOffsetNs - gatewayClock.toPeerTimeNs(0) + Math.min(exchangeMaxDelayNs, sessionMaxDelayNs);
    }

    private void appendTimeRequest(Connection connection) {
        connection.append(encoder).clientTimeNs(loop.getClock().getMonotonicNs());
    }
}
