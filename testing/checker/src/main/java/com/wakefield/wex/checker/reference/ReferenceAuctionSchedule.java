package com.wakefield.wex.checker.reference;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.auction.Imbalance;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when each symbol of the reference book has an auction, and reports it in steps. */
final class ReferenceAuctionSchedule {
    AuctionRules rules = AuctionRules.INITIAL;
    boolean isPreOpen;

    /** Whether the close has yet to expire the orders. */
    boolean isClosing;

    private final ReferenceMarket market;
    private final Reporter reporter;
    private final Map<ReferenceBook, Pending> pendingAuctions = new HashMap<>();

    /** The auction that has been sequenced, but not wholly reported. */
    private @Nullable ReferenceAuctionRun run;

    private long timeNs;

    /** An auction that has not been sequenced. */
    private static final class Pending {
        final AuctionType type;
        HaltReason reason = HaltReason.NONE;
        int extensionCount;
        Wait symbolWait = new Wait();
        Wait marketWait = new Wait();

        Pending(AuctionType type) {
            this.type = type;
        }

        boolean hasElapsed() {
            return Stream.of(symbolWait, marketWait).allMatch(wait -> wait.delayMs == 0 && wait.remainingNs == 0);
        }
    }

    private static final class Wait {
        long remainingNs;

        /** A duration that the next timer input starts. */
        int delayMs;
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
        long elapsedNs = Math.max(0, newTimeNs - timeNs);
        timeNs += elapsedNs;
        pendingAuctions.forEach((book, pending) -> {
            boolean isSuspended = isVersion5() && market.getStatus(book.getSymbol()) != MarketStatus.OPEN;
            for (Wait wait : List.of(pending.symbolWait, pending.marketWait)) {
                wait.remainingNs =
                        Math.max(wait.remainingNs - (isSuspended ? 0 : elapsedNs), MILLISECONDS.toNanos(wait.delayMs));
                wait.delayMs = 0;
            }
        });
    }

    /** The end of the market's halt does not advance an auction that an operator has set for one symbol. */
    void scheduleReopening(ReferenceBook book, HaltReason reason, int delayMs, boolean endsOwnHalt) {
        Pending pending = pendingAuctions.computeIfAbsent(book, unused -> new Pending(AuctionType.REOPENING));
        pending.reason = reason;
        pending.extensionCount = 0;
        pending.symbolWait = endsOwnHalt ? new Wait() : pending.symbolWait;
        pending.marketWait = new Wait();
        Wait wait = endsOwnHalt || !isVersion5() ? pending.symbolWait : pending.marketWait;
        wait.delayMs = Math.max(delayMs, wait.delayMs);
    }

    /** Call this when the halt of {@code symbol}, which may be {@link Symbols#ALL}, ends. */
    void clearWaits(long symbol) {
        pendingAuctions.forEach((book, pending) -> {
            if (symbol == Symbols.ALL) {
                pending.marketWait = new Wait();
            } else if (symbol == book.getSymbol() && isVersion5()) {
                pending.symbolWait = new Wait();
            }
        });
    }

    /** Counts an event for a change of the terms of the next auction of {@code book}, if the feeds show that. */
    void recordImbalanceEvent(ReferenceBook book) {
        if (isVersion5() && (book.isCollecting() || awaitsClose(book)) && !book.isInAuction()) {
            book.recordEvent();
        }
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
        Objects.requireNonNull(run).deferredAnswers.add(answer);
    }

    /** Does the actions of a request that waits for the auction that has been sequenced. */
    void continueForRequest(int actionCount) {
        if (isVersion5()) {
            reporter.setAnswer(0, 0);
            continueAuction(actionCount);
        }
    }

    void runStep() {
        int stepSize = Math.min(AuctionRules.MAX_STEP_SIZE, reporter.rules.maxSweepOrders());
        int doneCount = 0;
        while (doneCount < stepSize
                && (reporter.auctionBook != null || findDueBook().isPresent())) {
            if (reporter.auctionBook == null) {
                ReferenceBook book = findDueBook().orElseThrow();
                int removedCount = isVersion5() ? 0 : ReferenceAuctionRun.removeCoveredOrders(book, stepSize, reporter);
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
        ReferenceAuctionRun current = run;
        if (current == null) {
            return 0;
        }
        int count = current.doActions(maxCount);
        if (current.isFinished()) {
            ReferenceBook book = current.book;
            long previousSequence = book.getSymbolSequence();
            run = null;
            reporter.auctionBook = null;
            updateStatus(book);
            if (book.getSymbolSequence() == previousSequence) {
                recordImbalanceEvent(book);
            }
            current.addToBandMean();
        }
        return count;
    }

    /** Returns what the feeds show of the next auction of {@code book}. */
    Imbalance computeImbalance(ReferenceBook book) {
        boolean awaitsClose = awaitsClose(book);
        Pending pending = awaitsClose ? new Pending(AuctionType.CLOSING) : pendingAuctions.get(book);
        Imbalance imbalance = new Imbalance();
        if (pending != null && (awaitsClose || book.isCollecting()) && book != reporter.auctionBook) {
            ReferenceAuction.Terms terms = getTerms(book, pending);
            List<ReferenceOrder> orders = terms.listOrders(book);
            if (awaitsClose && isVersion5()) {
                orders = orders.stream()
                        .map(ReferenceOrder::copyWithoutHiddenShares)
                        .filter(order -> order.openQuantity > 0)
                        .toList();
            }
            ReferenceAuction.Candidate result =
                    new ReferenceAuction(orders, terms.reference(), terms.collarWidth()).getResult();
            long quantity = result.getTradedQuantity();
            imbalance.set(pending.type, quantity == 0 ? 0 : result.price(), quantity, result.getSurplus());
        }
        return imbalance;
    }

    private boolean isVersion5() {
        return reporter.rules.version() >= 5;
    }

    private static boolean awaitsClose(ReferenceBook book) {
        return book.getStatus() == MarketStatus.OPEN && hasOnCloseOrders(book);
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
        return isClosing || (pending.hasElapsed() && market.getStatus(book.getSymbol()) == MarketStatus.OPEN);
    }

    private void sequenceAuction(ReferenceBook book) {
        Pending pending = Objects.requireNonNull(pendingAuctions.get(book));
        reporter.auctionBook = book;
        Runnable extension = () -> {
            pending.extensionCount++;
            pending.symbolWait.delayMs = rules.extensionMs();
        };
        Runnable completion = () -> {
            // Since the auction was sequenced, the close or another halt may have scheduled a further one.
            if (pending.hasElapsed()) {
                pendingAuctions.remove(book, pending);
            }
            updateStatus(book);
        };
        run = new ReferenceAuctionRun(book, getTerms(book, pending), reporter, extension, completion);
    }

    private ReferenceAuction.Terms getTerms(ReferenceBook book, Pending pending) {
        int reference = Prices.roundDown(book.trades.getCenterPrice());
        long width = Math.max(AuctionRules.MIN_COLLAR_WIDTH, (long) reference * rules.collarBasisPoints() / 10_000);
        return new ReferenceAuction.Terms(
                pending.type == AuctionType.CLOSING, reference, width << pending.extensionCount);
    }

    private static boolean hasOnCloseOrders(ReferenceBook book) {
        return book.listOrders().stream().anyMatch(order -> order.timeInForce == TimeInForce.ON_CLOSE);
    }
}
