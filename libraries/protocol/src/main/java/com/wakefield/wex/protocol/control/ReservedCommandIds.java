package com.wakefield.wex.protocol.control;

/** The IDs of the commands that occur at most once in a partition's journal. Other commands have random IDs. */
public final class ReservedCommandIds {
    /** The market commands that precede the day's first order. */
    public static final long START_OF_DAY = 1;

    /** Precedes the change to the next trading day. The market is closed, and no command follows. */
    public static final long END_OF_DAY = 2;

    private ReservedCommandIds() {}
}
