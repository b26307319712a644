package com.wakefield.wex.fix.message;

import org.jspecify.annotations.Nullable;

/** The values of ReasonCode (5002) that the FIX gateway adds to those of the native {@link Reason}. */
public enum FixReason {
    BUSY(100, "busy: the request had no effect; send it again with a new ClOrdID"),
    DUPLICATE_CL_ORD_ID(101, "duplicate ClOrdID: this copy had no effect"),
    UNKNOWN_ORDER(102, "unknown order: no open or recently closed order has this ClOrdID"),
    NOT_OPEN(103, "the order is not open"),
    CL_ORD_ID_LIMIT(104, "the session has reached its daily limit of ClOrdIDs; only cancels are accepted"),
    UNCHANGEABLE_FIELD(105, "a replace can change only OrderQty and Price"),
    UNSUPPORTED_INSTRUCTION(106, "unsupported field or value"),
    UNVERIFIABLE_RESEND(
            107,
            "unverifiable ClOrdID: the earlier ones of this session are lost or unreachable; this copy had no effect, but an earlier one may have");

    private static final FixReason[] REASONS = values();

    private final short code;
    private final String text;

    FixReason(int code, String text) {
        this.code = (short) code;
        this.text = text;
    }

    /** Returns the reason with {@code code}, or null if the code is a native one. */
    public static @Nullable FixReason findByCode(int code) {
        for (FixReason reason : REASONS) {
            if (reason.code == code) {
                return reason;
            }
        }
        return null;
    }

    public short getCode() {
        return code;
    }

    public String getText() {
        return text;
    }
}
