package com.wakefield.wex.matching.auction;

import static com.wakefield.wex.matching.book.RecordPool.NULL;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.matching.BookEventPublisher;
import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.Matcher;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.Request;
import com.wakefield.wex.matching.StatusControl;
import com.wakefield.wex.matching.TradeExecutor;
import com.wakefield.wex.matching.auction.RunningAuction.Phase;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.prefetch.SweepPrefetcher;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.Imbalance;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.Side;

/** Sequences the auctions that are due, one at a time, and reports them in steps of bounded size. */
public final class AuctionRunner {
    private final MarketState state;
    private final AuctionSchedule schedule;
    private final RunningAuction running;
    private final Matcher matcher;
    private final TradeExecutor trades;
    private final CoveredOrderRemover coveredOrders;
    private final AuctionScreener screener;
    private final StatusControl statuses;
    private final BookEventPublisher bookEvents;
    private final AuctionPricer pricer;
    private final AuctionPricer imbalancePricer;
    private final AuctionSide buys;
    private final AuctionSide sells;
    private final SweepPrefetcher buyPrefetcher;
    private final SweepPrefetcher sellPrefetcher;

    /** A snapshot has no cursor of the pricer or the screener, which then read the same levels or orders again. */
    private boolean isPhaseStarted;

    public AuctionRunner(MarketState state, Matcher matcher, StatusControl statuses, BookEventPublisher bookEvents) {
        this.state = state;
        this.schedule = state.auctions;
        this.running = schedule.running;
        this.matcher = matcher;
        this.trades = matcher.getTradeExecutor();
        coveredOrders = new CoveredOrderRemover(state, matcher);
        screener = new AuctionScreener(state, matcher);
        this.statuses = statuses;
        this.bookEvents = bookEvents;
        pricer = new AuctionPricer(state);
        imbalancePricer = new AuctionPricer(state);
        buys = new AuctionSide(state, Side.BUY);
        sells = new AuctionSide(state, Side.SELL);
        buyPrefetcher = new SweepPrefetcher(state);
        sellPrefetcher = new SweepPrefetcher(state);
    }

    public void runStep() {
        int stepSize = Math.min(AuctionRules.MAX_STEP_SIZE, state.rules.maxSweepOrders());
        int doneCount = 0;
        while (doneCount < stepSize && (running.exists() || !schedule.dueBooks.isEmpty())) {
            if (!running.exists()) {
                OrderBook book = state.books.get(schedule.dueBooks.nextSetBit(0));
                int removedCount = state.rules.hasVersion5Auctions() ? 0 : coveredOrders.removeOrders(book, stepSize);
                if (removedCount == stepSize) {
                    return;
                }
                doneCount += removedCount;
                sequenceAuction(book);
            }
            doneCount += continueAuction(stepSize) + AuctionRules.STEP_SIZE_PER_AUCTION;
            if (running.exists()) {
                return;
            }
        }
    }

    /** Lets a request that waits for the running auction do part of it, so that waiting requests cannot outpace it. */
    public void continueForWaitingRequest(int actionCount) {
        if (state.rules.hasVersion5Auctions()) {
            continueAuction(actionCount);
        }
    }

    /** Does up to {@code maxCount} actions of the running auction, and returns their number. */
    public int continueAuction(int maxCount) {
        if (!running.exists()) {
            return 0;
        }
        OrderBook book = state.books.get(running.listingIndex);
        int count = prepareTrades(book, maxCount);
        if (running.phase != Phase.TRADING && running.phase != Phase.EXTENDED) {
            return count;
        }
        buys.selectQueues(book, running.type);
        sells.selectQueues(book, running.type);
        for (int tradeCount = 0; count < maxCount && running.remainingQuantity > 0; count++, tradeCount++) {
            prefetchOrders(buyPrefetcher, Book.getSide(book.getAddress(), Request.BUY), tradeCount);
            prefetchOrders(sellPrefetcher, Book.getSide(book.getAddress(), Request.SELL), tradeCount);
            executeTrade(book);
        }
        int handle = findWaitingOrder();
        for (; count < maxCount && handle != NULL; count++) {
            matcher.cancelRestingOrder(book.getAddress(), handle, Reason.UNFILLED_REMAINDER);
            handle = findWaitingOrder();
        }
        for (; count < maxCount && !running.deferredCancels.isEmpty(); count++) {
            matcher.applyDeferredCancel(book);
        }
        if (running.remainingQuantity == 0 && handle == NULL && running.deferredCancels.isEmpty()) {
            finishAuction(book);
        }
        return count;
    }

    /** Applies a {@code TimerInput}. Imbalances change no state, so only an engine with a listener computes them. */
    public void advanceTime(long timeNs) {
        long previousSecond = NANOSECONDS.toSeconds(schedule.timeNs);
        schedule.advanceTime(timeNs, state.books, state.rules.hasSuspendableTimers());
        if (!bookEvents.hasListener() || NANOSECONDS.toSeconds(schedule.timeNs) == previousSecond) {
            return;
        }
        for (int index = schedule.timedBooks.nextSetBit(0);
                index >= 0;
                index = schedule.timedBooks.nextSetBit(index + 1)) {
            OrderBook book = state.books.get(index);
            bookEvents.publishImbalance(book, imbalancePricer.computeImbalance(book));
        }
    }

    private void sequenceAuction(OrderBook book) {
        running.start(book, AuctionPricer.getReference(book), pricer.getCollarWidth(book), state.rules);
        running.lastExchangeOrderId = MarketRules.composeExchangeId(state.partition, state.exchangeOrderCount);
        isPhaseStarted = false;
    }

    /** Does up to {@code maxCount} of the actions that precede the trades, and returns their number. */
    private int prepareTrades(OrderBook book, int maxCount) {
        int count = 0;
        if (running.phase == Phase.REMOVING_COVERED_ORDERS) {
            count = coveredOrders.removeOrders(book, maxCount);
            if (count < maxCount) {
                setPhase(Phase.PRICING);
            }
        }
        for (; count < maxCount && (running.phase == Phase.PRICING || running.phase == Phase.SCREENING); count++) {
            if (running.phase == Phase.PRICING) {
                continuePricing(book);
            } else {
                continueScreening(book);
            }
        }
        return count;
    }

    private void continuePricing(OrderBook book) {
        if (!isPhaseStarted) {
            isPhaseStarted = true;
            pricer.startPricing(book, running.type, running.reference, running.collarWidth, false);
        }
        running.readLevelCount += AuctionRules.LEVELS_PER_ACTION;
        if (!pricer.readLevels(running.readLevelCount)) {
            return;
        }
        Imbalance result = pricer.computeResult();
        if (needsExtension(book)) {
            running.setResult(0, 0);
            setPhase(Phase.EXTENDED);
            schedule.extendAuction(book);
            state.updateRestrictions(book);
            return;
        }
        running.setResult(result.getPrice(), result.getPairedQuantity());
        if (screener.isNeeded(book)) {
            setPhase(Phase.SCREENING);
        } else {
            startTrading(book);
        }
    }

    private boolean needsExtension(OrderBook book) {
        return running.type != AuctionType.CLOSING
                && (running.hasRulesVersion5 ? pricer.leavesOrdersCrossed(book) : pricer.leavesBookCrossed());
    }

    private void continueScreening(OrderBook book) {
        if (!isPhaseStarted) {
            isPhaseStarted = true;
            screener.startScreening(book);
        }
        if (!screener.screenOrders(book)) {
            return;
        }
        if (running.needsRepricing) {
            running.screeningCount++;
            running.passedOrderCount = 0;
            running.needsRepricing = false;
            running.readLevelCount = 0;
            setPhase(Phase.PRICING);
        } else {
            startTrading(book);
        }
    }

    private void startTrading(OrderBook book) {
        setPhase(Phase.TRADING);
        schedule.removePendingAuction(book);
        state.updateRestrictions(book);
    }

    private void setPhase(Phase phase) {
        running.phase = phase;
        isPhaseStarted = false;
    }

    private void finishAuction(OrderBook book) {
        long previousSequence = book.getSymbolSequence();
        running.listingIndex = RunningAuction.NO_AUCTION;
        statuses.updateStatus(book);
        if (book.getSymbolSequence() == previousSequence) {
            statuses.recordImbalanceEvent(book);
        }
        if (book.bands != null && running.quantity > 0 && running.hasRulesVersion5) {
            book.bands.addAuction(running.firstTradeNumber, running.price);
        }
    }

    /** An auction sweeps both sides. Only their displayed orders are prefetched. */
    private void prefetchOrders(SweepPrefetcher prefetcher, long side, int tradeCount) {
        if (prefetcher.isBatchDue(tradeCount) && BookSide.getBestKey(side) != BookSide.NO_KEY) {
            prefetcher.prefetchOrders(side, state.levels.getFirstOrder(side), tradeCount, running.remainingQuantity);
        }
    }

    private void executeTrade(OrderBook book) {
        running.remainingQuantity -=
                trades.executeAuctionTrade(book, buys.findFirstOrder(true), sells.findFirstOrder(true), running.price);
        if (running.remainingQuantity == 0) {
            state.crosses.addCross(book, running.type, running.quantity, state.getLastMatchId());
            bookEvents.publishAuction(book, running.type, running.price, running.quantity, state.getLastMatchId());
        }
    }

    private int findWaitingOrder() {
        if (running.phase != Phase.TRADING) {
            return NULL;
        }
        int handle = buys.findFirstOrder(false);
        return handle != NULL ? handle : sells.findFirstOrder(false);
    }
}
