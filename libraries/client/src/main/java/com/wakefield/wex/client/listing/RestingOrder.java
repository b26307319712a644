package com.wakefield.wex.client.listing;

import com.wakefield.wex.protocol.codec.Side;

/**
 * An open order, as the exchange has it.
 *
 * @param firstOrderId the ID by which a cancel or replace names it
 * @param price 0 for a market order that waits for an auction
 */
public record RestingOrder(
        long firstOrderId, long orderId, long exchangeOrderId, long symbol, Side side, int price, int leavesQuantity) {}
