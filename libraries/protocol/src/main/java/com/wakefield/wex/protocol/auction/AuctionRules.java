package com.wakefield.wex.protocol.auction;

import com.wakefield.wex.protocol.codec.AuctionRulesInputDecoder;

/**
 * The settings of docs/auctions.md that are in force at one position of a journal, and its constants.
 *
 * @param collarBasisPoints the width of the auction collar on each side of the reference
 * @param extensionMs how long an extended auction collects further orders
 */
public record AuctionRules(int collarBasisPoints, int extensionMs) {
    /** In force until an {@code AuctionRulesInput}, so changing these changes what a journal means. */
    public static final AuctionRules INITIAL = new AuctionRules(1_000, 10_000);

    /** $0.50. */
    public static final int MIN_COLLAR_WIDTH = 5_000;

    /** The most actions of one auction in one input, unless the sweep limit is lower. */
    public static final int MAX_STEP_SIZE = 512;

    /** Reading this many price levels takes about as long as a trade, and counts like one. */
    public static final int LEVELS_PER_ACTION = 4;

    /** Checking this many orders against an auction's price counts like one trade. */
    public static final int ORDERS_PER_ACTION = 8;

    /** How often an auction checks its orders against its price. A further check is against its whole collar. */
    public static final int MAX_EXACT_SCREENINGS = 2;

    /** The actions of the running auction that each cancel does which has to wait for it. */
    public static final int ACTIONS_PER_DEFERRED_CANCEL = 16;

    /** What each auction adds to the size of a step, so that a step has a bounded number of empty ones. */
    public static final int STEP_SIZE_PER_AUCTION = 8;

    public static AuctionRules decode(AuctionRulesInputDecoder input) {
        return new AuctionRules(input.collarBasisPoints(), input.extensionMs());
    }
}
