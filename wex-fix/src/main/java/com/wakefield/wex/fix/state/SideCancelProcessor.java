package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.fix.message.FixReason;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import java.util.Arrays;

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

    /** Returns false if {@code input} must be refused. Orders prove a symbol that the shard's reference data lacks. */
    boolean tryStart(SessionState session, FixRequestInputDecoder input, long clOrdIdKey) {
        if (input.refusalReason() == FixReason.UNSUPPORTED_INSTRUCTION.getCode()) {
            return false;
        }
        long symbol = input.request().symbol();
        long requestId = session.getNextRequestId();
        long[] firstOrderIds = Arrays.stream(
                        session.sideIndex.removeOrderIds(session.getOwnOrders(), symbol, input.side(), requestId))
                .filter(firstOrderId -> needsCancel(session, firstOrderId))
                .toArray();
        if (input.refusalReason() != 0 && firstOrderIds.length == 0) {
            return false;
        }
        session.pendingRequests.add(input, 0, clOrdIdKey, 0, symbol);
        session.sideCancels.addRequest(requestId);
        String clOrdId = input.clOrdId();
        for (long firstOrderId : firstOrderIds) {
            cancelOrder(session, requestId, clOrdId, firstOrderId);
        }
        answerFinishedRequests(session);
        return true;
    }

    /** An order from before the loss of the journal has been replayed. It precedes every request. */
    void onReplayedOrder(SessionState session, long firstOrderId, long symbol, byte side) {
        session.sideIndex.invalidate();
        for (long requestId : session.sideCancels.getRequestIds()) {
            FixRequestInputDecoder input = requireNonNull(session.pendingRequests.find(requestId));
            if (SideIndex.coversSide(input.side(), side)
                    && (input.request().symbol() == Symbols.ALL
                            || input.request().symbol() == symbol)) {
                cancelOrder(session, requestId, input.clOrdId(), firstOrderId);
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

    private static boolean needsCancel(SessionState session, long firstOrderId) {
        Order order = session.getOwnOrders().findByFirstOrderId(firstOrderId);
        return order != null && order.isOpen() && !session.sideCancels.hasOrder(firstOrderId);
    }

    private void cancelOrder(SessionState session, long requestId, String clOrdId, long firstOrderId) {
        Order order = requireNonNull(session.getOwnOrders().findByFirstOrderId(firstOrderId));
        session.sideCancels.addOrder(requestId, firstOrderId);
        requests.forwardOwnCancel(
                session, Action.CANCEL, clOrdId, firstOrderId, order.read().symbol());
    }
}
