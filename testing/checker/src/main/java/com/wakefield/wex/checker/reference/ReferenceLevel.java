package com.wakefield.wex.checker.reference;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The resting orders of one side at one price, in time priority. */
public final class ReferenceLevel {

    long quantity;

    private final int price;
    private @Nullable ReferenceOrder first;
    private @Nullable ReferenceOrder last;
    private int orderCount;

    ReferenceLevel(int price) {
        this.price = price;
    }

    public int getPrice() {
        return price;
    }

    public long getQuantity() {
        return quantity;
    }

    public int getOrderCount() {
        return orderCount;
    }

    ReferenceOrder getFirstOrder() {
        return Objects.requireNonNull(first);
    }

    void appendOrder(ReferenceOrder order) {
        order.level = this;
        order.previous = last;
        order.next = null;
        if (last == null) {
            first = order;
        } else {
            last.next = order;
        }
        last = order;
        orderCount++;
    }

    void removeOrder(ReferenceOrder order) {
        if (order.previous == null) {
            first = order.next;
        } else {
            order.previous.next = order.next;
        }
        if (order.next == null) {
            last = order.previous;
        } else {
            order.next.previous = order.previous;
        }
        orderCount--;
    }
}
