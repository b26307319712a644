package com.wakefield.wex.matching.auction;

import static com.wakefield.wex.matching.book.RecordPool.NULL;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.matching.BookEventPublisher;
import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.MassCanceler;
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
    private final MassCanceler massCanceler;
    private final StatusControl statuses;
    private final BookEventPublisher bookEvents;
    private final AuctionPricer pricer;
    private final AuctionPricer imbalancePricer;
    private final AuctionSide buys;
    private final AuctionSide sells;
    private final SweepPrefetcher buyPrefetcher;
    private final SweepPrefetcher sellPrefetcher;

    /** A snapshot has no state of the pricer, which then reads the same levels again. */
    private boolean isPricerStarted;

    public AuctionRunner(
            MarketState state,
            Matcher matcher,
            MassCanceler massCanceler,
            StatusControl statuses,
            BookEventPublisher bookEvents) {
        this.state = state;
        this.schedule = state.auctions;
        this.running = schedule.running;
        this.matcher = matcher;
        this.trades = matcher.getTradeExecutor();
        this.massCanceler = massCanceler;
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
                int removedCount = massCanceler.removeCoveredOrders(book.getListingIndex(), stepSize);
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
        expireOrdersIfDue();
    }

    /** Ends a close that has no auction left. */
    public void expireOrdersIfDue() {
        if (schedule.isClosing && !running.exists() && schedule.dueBooks.isEmpty()) {
            schedule.isClosing = false;
            massCanceler.cancelOpenOrders(state.getSessions(), Reason.MARKET_CLOSED);
        }
    }

    /** Does up to {@code maxCount} actions of the running auction, and returns their number. */
    public int continueAuction(int maxCount) {
        if (!running.exists()) {
            return 0;
        }
        OrderBook book = state.books.get(running.listingIndex);
        buys.selectQueues(book, running.type);
        sells.selectQueues(book, running.type);
        int count = 0;
        for (; count < maxCount && running.phase == Phase.PRICING; count++) {
            continuePricing(book);
        }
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
        if (running.phase != Phase.PRICING
                && running.remainingQuantity == 0
                && handle == NULL
                && running.deferredCancels.isEmpty()) {
            running.listingIndex = RunningAuction.NO_AUCTION;
            statuses.updateStatus(book);
        }
        return count;
    }

    /** Applies a {@code TimerInput}. Imbalances change no state, so only an engine with a listener computes them. */
    public void advanceTime(long timeNs) {
        long previousSecond = NANOSECONDS.toSeconds(schedule.timeNs);
        schedule.advanceTime(timeNs, state.books);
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
        running.start(
                book.getListingIndex(),
                book.pendingAuction.type,
                AuctionPricer.getReference(book),
                pricer.getCollarWidth(book));
        running.lastExchangeOrderId = MarketRules.composeExchangeId(state.partition, state.exchangeOrderCount);
        isPricerStarted = false;
    }

    private void continuePricing(OrderBook book) {
        if (!isPricerStarted) {
            isPricerStarted = true;
            pricer.startPricing(book, running.type, running.reference, running.collarWidth);
        }
        running.readLevelCount += AuctionRules.LEVELS_PER_ACTION;
        if (!pricer.readLevels(running.readLevelCount)) {
            return;
        }
        if (running.type != AuctionType.CLOSING && pricer.leavesBookCrossed()) {
            running.phase = Phase.EXTENDED;
            schedule.extendAuction(book);
        } else {
            Imbalance result = pricer.computeResult();
            running.phase = Phase.TRADING;
            running.setResult(result.getPrice(), result.getPairedQuantity());
            schedule.removePendingAuction(book);
        }
        state.updateRestrictions(book);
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
