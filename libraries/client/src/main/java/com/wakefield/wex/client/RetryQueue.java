package com.wakefield.wex.client;

import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderRequestEncoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.transport.Connection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Long2ObjectHashMap;

/** Decides when a request is answered, and what is safe to send after a new login. */
final class RetryQueue {
    private final UnansweredRequests requests;
    private final DeadlineClock deadlineClock;
    private final OrderRequestEncoder encoder = new OrderRequestEncoder();
    private final Long2ObjectHashMap<MassCancel> massCancelsByRequestId = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Attributes> attributesByRequestId = new Long2ObjectHashMap<>();

    private long highestOrderId;
    private long highestSentOrderId;
    private long firstUnsentRequestId;

    /** The unsent requests before this one are all cancels. */
    private long firstUnsentOrderRequestId;

    /** An order that the library answers itself instead of sending it. */
    record Withdrawal(RequestDecoder request, Attributes attributes, Reason reason) {}

    /** The order that a cancel or replace names. */
    private record Target(long symbol, long firstOrderId) {
        Target(RequestDecoder request) {
            this(request.symbol(), request.firstOrderId());
        }

        // A record's own methods are linked at their first use, which would delay a failover's cancels.
        @Override
        public boolean equals(Object other) {
            return other instanceof Target target && symbol == target.symbol && firstOrderId == target.firstOrderId;
        }

        @Override
        public int hashCode() {
            return Long.hashCode(31 * symbol + firstOrderId);
        }
    }

    private static final class MassCancel {
        private final BitSet answeredPartitions = new BitSet();
        private final boolean isForAllPartitions;
        private final boolean isNew;
        private int firstLoginNumber;

        MassCancel(boolean isForAllPartitions, boolean isNew) {
            this.isForAllPartitions = isForAllPartitions;
            this.isNew = isNew;
        }
    }

    /** {@code highestSentOrderId} is that of the session's earlier processes, or 0. */
    RetryQueue(long firstRequestId, long highestSentOrderId, DeadlineClock deadlineClock) {
        this.deadlineClock = deadlineClock;
        this.highestOrderId = highestSentOrderId;
        this.highestSentOrderId = highestSentOrderId;
        this.requests = new UnansweredRequests(firstRequestId);
        this.firstUnsentRequestId = firstRequestId;
    }

    int size() {
        return requests.size();
    }

    long getNextRequestId() {
        return requests.getNextRequestId();
    }

    /** Returns the highest ID of an enter or replace that was written to any connection. */
    long getHighestSentOrderId() {
        return highestSentOrderId;
    }

    long getHighestOrderId() {
        return highestOrderId;
    }

    /**
     * Stores {@code request} under the next request ID, and returns a view of the copy.
     *
     * @param isNew whether a mass cancel is not the application's retry of an earlier one, so that it covers every
     *     earlier order whatever a partition's mark is
     */
    StoredRequest add(RequestDecoder request, Attributes attributes, boolean isNew, long nowNs) {
        long requestId = getNextRequestId();
        if (request.action() != Action.CANCEL) {
            highestOrderId = Math.max(highestOrderId, request.orderId());
        }
        if (request.action() == Action.MASS_CANCEL) {
            massCancelsByRequestId.put(requestId, new MassCancel(Requests.isForAllPartitions(request), isNew));
        }
        if (!attributes.isEmpty()) {
            attributesByRequestId.put(requestId, attributes.copy());
        }
        return requests.add(request, nowNs, highestOrderId);
    }

    /** Appends the newest request to {@code connection}, which has all earlier ones. */
    void send(StoredRequest request, Connection connection, int loginNumber) {
        appendRequest(request, connection, loginNumber);
        firstUnsentRequestId = getNextRequestId();
    }

    void onAnswer(ReportDecoder answer, int partitionCount) {
        if (massCancelsByRequestId.isEmpty() || isLastAnswer(answer, partitionCount)) {
            requests.remove(answer.requestId());
            if (!attributesByRequestId.isEmpty()) {
                attributesByRequestId.remove(answer.requestId());
            }
        }
    }

    /** Returns an order that was not sent. The caller must answer it before it adds a request. */
    Withdrawal withdraw(long requestId, Reason reason) {
        RequestDecoder request = requests.get(requestId).getRequest();
        return new Withdrawal(request, getAttributes(request), reason);
    }

    /** Returns whether a later {@link #findUnsentStaleOrders} can find any. */
    boolean mayHaveUnsentOrders() {
        return Math.max(firstUnsentRequestId, firstUnsentOrderRequestId) < getNextRequestId();
    }

    /** Returns the {@link StaleOrders} that were never sent. The caller must answer them. */
    List<Withdrawal> findUnsentStaleOrders(long minCreationNs) {
        List<StoredRequest> unsent = requests.copyFrom(Math.max(firstUnsentRequestId, firstUnsentOrderRequestId));
        Reason[] reasons = StaleOrders.findReasons(unsent, firstUnsentRequestId, minCreationNs);
        List<Withdrawal> withdrawals = new ArrayList<>();
        firstUnsentOrderRequestId = getNextRequestId();
        for (int index = 0; index < unsent.size(); index++) {
            RequestDecoder request = unsent.get(index).getRequest();
            if (reasons[index] != Reason.NONE) {
                withdrawals.add(new Withdrawal(request, getAttributes(request), reasons[index]));
            } else if (!Requests.isCancel(request.action())) {
                firstUnsentOrderRequestId = Math.min(firstUnsentOrderRequestId, request.requestId());
            }
        }
        return withdrawals;
    }

    /**
     * Appends the unanswered requests to {@code connection}, in their original order. The login has named
     * {@link #getHighestSentOrderId}, so an order that was sent before only gets its outcome, and cannot trade.
     *
     * @return the orders that were left out, which the caller must answer
     */
    List<Withdrawal> resend(Connection connection, int loginNumber, long minCreationNs) {
        List<StoredRequest> unanswered = requests.copyFrom(Long.MIN_VALUE);
        Reason[] reasons = StaleOrders.findReasons(unanswered, firstUnsentRequestId, minCreationNs);
        if (hasPartialCancel(unanswered)) {
            recordNextReplaceIds(unanswered);
        }
        List<Withdrawal> withdrawals = new ArrayList<>();
        for (int index = 0; index < unanswered.size(); index++) {
            RequestDecoder request = unanswered.get(index).getRequest();
            if (reasons[index] != Reason.NONE && request.requestId() >= firstUnsentRequestId) {
                withdrawals.add(new Withdrawal(request, getAttributes(request), reasons[index]));
                continue;
            }
            appendRequest(unanswered.get(index), connection, loginNumber);
            if (isPartialCancel(request)) {
                // Otherwise, repeating a partial cancel would undo a later replace that has already taken effect.
                encoder.request().orderId(requests.get(request.requestId()).getNextReplaceId());
            }
        }
        firstUnsentRequestId = getNextRequestId();
        return withdrawals;
    }

    private Attributes getAttributes(RequestDecoder request) {
        Attributes attributes = attributesByRequestId.isEmpty() ? null : attributesByRequestId.get(request.requestId());
        return attributes == null ? Attributes.NONE : attributes;
    }

    private void appendRequest(StoredRequest stored, Connection connection, int loginNumber) {
        RequestDecoder request = stored.getRequest();
        Attributes attributes = getAttributes(request);
        deadlineClock.appendWriteTime();
        Requests.copy(
                request,
                connection
                        .append(encoder, attributes.getLength())
                        .deadlineNs(deadlineClock.computeDeadlineNs())
                        .request());
        attributes.copyTo(encoder.buffer(), encoder.limit());
        if (Requests.isCancel(request.action())) {
            // The gateway does not know the orders that were withdrawn, or refused on an earlier connection.
            encoder.highestSentOrderId(stored.getHighestOrderId());
        } else {
            highestSentOrderId = Math.max(highestSentOrderId, request.orderId());
        }
        MassCancel massCancel =
                request.action() == Action.MASS_CANCEL ? massCancelsByRequestId.get(request.requestId()) : null;
        if (massCancel != null && massCancel.isNew) {
            if (massCancel.firstLoginNumber == 0) {
                // No order can follow the last ID, and one that has this ID is covered only as an earlier login's.
                massCancel.firstLoginNumber = request.orderId() == Long.MAX_VALUE ? Integer.MAX_VALUE : loginNumber;
            }
            // The sign says that the login had this clientId.
            encoder.firstLoginNumber(-massCancel.firstLoginNumber);
        }
    }

    /** A mass cancel for all symbols needs an answer from each partition, unless the gateway has rejected it. */
    private boolean isLastAnswer(ReportDecoder answer, int partitionCount) {
        MassCancel massCancel = massCancelsByRequestId.get(answer.requestId());
        if (massCancel == null) {
            return true;
        }
        massCancel.answeredPartitions.set(answer.partition());
        if (massCancel.isForAllPartitions
                && answer.reportSequence() != 0
                && massCancel.answeredPartitions.cardinality() < partitionCount) {
            return false;
        }
        massCancelsByRequestId.remove(answer.requestId());
        return true;
    }

    private static boolean hasPartialCancel(List<StoredRequest> unanswered) {
        for (StoredRequest stored : unanswered) {
            if (isPartialCancel(stored.getRequest())) {
                return true;
            }
        }
        return false;
    }

    private static boolean isPartialCancel(RequestDecoder request) {
        return request.action() == Action.CANCEL && request.quantity() > 0;
    }

    /**
     * Stores with each partial cancel the first later replace of its order that was sent and not answered. A copy of
     * that replace may get UNAVAILABLE, and leave this queue, before the partial cancel is resent for the last time.
     */
    private void recordNextReplaceIds(List<StoredRequest> unanswered) {
        Map<Target, NavigableSet<Long>> replaceIdsByTarget = new HashMap<>();
        for (int index = unanswered.size() - 1; index >= 0; index--) {
            RequestDecoder request = unanswered.get(index).getRequest();
            if (request.action() == Action.REPLACE && request.requestId() < firstUnsentRequestId) {
                replaceIdsByTarget
                        .computeIfAbsent(new Target(request), target -> new TreeSet<>())
                        .add(request.orderId());
            } else if (isPartialCancel(request)) {
                StoredRequest stored = requests.get(request.requestId());
                // A lower ID is the retry of a replace that preceded the cancel.
                Long replaceId = replaceIdsByTarget
                        .getOrDefault(new Target(request), Collections.emptyNavigableSet())
                        .higher(stored.getHighestOrderId());
                if (stored.getNextReplaceId() == 0 && replaceId != null) {
                    stored.setNextReplaceId(replaceId);
                }
            }
        }
    }
}
