package com.wakefield.wex.checker.reference;

import java.util.LinkedHashSet;
import java.util.Set;

/** The resting orders of one side at one price, in time priority. */
public final class ReferenceLevel {
    final Set<ReferenceOrder> orders = new LinkedHashSet<>();
    long quantity;

    private final int price;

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
        return orders.size();
    }
}
