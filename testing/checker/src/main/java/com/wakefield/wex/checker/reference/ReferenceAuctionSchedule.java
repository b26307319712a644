package com.wakefield.wex.checker.reference;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.auction.Imbalance;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;

/** Decides when each symbol of the reference book has an auction, and reports it in steps. */
final class ReferenceAuctionSchedule {
    AuctionRules rules = AuctionRules.INITIAL;
    boolean isPreOpen;

    /** Whether the close has yet to expire the orders. */
    boolean isClosing;

    private final ReferenceMarket market;
    private final Reporter reporter;
    private final Map<ReferenceBook, Pending> pendingAuctions = new HashMap<>();

    /** The actions that remain of the auction that has been sequenced. */
    private final Queue<Runnable> remainingActions = new ArrayDeque<>();

    private long timeNs;

    /** An auction that has not been sequenced. */
    private static final class Pending {
        final AuctionType type;
        HaltReason reason = HaltReason.NONE;
        int extensionCount;
        long dueNs;

        /** A duration that the next timer input starts. */
        int delayMs;

        Pending(AuctionType type) {
            this.type = type;
        }
    }

    ReferenceAuctionSchedule(ReferenceMarket market, Reporter reporter) {
        this.market = market;
        this.reporter = reporter;
    }

    long getTimeNs() {
        return timeNs;
    }

    boolean needsStep() {
        return reporter.auctionBook != null || isClosing || findDueBook().isPresent();
    }

    void advanceTime(long newTimeNs) {
        timeNs = Math.max(timeNs, newTimeNs);
        for (Pending pending : pendingAuctions.values()) {
            if (pending.delayMs > 0) {
                pending.dueNs = Math.max(pending.dueNs, timeNs + MILLISECONDS.toNanos(pending.delayMs));
                pending.delayMs = 0;
            }
        }
    }

    /** The end of the market's halt does not advance an auction that an operator has set for one symbol. */
    void scheduleReopening(ReferenceBook book, HaltReason reason, int delayMs, boolean endsOwnHalt) {
        Pending pending = pendingAuctions.computeIfAbsent(book, unused -> new Pending(AuctionType.REOPENING));
        pending.reason = reason;
        pending.extensionCount = 0;
        pending.dueNs = endsOwnHalt ? 0 : pending.dueNs;
        pending.delayMs = endsOwnHalt ? delayMs : Math.max(delayMs, pending.delayMs);
    }

    /** Call this before the market is marked as closed. */
    void scheduleClose() {
        List<ReferenceBook> closingBooks = market.books.stream()
                .filter(book -> !isPreOpen && market.getStatus(book.getSymbol()) == MarketStatus.OPEN)
                .filter(book -> pendingAuctions.containsKey(book) || hasOnCloseOrders(book))
                .toList();
        pendingAuctions.clear();
        closingBooks.forEach(book -> pendingAuctions.put(book, new Pending(AuctionType.CLOSING)));
        isPreOpen = false;
        isClosing = true;
    }

    void expireOrdersIfDue() {
        if (isClosing && reporter.auctionBook == null && pendingAuctions.isEmpty()) {
            isClosing = false;
            market.massCancels.startUnrequested(session -> true, Reason.MARKET_CLOSED);
        }
    }

    void updateStatus(ReferenceBook book) {
        MarketStatus status = market.getStatus(book.getSymbol());
        if (isPreOpen && status == MarketStatus.OPEN) {
            pendingAuctions.putIfAbsent(book, new Pending(AuctionType.OPENING));
        }
        if (isClosing && (market.isHalted(book.getSymbol()) || market.isDelisted(book))) {
            pendingAuctions.remove(book);
        }
        Pending pending = pendingAuctions.get(book);
        if (book == reporter.auctionBook) {
            return;
        }
        if (status == MarketStatus.OPEN && pending != null) {
            boolean isOpening = pending.type == AuctionType.OPENING;
            book.setStatus(isOpening ? MarketStatus.PRE_OPEN : MarketStatus.REOPENING, pending.reason);
        } else {
            book.setStatus(
                    status, status == MarketStatus.HALTED ? market.getHaltReason(book.getSymbol()) : HaltReason.NONE);
        }
    }

    /** Makes {@code answer} the last action of the auction that has been sequenced. */
    void deferAnswer(Runnable answer) {
        remainingActions.add(answer);
    }

    void runStep() {
        int stepSize = Math.min(AuctionRules.MAX_STEP_SIZE, reporter.rules.maxSweepOrders());
        int doneCount = 0;
        while (doneCount < stepSize
                && (reporter.auctionBook != null || findDueBook().isPresent())) {
            if (reporter.auctionBook == null) {
                ReferenceBook book = findDueBook().orElseThrow();
                int removedCount = removeCoveredOrders(book, stepSize);
                if (removedCount == stepSize) {
                    return;
                }
                doneCount += removedCount;
                sequenceAuction(book);
            }
            doneCount += continueAuction(stepSize) + AuctionRules.STEP_SIZE_PER_AUCTION;
            if (reporter.auctionBook != null) {
                return;
            }
        }
        expireOrdersIfDue();
    }

    /** Does up to {@code maxCount} actions of the auction that has been sequenced, if any, and returns their number. */
    int continueAuction(int maxCount) {
        int count = 0;
        while (count < maxCount && !remainingActions.isEmpty()) {
            remainingActions.remove().run();
            count++;
        }
        ReferenceBook book = reporter.auctionBook;
        if (book != null && remainingActions.isEmpty()) {
            reporter.auctionBook = null;
            updateStatus(book);
        }
        return count;
    }

    /** Returns what the feeds show of the next auction of {@code book}. */
    Imbalance computeImbalance(ReferenceBook book) {
        boolean awaitsClose = book.getStatus() == MarketStatus.OPEN && hasOnCloseOrders(book);
        Pending pending = awaitsClose ? new Pending(AuctionType.CLOSING) : pendingAuctions.get(book);
        Imbalance imbalance = new Imbalance();
        if (pending != null && (awaitsClose || book.isCollecting()) && book != reporter.auctionBook) {
            ReferenceAuction.Candidate result = planAuction(book, pending).getResult();
            long quantity = result.getTradedQuantity();
            imbalance.set(pending.type, quantity == 0 ? 0 : result.price(), quantity, result.getSurplus());
        }
        return imbalance;
    }

    private Optional<ReferenceBook> findDueBook() {
        return pendingAuctions.isEmpty()
                ? Optional.empty()
                : market.books.stream().filter(this::isDue).findFirst();
    }

    private boolean isDue(ReferenceBook book) {
        Pending pending = pendingAuctions.get(book);
        if (pending == null || isPreOpen) {
            return false;
        }
        boolean hasTimeElapsed = pending.delayMs == 0 && timeNs >= pending.dueNs;
        return isClosing || (hasTimeElapsed && market.getStatus(book.getSymbol()) == MarketStatus.OPEN);
    }

    private int removeCoveredOrders(ReferenceBook book, int maxCount) {
        List<ReferenceOrder> coveredOrders = book.listOrders().stream()
                .filter(order -> MassCancel.findCovering(order, book, reporter) != null)
                .sorted(Comparator.comparingInt((ReferenceOrder order) -> order.session)
                        .thenComparingLong(order -> order.firstOrderId))
                .limit(maxCount)
                .toList();
        for (ReferenceOrder order : coveredOrders) {
            Objects.requireNonNull(MassCancel.findCovering(order, book, reporter))
                    .removeOrder(book, order.firstOrderId);
        }
        return coveredOrders.size();
    }

    private void sequenceAuction(ReferenceBook book) {
        Pending pending = Objects.requireNonNull(pendingAuctions.get(book));
        ReferenceAuction auction = planAuction(book, pending);
        reporter.auctionBook = book;
        for (long count = auction.countReadLevels() / AuctionRules.LEVELS_PER_ACTION; count > 0; count--) {
            remainingActions.add(() -> {});
        }
        if (pending.type != AuctionType.CLOSING && auction.leavesBookCrossed()) {
            remainingActions.add(() -> {
                pending.extensionCount++;
                pending.delayMs = rules.extensionMs();
            });
            return;
        }
        remainingActions.add(() -> {
            // Since the auction was sequenced, the close or another halt may have scheduled a further one.
            if (pending.delayMs == 0 && timeNs >= pending.dueNs) {
                pendingAuctions.remove(book, pending);
            }
            updateStatus(book);
        });
        int price = auction.getResult().price();
        for (ReferenceAuction.Trade trade : auction.getTrades()) {
            remainingActions.add(() -> book.executeAuctionTrade(trade, price));
        }
        for (ReferenceOrder order : auction.listUnfilledWaitingOrders()) {
            remainingActions.add(
                    () -> book.cancelOrder(order.session, order.firstOrderId, 0, Reason.UNFILLED_REMAINDER));
        }
    }

    private ReferenceAuction planAuction(ReferenceBook book, Pending pending) {
        TimeInForce ownTimeInForce = pending.type == AuctionType.CLOSING ? TimeInForce.ON_CLOSE : TimeInForce.ON_OPEN;
        List<ReferenceOrder> orders = book.listOrders().stream()
                .filter(order -> order.timeInForce == TimeInForce.DAY || order.timeInForce == ownTimeInForce)
                .toList();
        int reference = Prices.roundDown(book.trades.getCenterPrice());
        long width = Math.max(AuctionRules.MIN_COLLAR_WIDTH, (long) reference * rules.collarBasisPoints() / 10_000);
        return new ReferenceAuction(orders, reference, width << pending.extensionCount);
    }

    private static boolean hasOnCloseOrders(ReferenceBook book) {
        return book.listOrders().stream().anyMatch(order -> order.timeInForce == TimeInForce.ON_CLOSE);
    }
}
