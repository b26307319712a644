package com.wakefield.wex.fix.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.timing.ArrivalEstimator;
import com.wakefield.wex.transport.timing.PeerClock;
import java.nio.ByteBuffer;

/**
 * Samples the primary's clock on a short connection of its own. A proxy's probe replies wait behind the messages of a
 * slow member, and without a prompt one its bound of that clock falls until every order has missed its deadline.
 */
final class ClockRefresher implements ByteConnection.Handler {
    /** The bound falls by 1 ms in this time. */
    private static final long DELAY_NS = SECONDS.toNanos(5);

    private static final long SAMPLING_DURATION_NS = MILLISECONDS.toNanos(200);

    private final EventLoop loop;
    private final Endpoint primaryEndpoint;
    private final PeerClock primaryClock;
    private final Timer startTimer;

    ClockRefresher(EventLoop loop, Endpoint primaryEndpoint, PeerClock primaryClock) {
        this.loop = loop;
        this.primaryEndpoint = primaryEndpoint;
        this.primaryClock = primaryClock;
        this.startTimer = loop.createTimer(this::startSampling);
    }

    /** Call this while the proxy does not read the primary's messages. */
    void schedule() {
        if (!startTimer.isScheduled()) {
            startTimer.schedule(DELAY_NS);
        }
    }

    /** A connection that is open closes by itself. */
    void cancel() {
        startTimer.cancel();
    }

    @Override
    public void onInput(ByteBuffer input) {
        input.position(input.limit());
    }

    @Override
    public void onClose() {
        loop.getNetwork().releaseDescriptor();
    }

    private void startSampling() {
        if (!loop.getNetwork().tryReserveDescriptor()) {
            return;
        }
        FixTransport transport = new FixTransport(
                loop, loop.getNetwork().connect(primaryEndpoint), new ArrivalEstimator(loop), null, this);
        ProxyLink link = transport.openProxyLink();
        link.startProbes();
        long startNs = loop.getNowNs();
        loop.createTimer(() -> finishSampling(transport, link, startNs)).schedule(SAMPLING_DURATION_NS);
    }

    private void finishSampling(FixTransport transport, ProxyLink link, long startNs) {
        PeerClock sampledClock = link.getPeerClock();
        if (sampledClock.hasSample()) {
            primaryClock.addSample(sampledClock.toPeerTimeNs(loop.getNowNs()), startNs, loop.getNowNs());
        }
        link.stopProbes();
        transport.close();
    }
}
