package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;

/** Runs the mass cancels with a Side; see {@link SideCancels}. Each method changes the selected pending request. */
final class SideCancelProcessor {
    private final Outbox outbox;
    private final RequestProcessor requests;

    SideCancelProcessor(Outbox outbox, RequestProcessor requests) {
        this.outbox = outbox;
        this.requests = requests;
    }

    /** Returns whether {@code input} is a mass cancel with a Side, which must never reach a partition. */
    static boolean isSideCancel(FixRequestInputDecoder input) {
        return input.request().action() == Action.MASS_CANCEL && input.side() != 0;
    }

    /** Returns whether {@code pending} cancels one order on behalf of such a mass cancel. */
    static boolean isPartOfSideCancel(FixRequestInputDecoder pending) {
        return pending.request().action() == Action.CANCEL && pending.msgType() == 0;
    }

    void onRequest(SessionState session, FixRequestInputDecoder input, long clOrdIdKey) {
        long symbol = input.request().symbol();
        long requestId =
                session.pendingRequests.add(input, clOrdIdKey, 0, symbol).requestId();
        session.sideCancels.addRequest(requestId);
        for (long firstOrderId :
                session.sideIndex.removeOrderIds(session.getOwnOrders(), symbol, input.side(), requestId)) {
            cancelOrder(session, requestId, firstOrderId);
        }
        answerFinishedRequests(session);
    }

    /** An order from before the loss of the journal has been replayed. It precedes every request. */
    void onReplayedOrder(SessionState session, long firstOrderId, long symbol, byte side) {
        session.sideIndex.invalidate();
        for (long requestId : session.sideCancels.getRequestIds()) {
            FixRequestInputDecoder input = requireNonNull(session.pendingRequests.find(requestId));
            if (SideIndex.coversSide(input.side(), side)
                    && (input.request().symbol() == Symbols.ALL
                            || input.request().symbol() == symbol)) {
                cancelOrder(session, requestId, firstOrderId);
                return;
            }
        }
    }

    void answerFinishedRequests(SessionState session) {
        if (session.sideCancels.getRequestIds().isEmpty() || session.mayHaveUnknownOrders()) {
            return;
        }
        for (SideCancels.Progress finished = session.sideCancels.pollFinished();
                finished != null;
                finished = session.sideCancels.pollFinished()) {
            requests.startMassCancelReport(requireNonNull(session.pendingRequests.find(finished.requestId)))
                    .lastQuantity(finished.canceledCount);
            outbox.sendOrderMessage(session);
            requests.completeRequest(session);
        }
    }

    private void cancelOrder(SessionState session, long requestId, long firstOrderId) {
        Order order = session.getOwnOrders().findByFirstOrderId(firstOrderId);
        if (order != null && order.isOpen() && session.sideCancels.tryAddOrder(requestId, firstOrderId)) {
            requests.forwardOwnCancel(
                    session, Action.CANCEL, firstOrderId, order.read().symbol());
        }
    }
}
