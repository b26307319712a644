package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import org.jspecify.annotations.Nullable;

/** An order of the reference book. */
final class ReferenceOrder {
    final int session;
    final long firstOrderId;
    final Side side;
    final int flags;
    Attributes attributes = Attributes.NONE;
    long orderId;
    long exchangeOrderId;
    int price;
    int openQuantity;
    int filledQuantity;
    TimeInForce timeInForce = TimeInForce.DAY;

    /** The shares at its position in the level, which are fewer than the open ones only in a reserve order. */
    int queuedQuantity;

    /** The exchange order ID of that position. */
    long queuedId;

    // Set while the order rests.
    @Nullable
    ReferenceLevel level;

    @Nullable
    ReferenceOrder previous;

    @Nullable
    ReferenceOrder next;

    ReferenceOrder(int session, long firstOrderId, Side side, int price, int quantity, int flags) {
        this.session = session;
        this.firstOrderId = firstOrderId;
        this.side = side;
        this.flags = flags;
        this.orderId = firstOrderId;
        this.price = price;
        this.openQuantity = quantity;
    }

    /** Returns whether the order is in a level while it rests. */
    boolean isDayLimit() {
        return timeInForce == TimeInForce.DAY && price != 0;
    }

    boolean isHidden() {
        return isDayLimit() && attributes.getDisplayQuantity() == 0;
    }

    boolean isReserve() {
        return isDayLimit() && attributes.getDisplayQuantity() > 0;
    }

    ReferenceOrder copyWithoutHiddenShares() {
        int quantity = isReserve() ? queuedQuantity : openQuantity;
        ReferenceOrder copy = new ReferenceOrder(session, firstOrderId, side, price, isHidden() ? 0 : quantity, flags);
        copy.timeInForce = timeInForce;
        return copy;
    }

    /** Returns the shares that a new position in its level would have, if {@code quantity} were open. */
    int getSliceQuantity(int quantity) {
        return isReserve() ? Math.min(quantity, attributes.getDisplayQuantity()) : quantity;
    }

    /** Returns whether this order may trade at {@code tradePrice}. A market order has price 0. */
    boolean acceptsPrice(int tradePrice) {
        return price == 0 || (side == Side.BUY ? tradePrice <= price : tradePrice >= price);
    }
}
