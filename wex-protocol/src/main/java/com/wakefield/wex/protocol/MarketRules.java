package com.wakefield.wex.protocol;

/** The constants of docs/matching.md. Changing one changes what a journal means, and needs a new {@link #VERSION}. */
public final class MarketRules {
    public static final int VERSION = 1;

    public static final int MAX_QUANTITY = 999_999_999;

    /** Sessions are numbered from 1 to this value. */
    public static final int MAX_SESSION = 65_535;

    /** Partitions are numbered from 0 to one less than this value. */
    public static final int MAX_PARTITION_COUNT = 1_000;

    /** The most orders that one input of a mass cancel removes. */
    public static final int MASS_CANCEL_STEP_SIZE = 256;

    /** The longest time that an enter or a replace is queued before it is answered with busy. */
    public static final int MAX_QUEUED_US = 5_000;

    private MarketRules() {}

    /** Returns a partition's {@code ordinal}-th exchange order ID or match ID, which no other partition assigns. */
    public static long composeExchangeId(int partition, long ordinal) {
        return ordinal * MAX_PARTITION_COUNT + partition;
    }
}
