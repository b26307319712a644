package com.wakefield.wex.matching.auction;

import static com.wakefield.wex.matching.book.RecordPool.NULL;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.MassCancel;
import com.wakefield.wex.matching.Matcher;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.Request;
import com.wakefield.wex.matching.Session;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.OrderQueue;
import com.wakefield.wex.protocol.SideMasks;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Removes the orders of an auction's symbol that mass cancels cover. To find their sessions, it reads the symbol's
 * orders or the sessions with unfinished mass cancels, whichever are fewer, and that once per auction.
 */
final class CoveredOrderRemover {
    private final MarketState state;
    private final Matcher matcher;
    private final BitSet candidateSessions;

    /** The book to which {@link #candidateSessions} applies. */
    private @Nullable OrderBook candidateBook;

    private int remainingReadCount;

    CoveredOrderRemover(MarketState state, Matcher matcher) {
        this.state = state;
        this.matcher = matcher;
        candidateSessions = state.auctions.coveredOrderSessions;
    }

    /** Removes up to {@code maxCount} covered orders, by session and first ID, and returns their number. */
    int removeOrders(OrderBook book, int maxCount) {
        if (!state.hasCoveredOrders()) {
            return 0;
        }
        if (book != candidateBook) {
            candidateBook = book;
            selectCandidates(book);
        }
        int count = 0;
        for (int id = candidateSessions.nextSetBit(0);
                id >= 0 && count < maxCount;
                id = candidateSessions.nextSetBit(id)) {
            if (removeOldestIfCovered(state.getSession(id), book.getListingIndex())) {
                count++;
            } else {
                candidateSessions.clear(id);
            }
        }
        return count;
    }

    private void selectCandidates(OrderBook book) {
        candidateSessions.clear();
        remainingReadCount = state.cancelingSessions.size();
        for (OrderQueue queue : book.getQueues()) {
            selectOwners(Book.getSide(book.getQueueAddress(queue), Request.BUY));
            selectOwners(Book.getSide(book.getQueueAddress(queue), Request.SELL));
        }
        if (remainingReadCount == 0) {
            state.cancelingSessions.forEach(session -> candidateSessions.set(session.id));
        }
    }

    private void selectOwners(long side) {
        int key = BookSide.getBestKey(side);
        for (; key != BookSide.NO_KEY && remainingReadCount > 0; key = state.levels.findNextKey(side, key)) {
            int handle = OrderList.getFirst(state.levels.getLevel(side, key));
            for (; handle != NULL && remainingReadCount > 0; remainingReadCount--) {
                long order = state.orders.getAddress(handle);
                candidateSessions.set(Order.getSession(order));
                handle = OrderList.getNext(order, Order.LEVEL_LINKS_OFFSET);
            }
        }
    }

    /** A mass cancel covers a side's orders up to an ID, so the covered ones start the session's lists. */
    private boolean removeOldestIfCovered(Session session, int listingIndex) {
        int sideMask = SideMasks.ALL;
        for (int count = 0; count < session.getSideCount(); count++) {
            int handle = session.findOldestOrder(state.orders, listingIndex, sideMask);
            if (handle == NULL) {
                return false;
            }
            long order = state.orders.getAddress(handle);
            MassCancel massCancel = state.findCoveringMassCancel(order);
            if (massCancel != null) {
                matcher.cancelCoveredOrder(handle, massCancel);
                return true;
            }
            sideMask &= ~(1 << OrderExtensions.getSideIndex(order));
        }
        return false;
    }
}
