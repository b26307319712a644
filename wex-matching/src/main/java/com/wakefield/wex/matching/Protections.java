package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.SessionRules;
import com.wakefield.wex.protocol.codec.Reason;
import java.util.Objects;

/**
 * Checks valid enters and replaces against the trading status and the optional protections. Each check returns the
 * reason to refuse the request, or {@link Reason#NONE}, and changes nothing.
 */
final class Protections {
    private static final int BASIS_POINTS_PER_UNIT = 10_000;

    private final MarketState state;
    private final LevelScanner levelScanner;
    private final SweepPrefetcher sweepPrefetcher;

    Protections(MarketState state, SweepPrefetcher sweepPrefetcher) {
        this.state = state;
        this.sweepPrefetcher = sweepPrefetcher;
        levelScanner = new LevelScanner(state);
    }

    /** Checks an enter, or a replace of an order that has {@code side} and {@code flags}. */
    Reason checkOrder(Session session, Request request, short side, int flags) {
        Reason reason = session.isRestricted ? checkMember(session, request) : Reason.NONE;
        if (reason == Reason.NONE && state.restrictedBooks.get(request.listingIndex)) {
            reason = checkSymbol(request, side);
        }
        if (reason == Reason.NONE && OrderFlags.isPostOnly(flags)) {
            long oppositeSide = Book.getOppositeSide(state.bookTable.getAddress(request.listingIndex), side);
            return BookSide.isCrossedBy(oppositeSide, request.price) ? Reason.POST_ONLY : Reason.NONE;
        }
        return reason;
    }

    /** Returns the highest key of {@code oppositeSide} at which an enter may trade. A collar limits a market order. */
    int getLimitKey(Request request, long oppositeSide) {
        if (request.orderType == Request.MARKET && getBook(request).collarBasisPoints != 0) {
            return BookSide.toKey(oppositeSide, getCollarPrice(getBook(request), request.side));
        }
        return request.getLimitKey(oppositeSide);
    }

    /** Checks whether a fill-or-kill order would fill completely at keys up to {@code limitKey}. */
    Reason checkFillOrKill(Session session, Request request, long oppositeSide, int limitKey) {
        int lastKey = levelScanner.findFillKey(oppositeSide, request.getLimitKey(oppositeSide), request.quantity);
        if (lastKey > limitKey) {
            return lastKey == BookSide.NO_KEY ? Reason.UNFILLED_REMAINDER : Reason.PRICE_COLLAR;
        }
        int selfTradeFlags = session.resolveSelfTradeFlags(request.flags);
        if (selfTradeFlags == OrderFlags.NONE) {
            return Reason.NONE;
        }
        int missingQuantity = request.quantity;
        int handle = state.levels.getFirstOrder(oppositeSide);
        for (int visitedCount = 0; handle != RecordPool.NULL && missingQuantity > 0; visitedCount++) {
            sweepPrefetcher.prefetchOrders(oppositeSide, handle, visitedCount, missingQuantity);
            long order = state.orders.getAddress(handle);
            if (state.getMemberId(order) != session.memberId) {
                missingQuantity -= Order.getOpenQuantity(order);
            } else if ((selfTradeFlags & OrderFlags.CANCEL_NEWEST) != 0) {
                break;
            }
            handle = state.levels.findNextOrder(oppositeSide, order, limitKey);
        }
        return missingQuantity > 0 ? Reason.SELF_TRADE : Reason.NONE;
    }

    private Reason checkMember(Session session, Request request) {
        if (state.blockedMemberIds.contains(session.memberId)) {
            return Reason.KILL_SWITCH;
        }
        SessionRules rules = Objects.requireNonNull(session.rules);
        if (exceedsLimit(request.quantity, rules.maxOrderQuantity())) {
            return Reason.QUANTITY_LIMIT;
        }
        long price = request.price == 0 ? getBook(request).getLastOrReferencePrice() : request.price;
        return exceedsLimit(price * request.quantity, rules.maxOrderNotional()) ? Reason.NOTIONAL_LIMIT : Reason.NONE;
    }

    private Reason checkSymbol(Request request, short side) {
        OrderBook book = getBook(request);
        if (book.status != MarketStatus.OPEN) {
            return book.status == MarketStatus.CLOSED ? Reason.MARKET_CLOSED : Reason.HALTED;
        }
        int collarPrice = getCollarPrice(book, side);
        boolean isThroughCollar = side == Request.BUY ? request.price > collarPrice : request.price < collarPrice;
        return isThroughCollar && request.price != 0 ? Reason.PRICE_COLLAR : Reason.NONE;
    }

    private OrderBook getBook(Request request) {
        return state.books.get(request.listingIndex);
    }

    /** Returns the highest price that the collar allows a buy, or the lowest that it allows a sell. */
    private static int getCollarPrice(OrderBook book, short side) {
        long center = book.getLastOrReferencePrice();
        long width = center * book.collarBasisPoints / BASIS_POINTS_PER_UNIT;
        if (side == Request.BUY) {
            return (int) Math.min(Prices.MAX_PRICE, center + width);
        }
        // Rounds up to the tick, because BookSide.toKey rounds down.
        int price = (int) Math.max(0, center - width);
        return price < Prices.UNITS_PER_DOLLAR ? price : price + Math.floorMod(-price, Prices.UNITS_PER_CENT);
    }

    private static boolean exceedsLimit(long value, long limit) {
        return limit != 0 && value > limit;
    }
}
