package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.HeartbeatEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Closes a native connection whose gateway falls silent while a cancel is unanswered, long before its idle timeout. A
 * gateway that only waits for a partition answers a probe, and keeps the connection.
 */
final class CancelWatchdog {
    /** The gateway has one interval to answer by itself, and one to answer the probe. */
    private static final long MIN_INTERVAL_NS = MILLISECONDS.toNanos(40);

    private static final long MAX_MARGIN_NS = MILLISECONDS.toNanos(1_000);

    private final EventLoop loop;
    private final BooleanSupplier awaitsAnswer;
    private final Timer timer;
    private @Nullable Connection connection;
    private long handshakeNs;
    /** Doubles with each connection that this closes, so that a session stays put if all gateways are slow. */
    private long marginNs = MIN_INTERVAL_NS;

    private long intervalStartNs;
    private boolean probed;

    /** {@code awaitsAnswer} says whether a cancel is unanswered and the connection is being read. */
    CancelWatchdog(EventLoop loop, BooleanSupplier awaitsAnswer) {
        this.loop = loop;
        this.awaitsAnswer = awaitsAnswer;
        this.timer = loop.createTimer(this::checkConnection);
    }

    /** {@code newHandshakeNs}, the time that opening it took, bounds its round trip. */
    void watch(Connection opened, long newHandshakeNs) {
        connection = opened;
        handshakeNs = newHandshakeNs;
        timer.cancel();
    }

    void onCancelSent() {
        if (connection != null && !timer.isScheduled()) {
            startInterval(false);
        }
    }

    private void checkConnection() {
        if (connection == null || !connection.isOpen()) {
            return;
        }
        if (!awaitsAnswer.getAsBoolean()) {
            marginNs = MIN_INTERVAL_NS;
        } else if (connection.getLastFrameNs() > intervalStartNs) {
            startInterval(false);
        } else if (!probed) {
            connection.append(new HeartbeatEncoder()).replyCount((short) 1);
            connection.flush();
            startInterval(true);
        } else {
            marginNs = Math.min(2 * marginNs, MAX_MARGIN_NS);
            connection.disconnect(DisconnectReason.TIMEOUT, "no answer to a cancel or to a probe");
        }
    }

    private void startInterval(boolean hasProbed) {
        probed = hasProbed;
        intervalStartNs = loop.getNowNs();
        timer.schedule(marginNs + handshakeNs);
    }
}
