package com.wakefield.wex.protocol;

import com.wakefield.wex.protocol.codec.BooleanType;

/** Converts between {@code boolean} and its SBE encoding. */
public final class Booleans {
    private Booleans() {}

    public static BooleanType encode(boolean value) {
        return value ? BooleanType.TRUE : BooleanType.FALSE;
    }

    public static boolean decode(BooleanType value) {
        return value == BooleanType.TRUE;
    }
}
