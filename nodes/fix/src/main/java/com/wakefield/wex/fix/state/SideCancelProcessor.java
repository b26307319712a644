package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.fix.message.FixReason;
import com.wakefield.wex.fix.orders.ClOrdIdSet;
import com.wakefield.wex.fix.orders.Order;
import com.wakefield.wex.fix.orders.OrderTable;
import com.wakefield.wex.fix.orders.SideCancels;
import com.wakefield.wex.fix.orders.SideIndex;
import com.wakefield.wex.fix.orders.UnsentCancels.Batch;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.SideMasks;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongArrayQueue;

/**
 * Runs the mass cancels with a Side, unless {@link FixState#forwardsSideMasks}; see {@link SideCancels}. Each method
 * changes the selected pending request.
 *
 * <p>A window of cancels bounds the work of an input. When an order closes, the next of its batch is canceled, or else
 * one of the oldest batch. So every batch has a cancel in flight, and a partition that is down stops only its own.
 */
final class SideCancelProcessor {
    private static final int WINDOW_SIZE = 1_024;
    private static final long NO_BATCH = 0;

    private final Outbox outbox;
    private final RequestProcessor requests;

    SideCancelProcessor(Outbox outbox, RequestProcessor requests) {
        this.outbox = outbox;
        this.requests = requests;
    }

    /** Returns whether {@code input} is a mass cancel with a Side that must never reach a partition. */
    static boolean isSideCancel(FixRequestInputDecoder input) {
        return input.request().action() == Action.MASS_CANCEL
                && input.side() != 0
                && SideMasks.decodeFlags(input.request().flags()) == SideMasks.ALL;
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
        LongArrayList lists = detachLists(session, input, order -> !session.awaitsReplay(order));
        if (input.refusalReason() != 0 && lists.isEmpty()) {
            return false;
        }
        session.pendingRequests.add(input, 0, clOrdIdKey, 0, symbol);
        session.sideCancels.addRequest(requestId).isPartitionReplayed = !Booleans.decode(input.precedesReplay());
        // The answer to the marker also shows when the symbol's partition has been replayed.
        if (clOrdIdKey != ClOrdIdSet.NO_KEY || Booleans.decode(input.precedesReplay())) {
            requests.forwardDigestMarker(session, input.clOrdId(), symbol);
        }
        startBatches(session, requestId, lists);
        continueRequests(session);
        return true;
    }

    /** Lets the mass cancel {@code pending} cover the orders that have waited for the replay of {@code partitions}. */
    void coverReplayedOrders(SessionState session, FixRequestInputDecoder pending, IntPredicate partitions) {
        SideCancels.Progress progress =
                session.sideCancels.getProgress(pending.request().requestId());
        if (!progress.isDuplicate) {
            LongArrayList lists = detachLists(
                    session, pending, order -> !order.hasKnownTerms() && partitions.test(order.getPartition()));
            progress.isPartitionReplayed |= pending.request().symbol() != Symbols.ALL && !lists.isEmpty();
            startBatches(session, progress.requestId, lists);
        }
    }

    /** The partition of {@code symbol} has been replayed, so its mass cancels have found all their orders. */
    void onSymbolReplayed(SessionState session, long symbol) {
        for (long requestId : session.sideCancels.getRequestIds()) {
            if (requireNonNull(session.pendingRequests.find(requestId))
                            .request()
                            .symbol()
                    == symbol) {
                session.sideCancels.getProgress(requestId).isPartitionReplayed = true;
            }
        }
    }

    private static LongArrayList detachLists(
            SessionState session, FixRequestInputDecoder input, Predicate<Order> oldestOrderFilter) {
        OrderTable orders = session.getOwnOrders();
        return orders.getSideIndex()
                .detachLists(
                        input.request().symbol(),
                        input.side(),
                        firstOrderId ->
                                oldestOrderFilter.test(requireNonNull(orders.findByFirstOrderId(firstOrderId))));
    }

    private void startBatches(SessionState session, long requestId, LongArrayList lists) {
        SideIndex index = session.getOwnOrders().getSideIndex();
        Queue<Batch> batches = new ArrayDeque<>();
        lists.forEachLong(list -> {
            Batch batch = session.unsentCancels.createBatch(requestId, index.getSymbol(list), list);
            if (cancelNextOrder(session, batch)) {
                batches.add(batch);
            }
        });
        while (!batches.isEmpty() && session.sideCancels.getOrderCount() < WINDOW_SIZE) {
            Batch batch = batches.remove();
            if (cancelNextOrder(session, batch)) {
                batches.add(batch);
            }
        }
    }

    /** An order from before the loss of the journal has been replayed. It precedes every request. */
    void onReplayedOrder(SessionState session, int partition, long firstOrderId, long symbol, byte side) {
        // The end of a first replay covers its orders.
        for (long requestId : session.isReplayed(partition) ? session.sideCancels.getRequestIds() : Set.<Long>of()) {
            FixRequestInputDecoder input = requireNonNull(session.pendingRequests.find(requestId));
            if (SideIndex.coversSide(input.side(), side)
                    && (input.request().symbol() == Symbols.ALL
                            || input.request().symbol() == symbol)) {
                cancelOrder(session, requestId, NO_BATCH, firstOrderId, symbol);
                return;
            }
        }
        OrderTable orders = session.getOwnOrders();
        orders.indexSide(requireNonNull(orders.findByFirstOrderId(firstOrderId)));
    }

    /** Call this at the end of each input that can close orders. */
    void continueRequests(SessionState session) {
        LongArrayQueue batchIds = session.sideCancels.getClosedBatchIds();
        while (!batchIds.isEmpty()) {
            Batch batch = session.unsentCancels.findBatch(batchIds.removeLong());
            if (batch != null) {
                cancelNextOrder(session, batch);
            }
        }
        answerFinishedRequests(session);
    }

    private void answerFinishedRequests(SessionState session) {
        if (session.sideCancels.getRequestIds().isEmpty()) {
            return;
        }
        boolean mayHaveUnknownOrders =
                requests.isBeforeV5() ? session.mayHaveUnknownOrdersInV4() : !session.hasReplayedDay;
        for (SideCancels.Progress finished = session.sideCancels.pollFinished(mayHaveUnknownOrders);
                finished != null;
                finished = session.sideCancels.pollFinished(mayHaveUnknownOrders)) {
            FixRequestInputDecoder input = requireNonNull(session.pendingRequests.find(finished.requestId));
            if (finished.isDuplicate) {
                requests.answerDuplicate(session, input);
            } else {
                requests.startMassCancelReport(session, input).lastQuantity(finished.canceledCount);
                outbox.sendOrderMessage(session);
            }
            requests.completeRequest(session);
        }
    }

    /** Returns whether {@code batch} has further orders. */
    private boolean cancelNextOrder(SessionState session, Batch batch) {
        SideIndex index = session.getOwnOrders().getSideIndex();
        if (!index.isEmpty(batch.list())) {
            cancelOrder(session, batch.requestId(), batch.id(), index.removeOldestOrder(batch.list()), batch.symbol());
        }
        if (!index.isEmpty(batch.list())) {
            return true;
        }
        index.freeList(batch.list());
        session.unsentCancels.removeBatch(batch);
        return false;
    }

    private void cancelOrder(SessionState session, long requestId, long batchId, long firstOrderId, long symbol) {
        session.sideCancels.addOrder(requestId, batchId, firstOrderId);
        String clOrdId = requireNonNull(session.pendingRequests.find(requestId)).clOrdId();
        requests.forwardOwnCancel(session, Action.CANCEL, clOrdId, firstOrderId, symbol);
    }
}
