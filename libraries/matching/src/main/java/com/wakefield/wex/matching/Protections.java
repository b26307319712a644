package com.wakefield.wex.matching;

import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderQueue;
import com.wakefield.wex.matching.book.PriceTrie;
import com.wakefield.wex.matching.sweep.LevelScanner;
import com.wakefield.wex.matching.sweep.SweepMeter;
import com.wakefield.wex.matching.sweep.SweepPreview;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.Objects;

/**
 * Checks valid enters and replaces against the trading status and the optional protections. Each check returns the
 * reason to refuse the request, or {@link Reason#NONE}, and changes no order.
 */
final class Protections {
    private final MarketState state;
    private final LevelScanner levelScanner;
    private final SweepPreview preview;
    private final SweepMeter meter;

    Protections(MarketState state, SweepPreview preview, SweepMeter meter) {
        this.state = state;
        this.preview = preview;
        this.meter = meter;
        levelScanner = new LevelScanner(state);
    }

    /** Checks an enter or replace against the rules of its session. For an enter, {@code order} is {@code NO_ORDER}. */
    Reason checkSession(Session session, Request request, long order) {
        if (session.rules == null && state.rules.requiresSessionRules()) {
            return Reason.SESSION_RULES_MISSING;
        }
        return session.isRestricted ? checkMember(session, request, order) : Reason.NONE;
    }

    /** Checks an enter that waits for an auction. */
    Reason checkCollectedEnter(Session session, Request request) {
        boolean isAllowed = request.timeInForce == Request.DAY
                || request.timeInForce == Request.ON_CLOSE
                || (request.timeInForce == Request.ON_OPEN && getBook(request).status == MarketStatus.PRE_OPEN);
        if (!isAllowed) {
            return Reason.TRADING_PHASE;
        }
        return state.isAtOpenOrderLimit(session) ? Reason.OPEN_ORDER_LIMIT : Reason.NONE;
    }

    /** Checks an enter or replace in a restricted book. {@code mayRest} means as a day limit order. */
    Reason checkSymbol(Request request, short side, boolean mayRest, boolean isShortSale) {
        OrderBook book = getBook(request);
        if (book.isDelisted) {
            return Reason.UNKNOWN_SYMBOL;
        }
        if (book.status == MarketStatus.CLOSED || book.status == MarketStatus.HALTED) {
            return book.status == MarketStatus.CLOSED ? Reason.MARKET_CLOSED : Reason.HALTED;
        }
        if (isThrough(request.price, side, book.getCollarPrice(side))) {
            return Reason.PRICE_COLLAR;
        }
        boolean isThroughBand = book.getUpperBand() != 0 && isThrough(request.price, side, getBand(book, side));
        if (mayRest && isThroughBand) {
            return Reason.PRICE_BAND;
        }
        boolean failsPriceTest = isShortSale
                && book.shortSales.isInEffect()
                && (request.price == 0 || book.isAtOrBelowBestBid(request.price));
        return failsPriceTest ? Reason.SHORT_SALE_PRICE : Reason.NONE;
    }

    /** Returns whether {@link #checkPreview} can refuse an order with {@code flags}. */
    boolean needsPreview(Session session, int flags) {
        return OrderFlags.isPostOnly(flags) || getBookNotionalLimit(session) != 0;
    }

    /** Checks an enter or replace whose sweep has just been simulated. */
    Reason checkPreview(Session session, Request request, int flags) {
        if (OrderFlags.isPostOnly(flags) && preview.liveCount > 0) {
            return Reason.POST_ONLY;
        }
        long notional = preview.filledNotional + (long) (request.quantity - preview.filledQuantity) * request.price;
        return exceedsLimit(notional, getBookNotionalLimit(session)) ? Reason.NOTIONAL_LIMIT : Reason.NONE;
    }

    /** Returns the highest key of {@code oppositeSide} at which an enter may trade in a restricted book. */
    int getLimitKey(Request request, long oppositeSide) {
        OrderBook book = getBook(request);
        int bandKey = book.getUpperBand() == 0
                ? PriceTrie.MAX_KEY
                : BookSide.toKey(oppositeSide, getBand(book, request.side));
        return Math.min(bandKey, getKeyWithoutBands(request, oppositeSide));
    }

    /** Returns which protection has made {@code limitKey} lower than the enter's own limit. */
    Reason getLimitReason(Request request, long oppositeSide, int limitKey) {
        return limitKey < getKeyWithoutBands(request, oppositeSide) ? Reason.PRICE_BAND : Reason.PRICE_COLLAR;
    }

    /** A market order has price 0, and only a collar limits it. */
    private int getKeyWithoutBands(Request request, long oppositeSide) {
        if (request.price != 0) {
            return BookSide.toKey(oppositeSide, request.price);
        }
        OrderBook book = getBook(request);
        return book.collarBasisPoints == 0
                ? PriceTrie.MAX_KEY
                : BookSide.toKey(oppositeSide, book.getCollarPrice(request.side));
    }

    /** Returns whether {@link #checkFillOrKill} would read any level, and the debts apply to that. */
    boolean needsLevelScan(Request request, long oppositeSide) {
        return request.timeInForce == Request.FOK
                && request.action == Request.ENTER
                && state.rules.checksWholeSweep()
                && BookSide.getBestKey(oppositeSide) <= request.getLimitKey(oppositeSide);
    }

    /**
     * Returns whether {@link #checkFillOrKill} could read more than {@code maxLevelCount} levels, once the covered
     * orders of the sweep that has just been simulated are removed.
     */
    boolean exceedsLevelCount(Request request, long oppositeSide, int maxLevelCount) {
        if (!needsLevelScan(request, oppositeSide)) {
            return false;
        }
        levelScanner.findFillKey(
                oppositeSide,
                request.getLimitKey(oppositeSide),
                request.quantity + preview.coveredQuantity,
                Integer.MAX_VALUE,
                maxLevelCount);
        return levelScanner.getScannedLevelCount() > maxLevelCount;
    }

    /** Checks whether an enter would trade its {@link Request#getRequiredQuantity} at keys up to {@code limitKey}. */
    Reason checkRequiredQuantity(Session session, Request request, long oppositeSide, int limitKey) {
        boolean hasHiddenShares =
                request.hiddenSide != oppositeSide && getBook(request).hasHiddenShares(~request.side);
        if (request.timeInForce == Request.FOK && !hasHiddenShares) {
            return checkFillOrKill(session, request, oppositeSide, limitKey);
        }
        int quantity = request.getRequiredQuantity();
        preview.simulateSweep(
                session, request, request.flags, quantity, oppositeSide, limitKey, state.rules.maxSweepOrders());
        if (preview.filledQuantity == quantity) {
            return Reason.NONE;
        }
        if (preview.exceedsMaxCount || preview.hasMetOwnOrder) {
            return preview.exceedsMaxCount ? Reason.SWEEP_LIMIT : Reason.SELF_TRADE;
        }
        return isStoppedAt(request, oppositeSide, limitKey)
                ? getLimitReason(request, oppositeSide, limitKey)
                : Reason.UNFILLED_REMAINDER;
    }

    /** Returns whether the enter's own limit accepts an order beyond {@code limitKey} that its sender may know of. */
    boolean isStoppedAt(Request request, long oppositeSide, int limitKey) {
        int ownKey = request.getLimitKey(oppositeSide);
        return limitKey < ownKey
                && (state.levels.findNextKey(oppositeSide, limitKey) <= ownKey
                        || (!state.rules.concealsHiddenShares()
                                && state.levels.findNextKey(request.hiddenSide, limitKey) <= ownKey));
    }

    /** Reads the totals of the levels, which hold all shares of {@code oppositeSide}, instead of the orders. */
    private Reason checkFillOrKill(Session session, Request request, long oppositeSide, int limitKey) {
        int maxOrderCount = state.rules.maxSweepOrders();
        int lastKey = levelScanner.findFillKey(
                oppositeSide, request.getLimitKey(oppositeSide), request.quantity, maxOrderCount, Integer.MAX_VALUE);
        meter.recordPass(levelScanner.getScannedLevelCount());
        boolean mayExceedSweepLimit = levelScanner.getScannedOrderCount() > maxOrderCount;
        if (lastKey == BookSide.NO_KEY) {
            return mayExceedSweepLimit ? Reason.SWEEP_LIMIT : Reason.UNFILLED_REMAINDER;
        }
        if (lastKey > limitKey) {
            return getLimitReason(request, oppositeSide, limitKey);
        }
        if (!mayExceedSweepLimit && session.resolveSelfTradeFlags(request.flags) == OrderFlags.NONE) {
            return Reason.NONE;
        }
        preview.simulateSweep(session, request, request.flags, request.quantity, oppositeSide, limitKey, maxOrderCount);
        if (preview.filledQuantity == request.quantity) {
            return Reason.NONE;
        }
        return preview.exceedsMaxCount ? Reason.SWEEP_LIMIT : Reason.SELF_TRADE;
    }

    private long getBookNotionalLimit(Session session) {
        return session.isRestricted && state.rules.hasBookNotional()
                ? Objects.requireNonNull(session.rules).maxOrderNotional()
                : 0;
    }

    private Reason checkMember(Session session, Request request, long order) {
        if (state.blockedMemberIds.contains(session.memberId)) {
            return Reason.KILL_SWITCH;
        }
        SessionRules rules = Objects.requireNonNull(session.rules);
        if (exceedsLimit(request.quantity, rules.maxOrderQuantity())) {
            return Reason.QUANTITY_LIMIT;
        }
        long price = request.price == 0 || (state.rules.valuesWaitingSells() && isWaitingSell(request, order))
                ? Math.max(request.price, getBook(request).getLastOrReferencePrice())
                : request.price;
        return exceedsLimit(price * request.quantity, rules.maxOrderNotional()) ? Reason.NOTIONAL_LIMIT : Reason.NONE;
    }

    private boolean isWaitingSell(Request request, long order) {
        boolean isEnter = order == ReportWriter.NO_ORDER;
        OrderQueue queue = isEnter ? OrderQueue.select(request.timeInForce, false) : Order.getQueue(order);
        return (isEnter ? request.side : Order.getSide(order)) == Request.SELL
                && (!queue.getLimitQueue().isDayLimit() || state.auctions.collectingBooks.get(request.listingIndex));
    }

    private static boolean isThrough(int price, short side, int limitPrice) {
        return price != 0 && (side == Request.BUY ? price > limitPrice : price < limitPrice);
    }

    private static int getBand(OrderBook book, short side) {
        return side == Request.BUY ? book.getUpperBand() : book.getLowerBand();
    }

    private OrderBook getBook(Request request) {
        return state.books.get(request.listingIndex);
    }

    private static boolean exceedsLimit(long value, long limit) {
        return limit != 0 && value > limit;
    }
}
