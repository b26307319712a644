package com.wakefield.wex.admin.inquiry;

import com.wakefield.wex.admin.OperationException;

/** A request names its trading day, because a client retries it through the start of the next one. */
public final class TradingDays {
    private TradingDays() {}

    /** Throws an {@link OperationException} unless a node on {@code nodeDay} may answer for {@code requestDay}. */
    public static void requireSameDay(int nodeDay, int requestDay) {
        if (requestDay != nodeDay) {
            throw new OperationException("this node is on trading day " + nodeDay + ", not " + requestDay);
        }
    }
}
