package com.wakefield.wex.fix.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.ConnectProbe;
import com.wakefield.wex.transport.timing.ArrivalEstimator;
import java.nio.ByteBuffer;

/**
 * Copies bytes between a member and the primary, until either closes. A {@link ProxyLink} tells the primary their age.
 */
public final class SocketProxy {
    private static final int MAX_PENDING_BYTES = 64 * 1024;
    private static final long READ_PAUSE_NS = MILLISECONDS.toNanos(5);

    private final EventLoop loop;
    private final FixTransport member;
    private final FixTransport primary;
    private final ProxyLink link;
    private final ClockRefresher clockRefresher;
    private final Timer readTimer;
    private boolean closed;

    /** The caller has reserved a descriptor for the connection to {@code primaryEndpoint}. */
    public SocketProxy(EventLoop loop, Socket socket, ArrivalEstimator arrivalEstimator, Endpoint primaryEndpoint) {
        this.loop = loop;
        this.member = new FixTransport(loop, socket, arrivalEstimator, null, new MemberHandler());
        this.primary = new FixTransport(
                loop,
                loop.getNetwork().connect(primaryEndpoint),
                new ArrivalEstimator(loop),
                null,
                new PrimaryHandler());
        this.link = primary.openProxyLink();
        this.clockRefresher = new ClockRefresher(loop, primaryEndpoint, link.getPeerClock());
        this.readTimer = loop.createTimer(this::updateReading);
        link.startProbes();
    }

    /** Returns a probe that needs the primary's reply, because a middlebox can accept a connection and pass no data. */
    public static ConnectProbe createProbe(EventLoop loop, Endpoint primaryEndpoint) {
        return new ConnectProbe(loop, primaryEndpoint, ProxyLink.encodeProbe());
    }

    public boolean isClosed() {
        return closed;
    }

    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        loop.getNetwork().releaseDescriptor();
        readTimer.cancel();
        clockRefresher.cancel();
        link.stopProbes();
        member.flush();
        member.close();
        primary.close();
    }

    private void updateReading() {
        boolean isMemberFull = member.getPendingBytes() > MAX_PENDING_BYTES;
        boolean isPrimaryFull = primary.getPendingBytes() > MAX_PENDING_BYTES;
        member.setReadEnabled(!isPrimaryFull);
        primary.setReadEnabled(!isMemberFull);
        if (isMemberFull && !isClosed()) {
            clockRefresher.schedule();
        }
        if ((isMemberFull || isPrimaryFull) && !isClosed()) {
            readTimer.schedule(READ_PAUSE_NS);
        }
    }

    private final class MemberHandler implements ByteConnection.Handler {
        @Override
        public void onInput(ByteBuffer input) {
            link.appendData(input, member.getArrivalNs());
            primary.flush();
            updateReading();
        }

        @Override
        public void onClose() {
            close();
        }
    }

    private final class PrimaryHandler implements ByteConnection.Handler {
        @Override
        public void onInput(ByteBuffer input) {
            member.append(input);
            updateReading();
        }

        @Override
        public void onClose() {
            close();
        }
    }
}
