package com.wakefield.wex.client.feed;

import com.wakefield.wex.protocol.MarketStatus;

/** Whether a symbol accepts orders. Cancels work in every status. */
public enum TradingStatus {
    CLOSED(0),
    TRADING(1),
    HALTED(2),

    /** Orders rest without trading until the opening auction, so the book may be crossed. */
    PRE_OPEN(3),

    /** The same, until the auction that ends a halt. */
    REOPENING(4);

    private static final TradingStatus[] BY_CODE = values();

    private final int code;

    TradingStatus(int code) {
        this.code = code;
    }

    public static TradingStatus of(MarketStatus status) {
        return switch (status) {
            case OPEN -> TRADING;
            case HALTED -> HALTED;
            case PRE_OPEN -> PRE_OPEN;
            case REOPENING -> REOPENING;
            case CLOSED -> CLOSED;
        };
    }

    /** Maps an undefined code to {@link #CLOSED}; the checksum of its update then fails. */
    public static TradingStatus fromCode(long code) {
        return code >= 0 && code < BY_CODE.length ? BY_CODE[(int) code] : CLOSED;
    }

    /** Returns the value on the wire. */
    public int getCode() {
        return code;
    }
}
