package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.codec.Side;

/** Receives the resting orders of {@link MatchingEngine#scanOrders}, in no particular order. */
@FunctionalInterface
public interface OrderScanVisitor {
    void onOrder(int listingIndex, long exchangeOrderId, Side side, int price, int openQuantity);
}
