package com.wakefield.wex.fix.message;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.CxlRejReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdRejReasonValues;
import com.wakefield.wex.protocol.codec.Reason;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** Expresses a reason code in the standard fields, for members that do not read ReasonCode (5002). */
final class ReasonFields {
    private static final Map<Reason, String> NATIVE_TEXTS = new EnumMap<>(Reason.class);

    static {
        for (Reason reason : Reason.values()) {
            NATIVE_TEXTS.put(reason, reason.name().toLowerCase(Locale.ROOT).replace('_', ' '));
        }
    }

    private ReasonFields() {}

    static String getText(short code) {
        FixReason reason = FixReason.findByCode(code);
        return reason != null ? reason.getText() : requireNonNull(NATIVE_TEXTS.get(Reason.get(code)));
    }

    static int getOrdRejReason(short code) {
        FixReason reason = FixReason.findByCode(code);
        if (reason != null) {
            return switch (reason) {
                case DUPLICATE_CL_ORD_ID -> OrdRejReasonValues.DuplicateOrder;
                case UNKNOWN_ORDER -> OrdRejReasonValues.UnknownOrder;
                case CL_ORD_ID_LIMIT -> OrdRejReasonValues.OrderExceedsLimit;
                case UNSUPPORTED_INSTRUCTION -> OrdRejReasonValues.UnsupportedOrderCharacteristic;
                default -> OrdRejReasonValues.Other;
            };
        }
        return switch (Reason.get(code)) {
            case UNKNOWN_SYMBOL -> OrdRejReasonValues.UnknownSymbol;
            case MARKET_CLOSED, HALTED -> OrdRejReasonValues.ExchangeClosed;
            case OPEN_ORDER_LIMIT, QUANTITY_LIMIT, NOTIONAL_LIMIT, RATE_LIMIT -> OrdRejReasonValues.OrderExceedsLimit;
            case INVALID_SIDE, INVALID_ORDER_TYPE, INVALID_TIME_IN_FORCE, TRADING_PHASE, INVALID_ATTRIBUTE ->
                OrdRejReasonValues.UnsupportedOrderCharacteristic;
            case INVALID_QUANTITY -> OrdRejReasonValues.IncorrectQuantity;
            default -> OrdRejReasonValues.Other;
        };
    }

    static int getCxlRejReason(short code) {
        FixReason reason = FixReason.findByCode(code);
        if (reason == null) {
            return CxlRejReasonValues.Other;
        }
        return switch (reason) {
            case NOT_OPEN -> CxlRejReasonValues.TooLateToCancel;
            case UNKNOWN_ORDER -> CxlRejReasonValues.UnknownOrder;
            case DUPLICATE_CL_ORD_ID -> CxlRejReasonValues.DuplicateClOrdID;
            default -> CxlRejReasonValues.Other;
        };
    }
}
