package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.marketdata.itch.DayState.Phase;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.AuditInputDecoder;
import com.wakefield.wex.protocol.codec.MarketHoursInputDecoder;
import com.wakefield.wex.protocol.codec.PreOpenInputDecoder;
import com.wakefield.wex.protocol.codec.StartDayInputDecoder;
import com.wakefield.wex.protocol.control.ReservedCommandIds;
import com.wakefield.wex.protocol.control.UtcOffsets;

/**
 * Decides the system events, the directory and the trading actions of the ITCH feed. A trading action tells whether a
 * symbol is halted, and system events tell whether the market is open, so the close halts no symbol.
 */
final class DayAnnouncer {
    static final char TRADING = 'T';

    private static final char HALTED = 'H';
    private static final char QUOTATION_ONLY = 'Q';
    private static final char PAUSED = 'P';
    private static final char UNANNOUNCED = '-';

    private final MatchingEngine engine;
    private final ItchEncoder encoder;
    /** By listing index, the state in the last trading action. The books can differ from it after the close. */
    private final StringBuilder tradingStates;

    /** By listing index, the round lot as a character. It is fixed at the listing, unlike the reference price. */
    private final StringBuilder roundLots;

    /** Used only on a day that {@link DayState#hasAnnouncements}. */
    private final Announcements announcements;

    private DayState state;
    private int announcedBookCount;

    /** {@code start} must correspond to the state of {@code engine}. */
    DayAnnouncer(MatchingEngine engine, ItchEncoder encoder, ItchCheckpoint start) {
        this.engine = engine;
        this.encoder = encoder;
        this.state = start.getDayState();
        this.tradingStates = new StringBuilder(start.getTradingStates());
        this.roundLots = new StringBuilder(start.getRoundLots());
        this.announcements = start.copyAnnouncements();
        this.announcedBookCount = engine.getBooks().size();
    }

    DayState getState() {
        return state;
    }

    String getTradingStates() {
        return tradingStates.toString();
    }

    Announcements getAnnouncements() {
        return announcements;
    }

    String getRoundLots() {
        return roundLots.toString();
    }

    /** Sets the time of the following messages. */
    void setTimestamp(long timestampNs) {
        encoder.setTimeOfDayNs(state.utcOffsets().toTimeOfDayNs(timestampNs));
    }

    /** Call this when the matcher has applied {@code input}. */
    void onControlInput(long timestampNs, Frame input) {
        switch (input.getType()) {
            case StartDayInputDecoder.TEMPLATE_ID -> onStartDay(timestampNs, input);
            case MarketHoursInputDecoder.TEMPLATE_ID -> onMarketHours();
            case PreOpenInputDecoder.TEMPLATE_ID -> onPreOpen();
            case AuditInputDecoder.TEMPLATE_ID ->
                onCommand(input.decode(new AuditInputDecoder()).commandId());
            default -> {}
        }
        while (announcedBookCount < engine.getBooks().size()) {
            OrderBook book = engine.getBooks().get(announcedBookCount++);
            if (state.hasRoundLots()) {
                roundLots.append((char) MarketRules.computeRoundLot(book.getReferencePrice()));
            }
            announcements.recordListing(book);
            writeDirectory(encoder, book);
            onStatusChanged(book);
        }
    }

    /** Precedes the status changes of the books, and the deletions of the orders that the close expires. */
    void onMarketStatusChanged(MarketStatus status) {
        if (status == MarketStatus.CLOSED && state.phase() == Phase.OPEN && !state.isFirstVersion()) {
            enterPhase(Phase.CLOSED, "M");
        }
    }

    void onStatusChanged(OrderBook book) {
        if (state.phase() == Phase.OPEN || state.isFirstVersion() || engine.isPreOpen()) {
            announceTradingState(book);
        }
    }

    void announceBands(OrderBook book) {
        announcements.recordBands(book);
        encoder.writeBands(book);
    }

    void announceBreak(OrderBook book, long matchId) {
        encoder.writeBrokenTrade(book.getListingIndex(), announcements.getMatchNumber(matchId));
        if (state.hasAnnouncements()) {
            announcements.recordBreak(matchId);
        }
    }

    /** Writes what a snapshot has before its orders. */
    void writeSummary(ItchEncoder target) {
        target.writeSystemEvents(state.getEventCodes());
        for (OrderBook book : engine.getBooks()) {
            writeDirectory(target, book);
            int index = book.getListingIndex();
            if (index < tradingStates.length() && tradingStates.charAt(index) != UNANNOUNCED) {
                target.writeTradingAction(
                        book,
                        tradingStates.charAt(index),
                        state.hasAnnouncements() ? announcements.getSymbol(book).haltReason() : getHaltReason(book));
                if (book.getUpperBand() != 0) {
                    target.writeBands(book);
                }
            }
            if (book.shortSales.isInEffect()) {
                target.writeShortSaleRestriction(book);
            }
        }
    }

    private void onStartDay(long timestampNs, Frame input) {
        if (state.phase() == Phase.NOT_STARTED) {
            boolean isFirstVersion = input.getVersion() == 1;
            Phase phase = isFirstVersion ? Phase.OPEN : Phase.PRE_OPEN;
            int version = isFirstVersion || input.getVersion() >= DayState.ROUND_LOT_VERSION
                    ? input.getVersion()
                    : DayState.SECOND_VERSION;
            state = new DayState(phase, version, UtcOffsets.decode(input.decode(new StartDayInputDecoder())));
            setTimestamp(timestampNs);
            encoder.writeSystemEvents(state.getEventCodes());
        }
    }

    /** A day that starts open has an input that opens it too, after its listings. */
    private void onMarketHours() {
        boolean isClosed = engine.getMarketStatus() == MarketStatus.CLOSED;
        if (isClosed && state.phase() == Phase.OPEN) {
            enterPhase(Phase.CLOSED, "M");
        } else if (!isClosed
                && (state.phase() == Phase.PRE_OPEN
                        || state.phase() == Phase.COLLECTING
                        || state.phase() == Phase.CLOSED)) {
            if (!state.isFirstVersion()) {
                engine.getBooks().forEach(this::announceTradingState);
            }
            enterPhase(Phase.OPEN, state.hasSystemHours() ? "Q" : "SQ");
        }
    }

    private void onPreOpen() {
        if (state.phase() == Phase.PRE_OPEN && engine.isPreOpen()) {
            enterPhase(Phase.COLLECTING, state.hasSystemHours() ? "" : "S");
        }
    }

    private void onCommand(long commandId) {
        if (commandId == ReservedCommandIds.END_OF_DAY && !state.hasEnded()) {
            Phase unopenedPhase =
                    state.phase() == Phase.COLLECTING ? Phase.ENDED_AFTER_COLLECTING : Phase.ENDED_UNOPENED;
            enterPhase(state.hasOpened() ? Phase.ENDED : unopenedPhase, "EC");
        }
    }

    private void enterPhase(Phase phase, String eventCodes) {
        state = state.withPhase(phase);
        encoder.writeSystemEvents(eventCodes);
    }

    private void announceTradingState(OrderBook book) {
        while (tradingStates.length() <= book.getListingIndex()) {
            tradingStates.append(UNANNOUNCED);
        }
        char collectingState = book.getStatusReason() == HaltReason.VOLATILITY ? PAUSED : QUOTATION_ONLY;
        char unhaltedState = book.getStatus().isCollecting() ? collectingState : TRADING;
        char tradingState = isHalted(book) ? HALTED : unhaltedState;
        tradingStates.setCharAt(book.getListingIndex(), tradingState);
        announcements.recordHaltReason(book, getHaltReason(book));
        encoder.writeTradingAction(book, tradingState, getHaltReason(book));
        // The matcher has no bands while a symbol does not trade, so their removal at that time is no event.
        boolean hadBands =
                state.hasAnnouncements() && announcements.getSymbol(book).hasBands();
        if (book.getUpperBand() != 0 || (tradingState == TRADING && hadBands)) {
            announceBands(book);
        }
    }

    private void writeDirectory(ItchEncoder target, OrderBook book) {
        target.writeDirectory(book, getRoundLot(book), state.hasAnnouncements() ? announcements.getSymbol(book) : null);
    }

    private static HaltReason getHaltReason(OrderBook book) {
        return book.isHalted() ? book.getOwnHaltReason() : book.getStatusReason();
    }

    private int getRoundLot(OrderBook book) {
        return state.hasRoundLots() ? roundLots.charAt(book.getListingIndex()) : MarketRules.STANDARD_ROUND_LOT;
    }

    private boolean isHalted(OrderBook book) {
        if (book.getStatus() == MarketStatus.CLOSED && !state.isFirstVersion()) {
            return book.isHalted() || book.isDelisted();
        }
        return book.getStatus() == MarketStatus.CLOSED || book.getStatus() == MarketStatus.HALTED;
    }
}
