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
    boolean meetsOwnOrder;

    /** Whether only a collar or a band keeps the order from a further resting one. */
    boolean stopsAtProtection;

    SweepPlan(int quantity) {
        missingQuantity = quantity;
    }

    void addTrade(ReferenceOrder resting, int restingQuantity) {
        int quantity = Math.min(missingQuantity, restingQuantity);
        missingQuantity -= quantity;
        notional += (long) quantity * resting.price;
    }
}
