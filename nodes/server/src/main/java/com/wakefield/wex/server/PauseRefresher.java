package com.wakefield.wex.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.transport.EventLoop;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends a long pause of a gateway's, publisher's or relay's event loop until the configuration is current again. A
 * command that revokes a password succeeds without a paused node, which would otherwise read the connections of that
 * password until its next poll.
 */
final class PauseRefresher {
    private static final Logger LOG = LoggerFactory.getLogger(PauseRefresher.class);

    /** The shortest {@code --timeout} for which a command waits for a node. */
    private static final long MIN_PAUSE_MS = 1_000;

    /** A node must still serve while no partition has two replicas that answer. */
    private static final long REFRESH_TIMEOUT_MS = 500;

    private final EventLoop loop;
    private final AdminService admin;
    private long lastIterationNs;

    PauseRefresher(EventLoop loop, AdminService admin) {
        this.loop = loop;
        this.admin = admin;
        this.lastIterationNs = loop.getClock().getMonotonicNs();
    }

    /**
     * Call this between the loop's iterations, and before it handles a socket. After a pause, it blocks until
     * {@link AdminService#getVersion} is current or the timeout ends, and returns true.
     */
    boolean refreshIfPaused() {
        long nowNs = loop.getClock().getMonotonicNs();
        long pauseNs = nowNs - lastIterationNs;
        lastIterationNs = nowNs;
        if (pauseNs < MILLISECONDS.toNanos(MIN_PAUSE_MS)) {
            return false;
        }
        CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
        admin.refreshConfig(() -> confirmation.complete(true));
        if (!confirmation
                .completeOnTimeout(false, REFRESH_TIMEOUT_MS, MILLISECONDS)
                .join()) {
            LOG.warn(
                    "no replicas have confirmed the configuration within {} ms after a pause of {} ms",
                    REFRESH_TIMEOUT_MS,
                    NANOSECONDS.toMillis(pauseNs));
        }
        lastIterationNs = loop.refreshTime();
        return true;
    }
}
