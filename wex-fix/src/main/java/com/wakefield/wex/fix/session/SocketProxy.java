package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.ArrivalEstimator;
import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.Timer;
import java.nio.ByteBuffer;

/**
 * Copies bytes between a member and the primary, until either closes. The member's bytes go in {@linkplain ProxyFraming
 * frames} that state how long they have waited.
 */
public final class SocketProxy {
    private static final int INPUT_CAPACITY = 16 * 1024;
    private static final int MAX_PENDING_BYTES = 64 * 1024;
    private static final long READ_PAUSE_NS = MILLISECONDS.toNanos(5);

    private final EventLoop loop;
    private final FixTransport member;
    private final ByteConnection primary;
    private final Timer readTimer;

    public SocketProxy(EventLoop loop, Socket socket, ArrivalEstimator arrivalEstimator, Endpoint primaryEndpoint) {
        this.loop = loop;
        this.member = new FixTransport(loop, socket, arrivalEstimator, null, new MemberHandler());
        this.primary =
                new ByteConnection(loop.getNetwork().connect(primaryEndpoint), new PrimaryHandler(), INPUT_CAPACITY);
        this.readTimer = loop.createTimer(this::updateReading);
    }

    public boolean isClosed() {
        return member.isClosed();
    }

    public void close() {
        readTimer.cancel();
        member.close();
        primary.close();
    }

    private void updateReading() {
        boolean isMemberFull = member.getPendingBytes() > MAX_PENDING_BYTES;
        boolean isPrimaryFull = primary.getPendingBytes() > MAX_PENDING_BYTES;
        member.setReadEnabled(!isPrimaryFull);
        primary.setReadEnabled(!isMemberFull);
        if (isMemberFull || isPrimaryFull) {
            readTimer.schedule(READ_PAUSE_NS);
        }
    }

    private final class MemberHandler implements ByteConnection.Handler {
        @Override
        public void onInput(ByteBuffer input) {
            if (input.hasRemaining()) {
                long queuedNs = loop.getNowNs() - member.getArrivalNs();
                primary.appendBytes(ProxyFraming.encodeHeader(input.remaining(), queuedNs));
                primary.appendBytes(input);
                primary.flush();
                updateReading();
            }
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
            member.flush();
            updateReading();
        }

        @Override
        public void onClose() {
            close();
        }
    }
}
