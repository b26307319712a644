package com.wakefield.wex.matching.auction;

import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.control.PartitionRules;
import java.util.BitSet;
import java.util.List;

/** Tracks which symbols of a partition await an auction, and which of those are due. Bits are by listing index. */
public final class AuctionSchedule {
    public final RunningAuction running = new RunningAuction();

    /** The symbols that accept orders without matching them. */
    public final BitSet collectingBooks = new BitSet();

    /** At least the sessions that have covered orders in the book that {@link CoveredOrderRemover} has visited last. */
    public final BitSet coveredOrderSessions = new BitSet();

    public AuctionRules rules = AuctionRules.INITIAL;
    public boolean isPreOpen;

    /** Whether the market is closed, but has yet to run closing auctions and then expire its orders. */
    public boolean isClosing;

    /** The journaled monotonic time. */
    public long timeNs;

    final BitSet dueBooks = new BitSet();

    /** The symbols that a {@code TimerInput} visits: at least those with a pending auction or on-close orders. */
    final BitSet timedBooks = new BitSet();

    public boolean needsStep() {
        return running.exists() || isClosing || !dueBooks.isEmpty();
    }

    /** Returns whether the close has no auction left, but has yet to expire the orders. */
    public boolean isExpiryDue() {
        return isClosing && !running.exists() && dueBooks.isEmpty();
    }

    public boolean needsTimer() {
        return !timedBooks.isEmpty();
    }

    /** Call this after adding an on-close order. */
    public void addOnCloseOrder(int listingIndex) {
        timedBooks.set(listingIndex);
    }

    /** Returns the status of {@code book}, given the one that halts and the close alone would give it. */
    public MarketStatus updateBook(OrderBook book, MarketStatus baseStatus, boolean isSuspended) {
        PendingAuction pending = book.pendingAuction;
        if (isPreOpen && baseStatus == MarketStatus.OPEN && pending.type == AuctionType.NONE) {
            pending.reset(AuctionType.OPENING);
        } else if (isClosing && isSuspended) {
            pending.reset(AuctionType.NONE);
        }
        int index = book.getListingIndex();
        boolean isCollecting = baseStatus == MarketStatus.OPEN && pending.type != AuctionType.NONE;
        collectingBooks.set(index, isCollecting);
        timedBooks.set(index, baseStatus != MarketStatus.CLOSED && book.hasOnCloseOrders());
        updateTiming(book);
        if (!isCollecting) {
            return baseStatus;
        }
        return pending.type == AuctionType.OPENING ? MarketStatus.PRE_OPEN : MarketStatus.REOPENING;
    }

    /** Ends the symbol's own halt, or starts its pause. This replaces any earlier time of its auction. */
    public void scheduleReopening(OrderBook book, HaltReason reason, int delayMs) {
        PendingAuction pending = prepareReopening(book, reason);
        pending.timer.reset();
        pending.marketTimer.reset();
        pending.timer.delayMs = delayMs;
    }

    /** The end of the market's halt does not advance an auction that was set for one symbol. */
    public void scheduleMarketReopening(OrderBook book, HaltReason reason, int delayMs, PartitionRules partitionRules) {
        PendingAuction pending = prepareReopening(book, reason);
        if (partitionRules.hasSuspendableTimers()) {
            pending.marketTimer.delayMs = delayMs;
        } else {
            pending.timer.delayMs = Math.max(pending.timer.delayMs, delayMs);
        }
    }

    private static PendingAuction prepareReopening(OrderBook book, HaltReason reason) {
        PendingAuction pending = book.pendingAuction;
        if (pending.type == AuctionType.NONE) {
            pending.reset(AuctionType.REOPENING);
        }
        pending.reason = reason;
        pending.extensionCount = 0;
        return pending;
    }

    /** Replaces the pending auction of {@code book} with its closing auction, if it needs one. */
    public void scheduleClose(OrderBook book, boolean acceptsOrders) {
        PendingAuction pending = book.pendingAuction;
        boolean hasInterest = pending.type != AuctionType.NONE || book.hasOnCloseOrders();
        pending.reset(acceptsOrders && hasInterest && !isPreOpen ? AuctionType.CLOSING : AuctionType.NONE);
    }

    /** Has no effect if the close has replaced the running auction's {@link PendingAuction}. */
    void extendAuction(OrderBook book) {
        PendingAuction pending = book.pendingAuction;
        if (pending.type == running.type) {
            pending.extensionCount++;
            pending.timer.delayMs = rules.extensionMs();
        }
    }

    /** Ends the wait for the running auction, unless the close or another halt has scheduled a further one since. */
    void removePendingAuction(OrderBook book) {
        PendingAuction pending = book.pendingAuction;
        if (pending.type == running.type && pending.hasElapsed(timeNs)) {
            pending.reset(AuctionType.NONE);
        }
    }

    void advanceTime(long newTimeNs, List<OrderBook> books, boolean suspendsTimers) {
        long previousTimeNs = timeNs;
        timeNs = Math.max(timeNs, newTimeNs);
        for (int index = timedBooks.nextSetBit(0); index >= 0; index = timedBooks.nextSetBit(index + 1)) {
            OrderBook book = books.get(index);
            PendingAuction pending = book.pendingAuction;
            if (suspendsTimers && !collectingBooks.get(index)) {
                pending.timer.skipInterval(previousTimeNs, timeNs);
                pending.marketTimer.skipInterval(previousTimeNs, timeNs);
            }
            pending.timer.startDelay(timeNs);
            pending.marketTimer.startDelay(timeNs);
            timedBooks.set(index, book.hasOnCloseOrders());
            updateTiming(book);
        }
    }

    private void updateTiming(OrderBook book) {
        PendingAuction pending = book.pendingAuction;
        int index = book.getListingIndex();
        boolean hasElapsed = !isPreOpen && pending.hasElapsed(timeNs);
        dueBooks.set(index, pending.type == AuctionType.CLOSING || (hasElapsed && collectingBooks.get(index)));
        if (pending.type == AuctionType.OPENING || pending.type == AuctionType.REOPENING) {
            timedBooks.set(index);
        }
    }
}
