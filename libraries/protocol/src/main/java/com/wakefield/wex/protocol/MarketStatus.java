package com.wakefield.wex.protocol;

/** Whether a symbol, or the whole market, accepts enters and replaces. Cancels work in every status. */
public enum MarketStatus {
    OPEN,
    HALTED,
    CLOSED
}
