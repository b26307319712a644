package com.wakefield.wex.protocol.auction;

/** Why a symbol or the market is halted. Journals, snapshots and feeds store the ordinal, so only append to this. */
public enum HaltReason {
    NONE(""),
    NEWS_PENDING("T1"),
    NEWS_RELEASED("T2"),
    VOLATILITY("LUDP"),
    REGULATORY("H11"),
    OPERATIONAL("O1"),
    NEW_ISSUE("IPO1"),
    CIRCUIT_BREAKER_1("MWC1"),
    CIRCUIT_BREAKER_2("MWC2"),
    CIRCUIT_BREAKER_3("MWC3");

    private static final HaltReason[] VALUES = values();

    private final String itchCode;

    HaltReason(String itchCode) {
        this.itchCode = itchCode;
    }

    /** Maps an undefined {@code code} to {@link #NONE}. */
    public static HaltReason fromCode(long code) {
        return code >= 0 && code < VALUES.length ? VALUES[(int) code] : NONE;
    }

    @SuppressWarnings("EnumOrdinal")
    public int getCode() {
        return ordinal();
    }

    /** Returns the reason code of an ITCH trading action, without padding. */
    public String getItchCode() {
        return itchCode;
    }
}
