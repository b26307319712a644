package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.codec.Reason;
import java.util.List;

/** Runs mass cancels in steps of bounded size. */
final class MassCanceler {
    private final MarketState state;
    private final Matcher matcher;
    private final ReportWriter reports;

    /** Reused until a mass cancel outlasts its first step, so the others allocate nothing. */
    private MassCancel spare = new MassCancel();

    MassCanceler(MarketState state, Matcher matcher, ReportWriter reports) {
        this.state = state;
        this.matcher = matcher;
        this.reports = reports;
    }

    /** Runs the first step of a mass cancel in the request's symbol, or in all symbols if it names none. */
    void startMassCancel(Session session, Request request) {
        spare.session = session.id;
        spare.requestId = request.requestId;
        spare.queuedUs = request.queuedUs;
        spare.orderId = request.orderId;
        spare.maxFirstOrderId = request.orderId - 1;
        spare.symbol = request.symbol;
        spare.canceledCount = 0;
        spare.nextListingIndex = request.isListed() ? request.listingIndex : 0;
        spare.endListingIndex = request.isListed() ? request.listingIndex + 1 : state.books.size();
        // The answer is the last report of a mass cancel, not the first.
        reports.beginAnswer(0, 0);
        if (!runStep(spare)) {
            state.unfinishedMassCancels.add(spare);
            spare = new MassCancel();
        }
    }

    /**
     * Cancels the open orders of {@code sessions} on the exchange's initiative. Only the first session that has any
     * runs a step now, which bounds the work of this input.
     */
    void cancelOpenOrders(List<Session> sessions, Reason reason) {
        boolean hasRunStep = false;
        for (Session session : sessions) {
            if (session.openOrderCount == 0) {
                continue;
            }
            MassCancel massCancel = new MassCancel();
            massCancel.reason = reason;
            massCancel.session = session.id;
            massCancel.maxFirstOrderId = session.highestOrderId;
            massCancel.endListingIndex = state.books.size();
            if (hasRunStep || !runStep(massCancel)) {
                state.unfinishedMassCancels.add(massCancel);
            }
            hasRunStep = true;
        }
    }

    void continueOldestMassCancel() {
        MassCancel oldest = state.unfinishedMassCancels.peek();
        if (oldest != null && runStep(oldest)) {
            state.unfinishedMassCancels.remove();
        }
    }

    /** Returns whether this step finished {@code massCancel}. */
    private boolean runStep(MassCancel massCancel) {
        Session session = state.getSession(massCancel.session);
        int stepEndCount = massCancel.canceledCount + MarketRules.MASS_CANCEL_STEP_SIZE;
        while (massCancel.nextListingIndex < massCancel.endListingIndex && session.openOrderCount > 0) {
            int handle = session.getOldestOrder(massCancel.nextListingIndex);
            if (handle == RecordPool.NULL
                    || Order.getFirstOrderId(state.orders.getAddress(handle)) > massCancel.maxFirstOrderId) {
                massCancel.nextListingIndex++;
            } else if (massCancel.canceledCount == stepEndCount) {
                return false;
            } else {
                matcher.cancelRestingOrder(
                        state.bookTable.getAddress(massCancel.nextListingIndex), handle, massCancel.reason);
                massCancel.canceledCount++;
            }
        }
        reports.reportMassCanceled(session, massCancel);
        return true;
    }
}
