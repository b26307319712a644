package com.wakefield.wex.matching;

/** The bits of {@link MatchingEngine#getPendingWork}. */
public final class PendingWork {
    /** A {@code ContinueInput}. */
    public static final int MASS_CANCEL_STEP = 1;

    /** An {@code AuctionStepInput}. */
    public static final int AUCTION_STEP = 2;

    /** Periodic {@code TimerInput}s. */
    public static final int TIMER = 4;

    private PendingWork() {}
}
