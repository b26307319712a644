package com.wakefield.wex.server.warmup;

import com.wakefield.wex.config.Accounts;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterSettings;
import com.wakefield.wex.config.Listings;
import com.wakefield.wex.config.NodeCounts;
import com.wakefield.wex.config.NodePlanner;
import com.wakefield.wex.server.log.ProcessLog;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.agrona.IoUtil;

/** The set-up of a warm-up's cluster, which runs inside this process and shares no credentials with the real one. */
final class PrivateCluster {
    /** Short, so that the code that runs once per interval is compiled too. */
    static final int FEED_INTERVAL_MS = 4;

    private static final int SYMBOL_COUNT = 200;
    private static final int SESSION_COUNT = 16;

    private PrivateCluster() {}

    /** Keeps the settings that select code paths. */
    static ClusterConfig createConfig(ClusterConfig realConfig, NodeCounts nodeCounts) {
        RandomGenerator random = new SecureRandom();
        ClusterSettings settings = realConfig.settings();
        return new ClusterConfig(
                realConfig.tradingDay(),
                new ClusterSettings(
                        settings.syncBeforeAck(),
                        Integer.MAX_VALUE,
                        Integer.MAX_VALUE,
                        ClusterSettings.DEFAULTS.maxOpenOrders(),
                        ClusterSettings.DEFAULTS.maxSweepOrders(),
                        0,
                        0,
                        false,
                        FEED_INTERVAL_MS,
                        settings.timeZone(),
                        settings.transitAllowanceMs(),
                        ClusterSettings.DEFAULTS.auctionCollarPercent(),
                        ClusterSettings.DEFAULTS.auctionExtensionSeconds(),
                        ClusterSettings.DEFAULTS.luldMeanSeconds(),
                        ClusterSettings.DEFAULTS.luldHoldSeconds(),
                        ClusterSettings.DEFAULTS.luldLimitStateSeconds(),
                        ClusterSettings.DEFAULTS.luldPauseSeconds(),
                        false),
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
