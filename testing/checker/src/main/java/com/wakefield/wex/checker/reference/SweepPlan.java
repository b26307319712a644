package com.wakefield.wex.checker.reference;

import com.wakefield.wex.checker.reference.ReferenceSide.Position;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** The resting orders that an incoming order would reach, and what it would trade with them. */
final class SweepPlan {
    final List<ReferenceOrder> coveredOrders = new ArrayList<>();
    final List<ReferenceOrder> otherOrders = new ArrayList<>();
    int missingQuantity;
    long notional;

    boolean stopsAtSweepLimit;
    private boolean meetsOwnOrder;

    /** Whether only a collar or a band keeps the order from a further resting one. */
    boolean stopsAtProtection;

    private final int sweepLimit;

    SweepPlan(int quantity, int sweepLimit) {
        this.missingQuantity = quantity;
        this.sweepLimit = sweepLimit;
    }

    /** Like {@link #addPosition}, this returns whether the incoming order goes on. */
    boolean addCoveredOrder(ReferenceOrder resting) {
        coveredOrders.add(resting);
        return coveredOrders.size() <= sweepLimit;
    }

    boolean addPosition(Position position, SelfTradePrevention prevention, Queue<Position> renewals) {
        ReferenceOrder resting = position.order();
        if (otherOrders.size() >= sweepLimit) {
            stopsAtSweepLimit = true;
            return false;
        }
        otherOrders.add(resting);
        if (prevention != SelfTradePrevention.NONE) {
            meetsOwnOrder = true;
            return prevention == SelfTradePrevention.CANCEL_OLDEST;
        }
        addTrade(resting, position.quantity());
        int nextQuantity = resting.getSliceQuantity(position.reserveQuantity());
        if (nextQuantity > 0) {
            renewals.add(new Position(resting, nextQuantity, position.reserveQuantity() - nextQuantity));
        }
        return missingQuantity > 0;
    }

    /** Returns why shares are missing, or {@link Reason#NONE}. {@code stopReason} names the nearer protection. */
    Reason getShortfallReason(Reason stopReason) {
        if (missingQuantity == 0) {
            return Reason.NONE;
        }
        if (stopsAtSweepLimit) {
            return Reason.SWEEP_LIMIT;
        }
        if (meetsOwnOrder) {
            return Reason.SELF_TRADE;
        }
        return stopsAtProtection ? stopReason : Reason.UNFILLED_REMAINDER;
    }

    private void addTrade(ReferenceOrder resting, int restingQuantity) {
        int quantity = Math.min(missingQuantity, restingQuantity);
        missingQuantity -= quantity;
        notional += (long) quantity * resting.price;
    }
}
