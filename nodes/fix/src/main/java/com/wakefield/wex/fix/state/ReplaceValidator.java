package com.wakefield.wex.fix.state;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.TimeInForceValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.message.AttributeFields;
import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.fix.message.WexTags;
import com.wakefield.wex.fix.orders.Order;
import com.wakefield.wex.fix.orders.SideIndex;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import com.wakefield.wex.protocol.codec.OrderType;

/** Compares a replace with its order. */
final class ReplaceValidator {
    static final int NO_TAG = 0;

    private ReplaceValidator() {}

    /** Returns a tag that {@code replace} cannot change, but in which it differs from {@code order}. */
    static int findChangedTag(FixRequestInputDecoder replace, Attributes attributes, Order order, FixFormat format) {
        if (replace.request().symbol() != order.read().symbol()) {
            return FIX44Tags.Symbol;
        }
        if (replace.request().orderType() != OrderType.LIMIT) {
            return FIX44Tags.OrdType;
        }
        if (order.hasKnownTerms()
                ? replace.side() != order.read().side()
                : !SideIndex.coversSide(replace.side(), SideIndex.getSide(order))) {
            return FIX44Tags.Side;
        }
        if (replace.timeInForce() != (order.hasKnownTerms() ? order.read().timeInForce() : TimeInForceValues.Day)) {
            return FIX44Tags.TimeInForce;
        }
        Attribute changedAttribute =
                order.findChangedAttribute(attributes, replace.request().quantity(), format);
        if (changedAttribute != null) {
            return AttributeFields.getTag(changedAttribute);
        }
        int changedFlags = order.getDifferingFlags(replace.request().flags(), format) & replace.statedFlags();
        if (changedFlags == OrderFlags.NONE) {
            return NO_TAG;
        }
        return OrderFlags.isPostOnly(changedFlags) ? FIX44Tags.ExecInst : WexTags.SELF_TRADE_PREVENTION;
    }
}
