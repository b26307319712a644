package com.wakefield.wex.protocol;

/** Whether a symbol, or the whole market, accepts enters and replaces. Cancels work in every status. */
public enum MarketStatus {
    OPEN,
    HALTED,
    CLOSED,

    /** Orders rest without trading until the opening auction. */
    PRE_OPEN,

    /** Only of a symbol: orders rest without trading until the auction that ends a halt. */
    REOPENING;

    public boolean isCollecting() {
        return this == PRE_OPEN || this == REOPENING;
    }
}
