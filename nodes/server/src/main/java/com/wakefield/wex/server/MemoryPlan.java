package com.wakefield.wex.server;

import com.sun.management.OperatingSystemMXBean;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.replication.segment.LogSizes;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fits the limit of open orders that a replica journals, when it is the primary, to its memory. All replicas match the
 * same orders, so they would otherwise run out of memory together, and again at each replay.
 */
final class MemoryPlan {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryPlan.class);

    /** A snapshot is taken from a second matcher. */
    private static final long MATCHER_COUNT = 2;

    /**
     * The heap, compiled code, log caches and socket buffers, the output log's backlog on a slow disk, and the
     * sessions' order lists.
     */
    private static final long BASE_BYTES = 550_000_000L
            + LogSizes.DEFAULTS.outputBacklogLength()
            + MATCHER_COUNT * MatchingEngine.MAX_DENSE_LIST_BYTES;

    private static final long BYTES_PER_ORDER = MATCHER_COUNT * MatchingEngine.MAX_BYTES_PER_ORDER;

    /** On a machine that is smaller than {@link #BASE_BYTES}, the orders may still take one part in this many. */
    private static final int MIN_SHARE_DIVISOR = 8;

    /** Several nodes may share a machine, so each defers at most one part in this many of the spare memory. */
    private static final int DEFERRED_SHARE_DIVISOR = 32;

    /** A snapshot waits for its output, so this limits what a start replays. */
    private static final long MAX_DEFERRED_BYTES = 4L << 30;

    private MemoryPlan() {}

    /** Uses the memory of this machine, or the limit of this process's control group if that is lower. */
    static ClusterConfig fitToMachine(ClusterConfig config) {
        return config.withSettings(fitSettings(config.settings(), getMemoryBytes()));
    }

    /** Returns how many bytes of a replica's output log, or of a publisher's ITCH log, a surge keeps in memory. */
    static long computeDeferredBytes(ClusterSettings settings) {
        return computeDeferredBytes(settings, getMemoryBytes());
    }

    static long computeDeferredBytes(ClusterSettings settings, long memoryBytes) {
        long spareBytes = Math.max(0, memoryBytes - BASE_BYTES - BYTES_PER_ORDER * settings.maxOpenOrders());
        return Math.min(MAX_DEFERRED_BYTES, spareBytes / DEFERRED_SHARE_DIVISOR);
    }

    static ClusterSettings fitSettings(ClusterSettings settings, long memoryBytes) {
        long orderCount = Math.max(memoryBytes - BASE_BYTES, memoryBytes / MIN_SHARE_DIVISOR) / BYTES_PER_ORDER;
        if (orderCount >= settings.maxOpenOrders()) {
            return settings;
        }
        LOG.warn(
                "max_open_orders = {} needs {} bytes of memory, but this replica has {}; as the primary it allows {}",
                settings.maxOpenOrders(),
                BASE_BYTES + BYTES_PER_ORDER * settings.maxOpenOrders(),
                memoryBytes,
                orderCount);
        return SettingsTable.replaceValue(settings, "max_open_orders", Long.toString(orderCount));
    }

    private static long getMemoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }
}
