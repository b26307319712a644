package com.wakefield.wex.client.feed;

/** Whether a symbol accepts orders. */
public enum TradingStatus {
    CLOSED(0),
    TRADING(1);

    private final int code;

    TradingStatus(int code) {
        this.code = code;
    }

    /** Maps an undefined code to {@link #CLOSED}; the checksum of its update then fails. */
    static TradingStatus fromCode(long code) {
        return code == TRADING.code ? TRADING : CLOSED;
    }

    int getCode() {
        return code;
    }
}
