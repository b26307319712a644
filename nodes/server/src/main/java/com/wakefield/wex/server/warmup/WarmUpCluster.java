package com.wakefield.wex.server.warmup;

import static java.util.Map.entry;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.server.log.ProcessLog;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.agrona.IoUtil;

/** The set-up of a warm-up's cluster, which runs inside this process and shares no credentials with the real one. */
final class WarmUpCluster {
    /** Short, so that the code that runs once per interval is compiled too. */
    static final int FEED_INTERVAL_MS = 4;

    private static final int SYMBOL_COUNT = 200;
    private static final int SESSION_COUNT = 16;

    private WarmUpCluster() {}

    /** Keeps the settings that select code paths. */
    static ClusterConfig createConfig(ClusterConfig realConfig, NodeCounts nodeCounts) {
        RandomGenerator random = new SecureRandom();
        ClusterSettings settings = realConfig.settings();
        return new ClusterConfig(
                realConfig.tradingDay(),
                SettingsTable.overrideDefaults(Map.ofEntries(
                        entry("sync_before_ack", settings.syncBeforeAck()),
                        entry("snapshot_interval_bytes", Integer.MAX_VALUE),
                        entry("max_open_orders_per_session", Integer.MAX_VALUE),
                        entry("reserved_orders", 0),
                        entry("warm_up", false),
                        entry("feed_interval_ms", FEED_INTERVAL_MS),
                        entry("time_zone", settings.timeZone()),
                        entry("transit_allowance_ms", settings.transitAllowanceMs()))),
                NodePlanner.planNodes(nodeCounts, List.of("warm-up"), 1),
                Listings.assignPartitions(Listings.generate(SYMBOL_COUNT), 1),
                Accounts.generate(SESSION_COUNT, random),
                Long.toHexString(random.nextLong()));
    }

    /**
     * Returns the result of {@code warmUp}. Discards its log output, and deletes {@code directory} before and after.
     */
    static long runWithoutLogging(Path directory, LongSupplier warmUp) {
        IoUtil.delete(directory.toFile(), false);
        try {
            return ProcessLog.runMuted(warmUp);
        } finally {
            IoUtil.delete(directory.toFile(), true);
        }
    }
}
