package com.wakefield.wex.protocol;

/** The constants of docs/matching.md. Changing one changes what a journal means, and needs a new {@link #VERSION}. */
public final class MarketRules {
    public static final int VERSION = 4;

    /** The oldest version whose journals are still replayed. */
    public static final int MIN_VERSION = 1;

    public static final int MAX_QUANTITY = 999_999_999;

    /** Sessions are numbered from 1 to this value. */
    public static final int MAX_SESSION = 65_535;

    /** Partitions are numbered from 0 to one less than this value. */
    public static final int MAX_PARTITION_COUNT = 1_000;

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

    /** The number of a session's logins whose marks version 2 keeps. Logins with the same mark count as one. */
    public static final int LOGIN_HISTORY_SIZE = 64;

    /** The longest time that an enter or a replace is queued before it is answered with busy. */
    public static final int MAX_QUEUED_US = 5_000;

    private MarketRules() {}

    /** Returns a partition's {@code ordinal}-th exchange order ID or match ID, which no other partition assigns. */
    public static long composeExchangeId(int partition, long ordinal) {
        return ordinal * MAX_PARTITION_COUNT + partition;
    }

    /** Returns the partition that has assigned an exchange order ID or match ID. */
    public static int getPartition(long exchangeId) {
        return (int) (exchangeId % MAX_PARTITION_COUNT);
    }
}
