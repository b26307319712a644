package com.wakefield.wex.fix.message;

/** The exchange's user-defined FIX fields, which docs/fix.md describes. */
public final class WexTags {
    public static final int SYMBOL_SEQUENCE = 5001;
    public static final int REASON_CODE = 5002;
    public static final int QUEUED_MICROS = 5003;
    public static final int NATIVE_ORDER_ID = 5004;
    public static final int SELF_TRADE_PREVENTION = 5005;
    public static final int CANCEL_ON_DISCONNECT_MS = 5006;
    public static final int REPORT_CONTRA_MEMBER = 5007;
    public static final int REFERENCE_PRICE = 5008;
    public static final int TICK_SIZE = 5009;
    public static final int COLLAR_BASIS_POINTS = 5010;
    public static final int LULD_TIER = 5011;
    public static final int CANCEL_ALL_SESSIONS = 5012;

    /** The TradingSessionSubID of an auction's fill. Engines that validate FIX 4.4 would reject LastLiquidityInd 4. */
    public static final String AUCTION_SESSION = "AUCTION";

    private WexTags() {}
}
