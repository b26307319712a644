package com.wakefield.wex.protocol;

import java.time.LocalDate;
import java.util.concurrent.TimeUnit;

/** The constants of docs/matching.md. Changing one changes what a journal means, and needs a new {@link #VERSION}. */
public final class MarketRules {
    public static final int VERSION = 5;

    /** The oldest version whose journals are still replayed. */
    public static final int MIN_VERSION = 1;

    public static final int MAX_QUANTITY = 999_999_999;

    public static final int STANDARD_ROUND_LOT = 100;

    /** The smallest slice that a reserve order may ask for. */
    public static final int MIN_DISPLAY_QUANTITY = 100;

    /** Sessions are numbered from 1 to this value. */
    public static final int MAX_SESSION = 65_535;

    /** In one day, delisted ones included. ITCH's stock locates have 16 bits and start at 1. */
    public static final int MAX_SYMBOLS_PER_PARTITION = 65_535;

    /** Partitions are numbered from 0 to one less than this value. */
    public static final int MAX_PARTITION_COUNT = 1_000;

    /** The DirectoryEntry frames that answer one DirectoryRequest, unless fewer remain. */
    public static final int DIRECTORY_PAGE_SIZE = 256;

    /** The most orders that one input of a mass cancel removes. */
    public static final int MASS_CANCEL_STEP_SIZE = 256;

    /** A session may hold up to this many open orders for each one that its partition still has capacity for. */
    public static final int OPEN_ORDERS_PER_FREE_ORDER = 8;

    /** A sweep adds no debt for as many orders as the sweep limit divided by this. */
    public static final int FREE_SWEEP_DIVISOR = 1_000;

    /** A session's sweep debt falls by the sweep limit in this time. */
    public static final long SWEEP_DEBT_PERIOD_NS = 100_000_000;

    /** A partition's sweep debt falls this many times as fast, so that one session alone cannot keep it high. */
    public static final int PARTITION_SWEEPS_PER_PERIOD = 2;

    /** A member's sweep debt falls by the sweep limit in this time. */
    public static final long MEMBER_SWEEP_DEBT_PERIOD_NS = 4_000_000_000L;

    /** The number of a session's logins whose marks version 2 keeps. Logins with the same mark count as one. */
    public static final int LOGIN_HISTORY_SIZE = 64;

    /** The longest time that an enter or a replace is queued before it is answered with busy. */
    public static final int MAX_QUEUED_US = 5_000;

    /** More exchange order IDs than a partition can assign in a microsecond. */
    private static final int ID_ORDINALS_PER_US = 4;

    /** A trading date can be ahead of the clock, as over a weekend. */
    private static final int ID_RANGE_LEAD_DAYS = 7;

    /** Keeps IDs below 2^53, which JSON readers represent exactly. */
    private static final long ID_RANGE_PERIOD_US = TimeUnit.DAYS.toMicros(25);

    private MarketRules() {}

    /**
     * Returns the ordinal after which a history that starts at {@code timestampNs} assigns IDs. A restored journal
     * cannot know the IDs of its lost entries, but those were assigned earlier.
     *
     * @param tradingDay YYYYMMDD, or 0 before the day has started
     */
    public static long computeIdRangeStart(int tradingDay, long timestampNs) {
        if (tradingDay == 0) {
            return 0;
        }
        long originDay = LocalDate.of(tradingDay / 10_000, tradingDay / 100 % 100, tradingDay % 100)
                        .toEpochDay()
                - ID_RANGE_LEAD_DAYS;
        long elapsedUs = TimeUnit.NANOSECONDS.toMicros(timestampNs) - TimeUnit.DAYS.toMicros(originDay);
        return Math.floorMod(elapsedUs, ID_RANGE_PERIOD_US) * ID_ORDINALS_PER_US;
    }

    /** The tiers of Regulation NMS, which has applied them since November 2025. */
    public static int computeRoundLot(int price) {
        if (price > 10_000 * Prices.UNITS_PER_DOLLAR) {
            return 1;
        }
        if (price > 1_000 * Prices.UNITS_PER_DOLLAR) {
            return 10;
        }
        return price > 250 * Prices.UNITS_PER_DOLLAR ? 40 : STANDARD_ROUND_LOT;
    }

    /** Returns a partition's {@code ordinal}-th exchange order ID or match ID, which no other partition assigns. */
    public static long composeExchangeId(int partition, long ordinal) {
        return ordinal * MAX_PARTITION_COUNT + partition;
    }

    /** Returns the partition that has assigned an exchange order ID or match ID. */
    public static int getPartition(long exchangeId) {
        return (int) (exchangeId % MAX_PARTITION_COUNT);
    }
}
