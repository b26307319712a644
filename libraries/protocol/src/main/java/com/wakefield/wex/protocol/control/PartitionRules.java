package com.wakefield.wex.protocol.control;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.codec.PartitionRulesInputDecoder;
import com.wakefield.wex.protocol.codec.StartDayInputDecoder;

/**
 * The version of the matching rules and the limits that are in force at one position of a partition's journal.
 *
 * @param version see {@link MarketRules#VERSION}
 * @param maxOpenOrders the limit of all sessions together
 * @param maxSweepOrders the most resting orders that one incoming order may reach
 */
public record PartitionRules(int version, int maxOpenOrdersPerSession, int maxOpenOrders, int maxSweepOrders) {
    public static final int UNLIMITED = Integer.MAX_VALUE;

    /** Until the {@code StartDayInput}, no order can rest. */
    public static final PartitionRules BEFORE_START_OF_DAY =
            new PartitionRules(MarketRules.MIN_VERSION, 0, UNLIMITED, UNLIMITED);

    public PartitionRules {
        if (version < MarketRules.MIN_VERSION || version > MarketRules.VERSION) {
            throw new IllegalStateException("journal has rulesVersion " + version + ", expected "
                    + MarketRules.MIN_VERSION + " to " + MarketRules.VERSION);
        }
    }

    public static PartitionRules decode(StartDayInputDecoder input) {
        return new PartitionRules(input.rulesVersion(), input.maxOpenOrdersPerSession(), UNLIMITED, UNLIMITED);
    }

    public static PartitionRules decode(PartitionRulesInputDecoder input) {
        return new PartitionRules(
                input.rulesVersion(), input.maxOpenOrdersPerSession(), input.maxOpenOrders(), input.maxSweepOrders());
    }

    /** In version 1, an order trades until a step of its mass cancel removes it, and the oldest gets every step. */
    public boolean hasImmediateMassCancels() {
        return version >= 2;
    }

    /** In version 1, the notional limit ignores the prices of the resting orders. */
    public boolean hasBookNotional() {
        return version >= 2;
    }

    /** Before version 3, a session without rules trades as a member of its own, without limits. */
    public boolean requiresSessionRules() {
        return version >= 3;
    }

    /** Before version 3, a recovery moves only the numbers of listed symbols and of sessions that have rules. */
    public boolean recoversLaterNumbers() {
        return version >= 3;
    }

    /**
     * Before version 3, a fill-or-kill order can read levels whatever the debts, the partition's debt has no bound, and
     * a replace is checked against the book with its total quantity.
     */
    public boolean checksWholeSweep() {
        return version >= 3;
    }

    /** Before version 4, a recovery moves exchange order IDs and match IDs to the range of its number. */
    public boolean hasClockIdRanges() {
        return version >= 4;
    }

    /** Returns whether a mass cancel can cover all sessions of its member. */
    public boolean hasMemberCancels() {
        return version >= 4;
    }

    /** Before version 5, each copy of a member-wide mass cancel cancels the other sessions' orders. */
    public boolean runsMemberCancelsOnce() {
        return version >= 5;
    }

    /** Before version 5, a mass cancel covers all sides whatever its flags. */
    public boolean hasSideMasks() {
        return version >= 5;
    }

    /** Before version 3, each mass cancel runs a step at once, and can count orders that an earlier one covers. */
    public boolean hasOrderedMassCancels() {
        return version >= 3;
    }

    /** Before version 4, a cancel or replace that names an order by its latest ID gets {@code NOT_OPEN}. */
    public boolean findsLatestOrderIds() {
        return version >= 4;
    }

    /** Before version 3, a partition keeps at most {@link MarketRules#LOGIN_HISTORY_SIZE} marks of a session. */
    public boolean hasFullLoginHistory() {
        return version >= 3;
    }

    /** Before version 4, on open and on close are undefined times in force. */
    public boolean hasAuctionOrders() {
        return version >= 4;
    }

    /**
     * Before version 5, a cancel that waits for an auction does not advance it, and the symbol accepts orders while its
     * covered ones are removed. Only day limit orders extend an auction, it checks no order again, and it does not
     * count for the bands' mean.
     */
    public boolean hasVersion5Auctions() {
        return version >= 5;
    }

    /** Before version 5, a sell that waits for an auction is valued at its limit price alone. */
    public boolean valuesWaitingSells() {
        return version >= 5;
    }

    /** Before version 5, hidden shares count for a closing imbalance, and for the reason of a canceled remainder. */
    public boolean concealsHiddenShares() {
        return version >= 5;
    }

    /**
     * Before version 5, an extension, a reference price or a new auction collar changes an imbalance without an event.
     */
    public boolean hasImbalanceEvents() {
        return version >= 5;
    }

    /**
     * Before version 5, a resumption without a delay keeps an auction's time, the market's only postpones an auction,
     * and an auction's time runs during a halt.
     */
    public boolean hasSuspendableTimers() {
        return version >= 5;
    }

    /**
     * Before version 5, a new reference price keeps a break from lifting Rule 201, and a break can make an odd lot's
     * price the band reference.
     */
    public boolean revertsBrokenTrades() {
        return version >= 5;
    }

    /** Before version 5, a book keeps no reference price of the close, which a snapshot of that time lacks. */
    public boolean recordsClosingPrices() {
        return version >= 5;
    }

    /** Before version 5, the free depth of a sweep also covers the slices that it renews. */
    public boolean chargesRenewedSlices() {
        return version >= 5;
    }

    /** Before version 5, the limit of the partition's sweep debt is the same for every member. */
    public boolean hasMemberSweepDebts() {
        return version >= 5;
    }
}
