package com.wakefield.wex.config.accounts;

/** What an {@link Account} may connect to. */
public enum AccessProtocol {
    NATIVE,
    FIX,
    DROP_COPY,
    FIX_DROP_COPY,
    ITCH,
    FEED;

    /** Returns whether an account of this protocol connects to a FIX gateway. */
    public boolean isFix() {
        return this == FIX || this == FIX_DROP_COPY;
    }

    /** Returns whether an account of this protocol is a session that enters orders. */
    public boolean isTrading() {
        return this == NATIVE || this == FIX;
    }
}
