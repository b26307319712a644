package com.wakefield.wex.config.cluster;

import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.VolatilityRules;
import java.time.ZoneId;

/**
 * The tunable values of the cluster file. Each component is an optional key of its settings table, in snake case.
 *
 * @param syncBeforeAck whether a journal counts as a copy only after fdatasync
 * @param snapshotIntervalBytes the journal growth between snapshots
 * @param maxOpenOrdersPerSession the limit in each partition
 * @param maxOpenOrders the limit of all sessions together in each partition
 * @param maxSweepOrders the most resting orders that one incoming order may reach
 * @param reservedOrders the resting orders for which each matcher allocates memory at start, rather than while trading
 * @param fixStateBytes the memory for the orders and ClOrdIDs of a FIX shard; 0 derives it from the host's
 * @param warmUp whether nodes load their order path at start, and compile it on hosts that have the cores for that
 * @param feedIntervalMs how often a publisher passes each changed book to the relay tree
 * @param timeZone the exchange's, for times of day such as those of ITCH
 * @param transitAllowanceMs how long an order may be on links, in syncs and in paused machines, besides its 5 ms in
 *     queues
 * @param auctionCollarPercent how far from its reference an auction may trade before it is extended
 * @param auctionExtensionSeconds how long an extended auction collects further orders
 * @param luldMeanSeconds see {@link VolatilityRules}, also for the next three
 * @param shortSalePriceTest whether Rule 201 applies
 */
public record ClusterSettings(
        boolean syncBeforeAck,
        long snapshotIntervalBytes,
        int maxOpenOrdersPerSession,
        int maxOpenOrders,
        int maxSweepOrders,
        int reservedOrders,
        long fixStateBytes,
        boolean warmUp,
        int feedIntervalMs,
        ZoneId timeZone,
        int transitAllowanceMs,
        int auctionCollarPercent,
        int auctionExtensionSeconds,
        int luldMeanSeconds,
        int luldHoldSeconds,
        int luldLimitStateSeconds,
        int luldPauseSeconds,
        boolean shortSalePriceTest) {
    /** Leaves most of the second in which a feed must catch up to the subscriber's own delays. */
    private static final int MAX_FEED_INTERVAL_MS = 250;

    private static final int MAX_TRANSIT_ALLOWANCE_MS = 10_000;
    private static final int MAX_AUCTION_COLLAR_PERCENT = 100;
    private static final int MAX_LULD_SECONDS = 3_600;
    private static final int MAX_AUCTION_EXTENSION_SECONDS = 3_600;

    public static final ClusterSettings DEFAULTS = new ClusterSettings(
            true,
            384L << 20,
            4_000_000,
            5_000_000,
            25_000,
            1_500_000,
            0,
            true,
            10,
            ZoneId.of("America/New_York"),
            25,
            10,
            10,
            300,
            30,
            15,
            300,
            false);

    public ClusterSettings {
        requireInRange("auction_collar_percent", auctionCollarPercent, MAX_AUCTION_COLLAR_PERCENT);
        requireInRange("auction_extension_seconds", auctionExtensionSeconds, MAX_AUCTION_EXTENSION_SECONDS);
        requireInRange("luld_mean_seconds", luldMeanSeconds, MAX_LULD_SECONDS);
        requireInRange("luld_hold_seconds", luldHoldSeconds, MAX_LULD_SECONDS);
        requireInRange("luld_limit_state_seconds", luldLimitStateSeconds, MAX_LULD_SECONDS);
        requireInRange("luld_pause_seconds", luldPauseSeconds, MAX_LULD_SECONDS);
        requirePositive("snapshot_interval_bytes", snapshotIntervalBytes);
        requirePositive("max_open_orders_per_session", maxOpenOrdersPerSession);
        requirePositive("max_open_orders", maxOpenOrders);
        requirePositive("max_sweep_orders", maxSweepOrders);
        if (reservedOrders < 0) {
            throw new IllegalArgumentException("reserved_orders = " + reservedOrders + " must be at least 0");
        }
        if (fixStateBytes < 0) {
            throw new IllegalArgumentException("fix_state_bytes = " + fixStateBytes + " must be at least 0");
        }
        requireInRange("feed_interval_ms", feedIntervalMs, MAX_FEED_INTERVAL_MS);
        if (transitAllowanceMs < 0 || transitAllowanceMs > MAX_TRANSIT_ALLOWANCE_MS) {
            throw new IllegalArgumentException(
                    "transit_allowance_ms = " + transitAllowanceMs + " must be from 0 to " + MAX_TRANSIT_ALLOWANCE_MS);
        }
    }

    public AuctionRules getAuctionRules() {
        return new AuctionRules(auctionCollarPercent * 100, auctionExtensionSeconds * 1_000);
    }

    public VolatilityRules getVolatilityRules() {
        return new VolatilityRules(
                luldMeanSeconds * 1_000,
                luldHoldSeconds * 1_000,
                luldLimitStateSeconds * 1_000,
                luldPauseSeconds * 1_000,
                shortSalePriceTest);
    }

    private static void requireInRange(String key, int value, int maxValue) {
        if (value < 1 || value > maxValue) {
            throw new IllegalArgumentException(key + " = " + value + " must be from 1 to " + maxValue);
        }
    }

    private static void requirePositive(String key, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException(key + " = " + value + " must be above 0");
        }
    }
}
