package com.wakefield.wex.protocol;

import com.wakefield.wex.protocol.codec.SelfTradePrevention;

/** The bits of an enter's {@code flags}. The order keeps them when it is replaced. */
public final class OrderFlags {
    public static final int NONE = 0;

    /** Cancels this order's remainder instead of trading with a resting order of the same member. */
    public static final int CANCEL_NEWEST = 1;

    /** Cancels each resting order of the same member that this order would trade with. */
    public static final int CANCEL_OLDEST = 2;

    /** Also the mask of the bits that hold a {@link SelfTradePrevention} value. */
    public static final int CANCEL_BOTH = CANCEL_NEWEST | CANCEL_OLDEST;

    /** Rejects the order, or a replace of it, that would trade on arrival. */
    public static final int POST_ONLY = 4;

    public static final int ALL = CANCEL_BOTH | POST_ONLY;

    /** Not a flag of orders: a mass cancel with it also covers the other sessions of its member. */
    public static final int ALL_SESSIONS = 8;

    private OrderFlags() {}

    public static short encode(boolean postOnly, SelfTradePrevention selfTradePrevention) {
        return (short) ((postOnly ? POST_ONLY : NONE) | selfTradePrevention.value());
    }

    public static boolean coversAllSessions(int flags) {
        return (flags & ALL_SESSIONS) != 0;
    }

    public static boolean isPostOnly(int flags) {
        return (flags & POST_ONLY) != 0;
    }

    public static SelfTradePrevention getSelfTradePrevention(int flags) {
        return SelfTradePrevention.get((short) (flags & CANCEL_BOTH));
    }
}
