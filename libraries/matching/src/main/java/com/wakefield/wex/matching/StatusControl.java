package com.wakefield.wex.matching;

import com.wakefield.wex.matching.auction.AuctionSchedule;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.HaltInputDecoder;

/** Applies the pre-open, the open, the close and halts, and makes each change of a symbol's status an event. */
public final class StatusControl {
    private final MarketState state;
    private final AuctionSchedule auctions;
    private final ReportWriter reports;
    private final BookEventPublisher bookEvents;

    StatusControl(MarketState state, ReportWriter reports, BookEventPublisher bookEvents) {
        this.state = state;
        this.auctions = state.auctions;
        this.reports = reports;
        this.bookEvents = bookEvents;
    }

    void openMarket(boolean isPreOpen) {
        if (!auctions.isClosing) {
            MarketStatus previousStatus = state.getMarketStatus();
            state.isMarketClosed = false;
            auctions.isPreOpen = isPreOpen;
            updateMarket(previousStatus);
        }
    }

    /** The orders expire once the closing auctions have run. */
    void closeMarket() {
        if (!state.isMarketClosed) {
            MarketStatus previousStatus = state.getMarketStatus();
            for (OrderBook book : state.books) {
                if (state.rules.recordsClosingPrices()) {
                    book.referencePriceAtClose = book.isDelisted ? 0 : book.getReferencePrice();
                }
                auctions.scheduleClose(book, !state.isSuspended(book));
            }
            state.isMarketClosed = true;
            auctions.isPreOpen = false;
            auctions.isClosing = true;
            updateMarket(previousStatus);
        }
    }

    void applyHalt(HaltInputDecoder input) {
        if (Booleans.decode(input.precautionary()) && (state.isMarketHalted || auctions.isClosing)) {
            return;
        }
        boolean isHalted = Booleans.decode(input.halted());
        HaltReason reason = isHalted ? HaltReason.fromCode(input.reason()) : HaltReason.NONE;
        int delayMs = isHalted || state.isMarketClosed ? 0 : input.auctionDelayMs();
        OrderBook book = state.findBook(input.symbol());
        if (input.symbol() == Symbols.ALL) {
            haltMarket(isHalted, reason, delayMs);
        } else if (book != null) {
            if (book.isHalted && !isHalted && state.rules.hasSuspendableTimers()) {
                book.pendingAuction.resetSymbolTimer();
            }
            if (book.isHalted && !book.isDelisted && delayMs > 0) {
                auctions.scheduleReopening(book, book.ownHaltReason, delayMs);
            }
            book.isHalted = isHalted;
            book.ownHaltReason = reason;
            updateStatus(book);
        }
    }

    /** The halt is part of the listing, and so no event. */
    void haltNewListing(OrderBook book, HaltReason reason) {
        book.isHalted = true;
        book.ownHaltReason = reason;
        book.pendingAuction.reset(AuctionType.NONE);
    }

    /** Call this after a change of anything that the status of {@code book} depends on. */
    public void updateStatus(OrderBook book) {
        MarketStatus previousStatus = book.status;
        HaltReason previousReason = book.statusReason;
        state.updateRestrictions(book);
        if (book.status != previousStatus || book.statusReason != previousReason) {
            recordStatusEvent(book, book.getSymbolSequence() + 1);
        }
    }

    /**
     * Call this after a change, other than of its orders, of anything that the imbalance of {@code book} depends on.
     */
    public void recordImbalanceEvent(OrderBook book) {
        if (book.hasImbalance() && state.rules.hasImbalanceEvents()) {
            Book.recordEvent(book.getAddress(), reports.getTimestampNs());
        }
    }

    void recordStatusEvent(OrderBook book, long symbolSequence) {
        Book.setLastEvent(book.getAddress(), symbolSequence, reports.getTimestampNs());
        bookEvents.publishStatus(book);
    }

    private void haltMarket(boolean isHalted, HaltReason reason, int delayMs) {
        MarketStatus previousStatus = state.getMarketStatus();
        for (OrderBook book : state.books) {
            if (state.isMarketHalted && !isHalted) {
                book.pendingAuction.resetMarketTimer();
            }
            if (state.isMarketHalted && !book.isHalted && !book.isDelisted && delayMs > 0) {
                auctions.scheduleMarketReopening(book, state.marketHaltReason, delayMs, state.rules);
            }
        }
        state.isMarketHalted = isHalted;
        state.marketHaltReason = reason;
        updateMarket(previousStatus);
    }

    private void updateMarket(MarketStatus previousStatus) {
        if (state.getMarketStatus() != previousStatus) {
            bookEvents.publishMarketStatus(state.getMarketStatus());
        }
        state.books.forEach(this::updateStatus);
    }
}
