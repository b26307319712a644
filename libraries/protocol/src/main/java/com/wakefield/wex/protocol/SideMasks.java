package com.wakefield.wex.protocol;

import com.wakefield.wex.protocol.attribute.ShortSale;

/**
 * Sets of the four sides that FIX distinguishes. A FIX shard's mass cancel has one in the upper bits of its
 * {@code flags}, and then covers only those orders.
 */
public final class SideMasks {
    public static final int SIDE_COUNT = 4;

    public static final int BUY = 1;
    public static final int LONG_SELL = 2;
    public static final int SHORT_SELL = 4;
    public static final int EXEMPT_SELL = 8;
    public static final int ALL = BUY | LONG_SELL | SHORT_SELL | EXEMPT_SELL;

    private static final int FLAGS_SHIFT = 4;

    private SideMasks() {}

    /** Returns the index of an order's bit. */
    public static int getSideIndex(boolean isBuy, ShortSale shortSale) {
        return Integer.numberOfTrailingZeros(
                switch (shortSale) {
                    case NONE -> isBuy ? BUY : LONG_SELL;
                    case SHORT -> SHORT_SELL;
                    case EXEMPT -> EXEMPT_SELL;
                });
    }

    public static boolean containsSide(int sideMask, int sideIndex) {
        return (sideMask & (1 << sideIndex)) != 0;
    }

    public static int encodeFlags(int sideMask) {
        return sideMask << FLAGS_SHIFT;
    }

    /** Returns the sides that a mass cancel with {@code flags} covers. */
    public static int decodeFlags(int flags) {
        int sideMask = flags >>> FLAGS_SHIFT;
        return sideMask == 0 ? ALL : sideMask;
    }
}
