package com.wakefield.wex.transport.node;

import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.Optional;

/**
 * A replica, gateway, publisher or relay. Its constructor attaches it to an {@code EventLoop}, which then drives it.
 */
public interface Node extends AutoCloseable {
    /** What a running node currently is. Only replicas are {@code PRIMARY} or {@code BACKUP}. */
    enum Role {
        PRIMARY,
        BACKUP,
        RECOVERING,
        UP,
        /** Any node of a standby site. */
        STANDBY,
        /** Any node of a site that neither trades nor follows. */
        FENCED
    }

    /** Returns the current role. Call this on the event loop's thread. */
    Role getRole();

    /** Returns whether the node is caught up and connected to all it depends on. Call this on the loop's thread. */
    boolean isReady();

    /** Returns why the node cannot become ready without an operator. Call this on the loop's thread. */
    default Optional<String> findError() {
        return Optional.empty();
    }

    /** Passes the node's figures to {@code sink}. It runs on the loop's thread, so it must be quick. */
    default void collectMetrics(MetricSink sink) {}
    /** Makes a backup the primary, if this node is a primary. Call this on the loop's thread. */
    default void startHandover() {}

    /**
     * Starts to move this node's clients and its role as primary to other nodes. The node takes no new clients until it
     * restarts. Call this on the loop's thread.
     */
    default void startDrain() {}

    /** Returns whether nothing is left to move after {@link #startDrain}. Call this on the loop's thread. */
    default boolean isDrained() {
        return true;
    }

    /** Releases files and native memory. Call this after closing the event loop. */
    @Override
    default void close() {}
}
