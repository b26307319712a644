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
    boolean isDisplayed() {
        return timeInForce == TimeInForce.DAY && price != 0;
    }

    /** Returns whether this order may trade at {@code tradePrice}. A market order has price 0. */
    boolean acceptsPrice(int tradePrice) {
        return price == 0 || (side == Side.BUY ? tradePrice <= price : tradePrice >= price);
    }
}
