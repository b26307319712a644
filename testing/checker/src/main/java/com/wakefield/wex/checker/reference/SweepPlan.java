package com.wakefield.wex.checker.reference;

import java.util.ArrayList;
import java.util.List;

/** The resting orders that an incoming order would reach, and what it would trade with them. */
final class SweepPlan {
    final List<ReferenceOrder> coveredOrders = new ArrayList<>();
    final List<ReferenceOrder> otherOrders = new ArrayList<>();
    int missingQuantity;
    long notional;

    boolean stopsAtSweepLimit;

    SweepPlan(int quantity) {
        missingQuantity = quantity;
    }

    void addTrade(ReferenceOrder resting) {
        int quantity = Math.min(missingQuantity, resting.openQuantity);
        missingQuantity -= quantity;
        notional += (long) quantity * resting.price;
    }
}
