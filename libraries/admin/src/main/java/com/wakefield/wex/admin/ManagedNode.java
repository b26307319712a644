package com.wakefield.wex.admin;

import com.wakefield.wex.admin.site.SiteTokens;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.transport.node.Node;
import java.util.function.Consumer;

/** A node that operators control while it runs. Its methods and its handlers run on the node's event loop. */
public interface ManagedNode extends Node {
    /** Called once, before the event loop starts. */
    default void registerOperations(OperationRegistry registry) {}

    /**
     * Applies changed accounts, listings, members or nodes. {@code config} is validated and stored, and may skip or
     * repeat revisions. It has the trading day and the partition count that the node was created with.
     */
    default void onConfigChange(ClusterConfig config) {}

    /**
     * Called once, before the event loop starts. {@code refresher} reads the configuration from the replicas, and runs
     * its argument on the event loop after {@link #onConfigChange} has had any change. It never runs it after the day's
     * end.
     */
    default void setConfigRefresher(Consumer<Runnable> refresher) {}

    /** Called once, before the event loop starts. */
    default void setSiteTokens(SiteTokens tokens) {}

    /** Returns whether the node can take all clients of a peer, so that maintenance may stop that peer. */
    default boolean canReplacePeer() {
        return isReady();
    }

    /** Returns whether the node is not ready because, among any other causes, it cannot serve {@code partition}. */
    default boolean lacksPartition(int partition) {
        return false;
    }

    /** The trading day has ended, and this node's connections will close. */
    default void onDayEnd() {}

    /**
     * Returns false while clients are reading the end of the trading day. The next day waits a few seconds for them.
     */
    default boolean hasFinishedDay() {
        return true;
    }
}
