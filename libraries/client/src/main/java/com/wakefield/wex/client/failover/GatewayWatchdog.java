package com.wakefield.wex.client.failover;

import com.wakefield.wex.protocol.codec.TimeReplyDecoder;
import com.wakefield.wex.protocol.codec.TimeRequestEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.liveness.FailureDetector;
import com.wakefield.wex.transport.liveness.Timeouts;
import org.jspecify.annotations.Nullable;

/**
 * Notices a gateway that falls silent while a request is unanswered, long before the connection's idle timeout. The
 * gateway has half of the timeout to answer by itself, and half to answer a probe. One that only waits for a partition
 * answers the probe. An idle session costs nothing.
 */
public final class GatewayWatchdog {
    /** The session whose gateway is watched. */
    public interface Listener {
        /** Returns whether a request is unanswered, and the connection is being read. */
        boolean awaitsAnswer();

        /** The gateway is silent, and has just been probed. */
        default void onProbe() {}

        /** The probe is unanswered too. Returns whether the session has left the gateway; if not, this is repeated. */
        boolean tryLeaveGateway();
    }

    private final EventLoop loop;
    private final Listener listener;
    private final FailureDetector detector;
    private @Nullable Connection connection;
    private long probeNs = Long.MIN_VALUE;

    public GatewayWatchdog(EventLoop loop, Listener listener) {
        this.loop = loop;
        this.listener = listener;
        this.detector = new FailureDetector(
                loop, Timeouts.DEFAULTS.gatewayTimeoutNs() / 2, this::getLastInputNs, this::onTimeout);
    }

    /** Appends a request that any gateway answers at once, with a {@code TimeReply}. */
    static void sendProbe(EventLoop loop, Connection target) {
        target.append(new TimeRequestEncoder()).clientTimeNs(loop.getClock().getMonotonicNs());
        target.flush();
    }

    public void watchConnection(Connection opened) {
        connection = opened;
        probeNs = Long.MIN_VALUE;
        detector.stop();
    }

    public void onRequestSent() {
        detector.start();
    }

    public void onTimeReply(TimeReplyDecoder reply) {
        recordRoundTrip(loop.getNowNs() - reply.clientTimeNs());
    }

    public void recordRoundTrip(long roundTripNs) {
        // The detector times each half of the timeout by itself.
        detector.recordDelay(roundTripNs / 2);
    }

    private long getLastInputNs() {
        return connection == null ? Long.MIN_VALUE : connection.getLastFrameNs();
    }

    private void onTimeout() {
        if (connection == null || !connection.isOpen() || !listener.awaitsAnswer()) {
            return;
        }
        if (getLastInputNs() > probeNs) {
            probeNs = loop.getNowNs();
            sendProbe(loop, connection);
            listener.onProbe();
        } else if (listener.tryLeaveGateway()) {
            // The next gateway gets longer, so that a session stays put if all of them are slow.
            detector.recordDelay(detector.getTimeoutNs());
            return;
        }
        detector.start();
    }
}
