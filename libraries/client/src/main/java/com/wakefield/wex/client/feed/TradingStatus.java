package com.wakefield.wex.client.feed;

import com.wakefield.wex.protocol.MarketStatus;

/** Whether a symbol accepts orders. Cancels work in every status. */
public enum TradingStatus {
    CLOSED(0),
    TRADING(1),
    HALTED(2);

    private final int code;

    TradingStatus(int code) {
        this.code = code;
    }

    public static TradingStatus of(MarketStatus status) {
        return switch (status) {
            case OPEN -> TRADING;
            case HALTED -> HALTED;
            case CLOSED -> CLOSED;
        };
    }

    /** Maps an undefined code to {@link #CLOSED}; the checksum of its update then fails. */
    public static TradingStatus fromCode(long code) {
        if (code == TRADING.code) {
            return TRADING;
        }
        return code == HALTED.code ? HALTED : CLOSED;
    }

    /** Returns the value on the wire. */
    public int getCode() {
        return code;
    }
}
