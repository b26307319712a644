package com.wakefield.wex.protocol.auction;

/** The auctions of docs/auctions.md. Snapshots and feeds store the ordinal. */
public enum AuctionType {
    NONE,
    OPENING,
    REOPENING,
    CLOSING;

    private static final AuctionType[] VALUES = values();

    /** Maps an undefined {@code code} to {@link #NONE}. */
    public static AuctionType fromCode(long code) {
        return code >= 0 && code < VALUES.length ? VALUES[(int) code] : NONE;
    }

    @SuppressWarnings("EnumOrdinal")
    public int getCode() {
        return ordinal();
    }
}
