package com.wakefield.wex.matching;

import com.wakefield.wex.matching.auction.AuctionRunner;
import com.wakefield.wex.matching.book.RecordPool;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.SideMasks;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Reason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes the orders that mass cancels cover, in steps of bounded size. Until then, the {@link Matcher} keeps those
 * orders from trading.
 */
public final class MassCanceler {
    private final MarketState state;
    private final Matcher matcher;
    private final AuctionRunner auctions;
    private final ReportWriter reports;

    /** Reused until a mass cancel outlasts its first step, so the others allocate nothing. */
    private MassCancel spare = new MassCancel();

    MassCanceler(MarketState state, Matcher matcher, AuctionRunner auctions, ReportWriter reports) {
        this.state = state;
        this.matcher = matcher;
        this.auctions = auctions;
        this.reports = reports;
    }

    /** Starts a mass cancel in the request's symbol, or in all symbols if it names none. */
    void startMassCancel(Session session, Request request) {
        spare.session = session.id;
        spare.requestId = request.requestId;
        spare.queuedUs = request.queuedUs;
        spare.orderId = request.orderId;
        spare.maxFirstOrderId = getMaxCoveredOrderId(session, request);
        spare.symbol = request.symbol;
        spare.sideMask = state.rules.hasSideMasks() ? SideMasks.decodeFlags(request.flags) : SideMasks.ALL;
        if (spare.sideMask != SideMasks.ALL) {
            state.splitListsBySide(session);
        }
        spare.canceledCount = 0;
        spare.nextListingIndex = request.isListed() ? request.listingIndex : 0;
        spare.endListingIndex = request.isListed() ? request.listingIndex + 1 : state.books.size();
        // The answer is the last report of a mass cancel, not the first.
        reports.beginAnswer(0, 0);
        if (runFirstStep(session, spare)) {
            return;
        }
        state.addUnfinishedMassCancel(spare);
        spare = new MassCancel();
        // This bounds the queue: it grows only while the orders of its oldest entry, or the actions
        // of the auction that holds it up, fall by a whole step.
        if (session.massCancels.size() > 1 && state.rules.hasImmediateMassCancels()) {
            continueOldestMassCancel(session);
        }
    }

    /**
     * Cancels the open orders of {@code sessions} on the exchange's initiative. Only the first session that has any
     * runs a step now, which bounds the work of this input.
     */
    void cancelOpenOrders(List<Session> sessions, Reason reason) {
        cancelOpenOrders(sessions, null, reason);
    }

    /** Like {@link #cancelOpenOrders(List, Reason)}, but only in {@code book}, unless that is null. */
    void cancelOpenOrders(List<Session> sessions, @Nullable OrderBook book, Reason reason) {
        cancelOpenOrders(sessions, book, reason, false);
    }

    void cancelOpenOrders(List<Session> sessions, @Nullable OrderBook book, Reason reason, boolean defersRemoval) {
        boolean hasRunStep = defersRemoval;
        for (Session session : sessions) {
            if (session.openOrderCount == 0) {
                continue;
            }
            MassCancel massCancel = new MassCancel();
            massCancel.reason = reason;
            massCancel.session = session.id;
            massCancel.maxFirstOrderId = session.highestOrderId;
            massCancel.symbol = book == null ? Symbols.ALL : book.getSymbol();
            massCancel.nextListingIndex = book == null ? 0 : book.getListingIndex();
            massCancel.endListingIndex = book == null ? state.books.size() : book.getListingIndex() + 1;
            if (hasRunStep || !runFirstStep(session, massCancel)) {
                state.addUnfinishedMassCancel(massCancel);
            }
            hasRunStep = true;
        }
    }

    /** Cancels the orders of the other sessions of the member of {@code requester}, in {@code book} or in all. */
    void cancelOtherSessions(Session requester, @Nullable OrderBook book) {
        List<Session> sessions = state.getMemberSessions(requester.memberId).stream()
                .filter(session -> session != requester)
                .toList();
        cancelOpenOrders(sessions, book, Reason.MEMBER_CANCEL);
        // As for a session's own, this bounds the queues however often a member asks.
        for (Session session : sessions) {
            if (session.massCancels.size() > 1) {
                continueOldestMassCancel(session);
            }
        }
    }

    /** Runs one step for the next session in round-robin order, if any has an unfinished mass cancel. */
    void continueNextMassCancel() {
        Session session = state.cancelingSessions.peek();
        if (session == null) {
            return;
        }
        boolean isFinished = continueOldestMassCancel(session);
        boolean isRoundRobin = state.rules.hasImmediateMassCancels();
        if (isFinished || isRoundRobin) {
            state.cancelingSessions.remove();
        }
        if (isRoundRobin && session.massCancels.size() > 0) {
            state.cancelingSessions.add(session);
        }
    }

    private static long getMaxCoveredOrderId(Session session, Request request) {
        long earlierLoginsMark = request.firstLoginNumber == 0
                ? 0
                : session.loginHistory.getMarkAtLogin(request.firstLoginNumber, session.highestOrderId);
        return request.orderId > earlierLoginsMark ? request.orderId - 1 : earlierLoginsMark;
    }

    /** Returns whether {@code massCancel} is finished. It has to wait for the session's unfinished ones. */
    private boolean runFirstStep(Session session, MassCancel massCancel) {
        return (session.massCancels.size() == 0 || !state.rules.hasOrderedMassCancels()) && runStep(massCancel);
    }

    /** Returns whether this step finished the oldest mass cancel of {@code session}. */
    private boolean continueOldestMassCancel(Session session) {
        MassCancel oldest = session.massCancels.getOldest();
        boolean isFinished = runStep(oldest);
        if (isFinished) {
            session.massCancels.removeOldest();
        } else if (oldest.nextListingIndex == state.auctions.running.listingIndex) {
            auctions.continueForWaitingRequest(MarketRules.MASS_CANCEL_STEP_SIZE);
        }
        return isFinished;
    }

    /** Returns whether this step finished {@code massCancel}. */
    private boolean runStep(MassCancel massCancel) {
        Session session = state.getSession(massCancel.session);
        int stepEndCount = massCancel.canceledCount + MarketRules.MASS_CANCEL_STEP_SIZE;
        while (massCancel.nextListingIndex < massCancel.endListingIndex && session.openOrderCount > 0) {
            int handle = session.findOldestOrder(state.orders, massCancel.nextListingIndex, massCancel.sideMask);
            if (handle == RecordPool.NULL || !massCancel.coversOrderId(state.orders.getAddress(handle))) {
                massCancel.nextListingIndex =
                        session.findNextListingIndex(massCancel.nextListingIndex + 1, massCancel.sideMask);
            } else if (massCancel.canceledCount == stepEndCount
                    || massCancel.nextListingIndex == state.auctions.running.listingIndex) {
                return false;
            } else {
                matcher.cancelCoveredOrder(handle, massCancel);
            }
        }
        reports.reportMassCanceled(session, massCancel);
        return true;
    }
}
