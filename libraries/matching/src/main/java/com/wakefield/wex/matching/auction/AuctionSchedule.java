package com.wakefield.wex.matching.auction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.HaltReason;
import java.util.BitSet;
import java.util.List;

/** Tracks which symbols of a partition await an auction, and which of those are due. Bits are by listing index. */
public final class AuctionSchedule {
    public final RunningAuction running = new RunningAuction();

    /** The symbols that accept orders without matching them. */
    public final BitSet collectingBooks = new BitSet();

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

    /** The end of the market's halt does not advance an auction that an operator has set for one symbol. */
    public void scheduleReopening(OrderBook book, HaltReason reason, int delayMs, boolean endsOwnHalt) {
        PendingAuction pending = book.pendingAuction;
        if (pending.type == AuctionType.NONE) {
            pending.reset(AuctionType.REOPENING);
        } else if (endsOwnHalt) {
            pending.reset(pending.type);
        }
        pending.reason = reason;
        pending.extensionCount = 0;
        pending.delayMs = Math.max(pending.delayMs, delayMs);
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
            pending.delayMs = rules.extensionMs();
        }
    }

    /** Ends the wait for the running auction, unless the close or another halt has scheduled a further one since. */
    void removePendingAuction(OrderBook book) {
        PendingAuction pending = book.pendingAuction;
        if (pending.type == running.type && pending.delayMs == 0 && timeNs >= pending.dueNs) {
            pending.reset(AuctionType.NONE);
        }
    }

    void advanceTime(long newTimeNs, List<OrderBook> books) {
        timeNs = Math.max(timeNs, newTimeNs);
        for (int index = timedBooks.nextSetBit(0); index >= 0; index = timedBooks.nextSetBit(index + 1)) {
            OrderBook book = books.get(index);
            PendingAuction pending = book.pendingAuction;
            if (pending.delayMs > 0) {
                pending.dueNs = Math.max(pending.dueNs, timeNs + MILLISECONDS.toNanos(pending.delayMs));
                pending.delayMs = 0;
            }
            timedBooks.set(index, book.hasOnCloseOrders());
            updateTiming(book);
        }
    }

    private void updateTiming(OrderBook book) {
        PendingAuction pending = book.pendingAuction;
        int index = book.getListingIndex();
        boolean hasElapsed = !isPreOpen && pending.delayMs == 0 && timeNs >= pending.dueNs;
        dueBooks.set(index, pending.type == AuctionType.CLOSING || (hasElapsed && collectingBooks.get(index)));
        if (pending.type == AuctionType.OPENING || pending.type == AuctionType.REOPENING) {
            timedBooks.set(index);
        }
    }
}
