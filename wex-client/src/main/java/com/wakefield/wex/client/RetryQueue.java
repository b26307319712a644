package com.wakefield.wex.client;

import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderRequestEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.transport.Connection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/** Decides when a request is answered, and what is safe to resend after a new login. */
final class RetryQueue {
    private final UnansweredRequests requests;
    private final Long2ObjectHashMap<BitSet> answeredPartitionsByRequestId = new Long2ObjectHashMap<>();

    // A repeat is a request that the application sent with an order ID that did not increase.
    private final LongHashSet repeatRequestIds = new LongHashSet();
    private final Long2ObjectHashMap<Repeats> repeatsByOrderId = new Long2ObjectHashMap<>();
    private long highestOrderId;

    // A gateway's refusal of an enter is lost with its connection, but the NOT_OPEN of the cancel after it is replayed.
    private final Long2LongHashMap notOpenRequestIdsByOrderId = new Long2LongHashMap(Long.MIN_VALUE);
    private final long firstRequestId;
    private long firstRequestIdOfConnection;

    private static final class Repeats {
        private int unansweredCount;
        private boolean refused;
    }

    RetryQueue(long firstRequestId) {
        this.firstRequestId = firstRequestId;
        this.requests = new UnansweredRequests(firstRequestId);
    }

    int size() {
        return requests.size();
    }

    long getNextRequestId() {
        return requests.getNextRequestId();
    }

    long getHighestOrderId() {
        return highestOrderId;
    }

    /** Stores {@code request} under the next request ID, and returns a view of the copy. */
    RequestDecoder add(RequestDecoder request) {
        long requestId = getNextRequestId();
        if (request.action() != Action.CANCEL) {
            if (request.orderId() > highestOrderId) {
                highestOrderId = request.orderId();
            } else {
                repeatRequestIds.add(requestId);
                repeatsByOrderId.computeIfAbsent(request.orderId(), orderId -> new Repeats()).unansweredCount++;
            }
        }
        if (Requests.isForAllPartitions(request)) {
            answeredPartitionsByRequestId.put(requestId, new BitSet());
        }
        return requests.add(request);
    }

    void onConnectionOpen() {
        firstRequestIdOfConnection = getNextRequestId();
    }

    void onAnswer(ReportDecoder answer, int partitionCount) {
        if (!answeredPartitionsByRequestId.isEmpty() && !isLastAnswer(answer, partitionCount)) {
            return;
        }
        requests.remove(answer.requestId());
        boolean isForEarlierConnection =
                answer.requestId() < firstRequestIdOfConnection && answer.requestId() >= firstRequestId;
        if (isForEarlierConnection && answer.reportType() == ReportType.NOT_OPEN) {
            notOpenRequestIdsByOrderId.put(answer.firstOrderId(), answer.requestId());
        }
        Repeats repeats = repeatsByOrderId.isEmpty() ? null : repeatsByOrderId.get(answer.orderId());
        if (repeats != null) {
            repeats.refused |= answer.reportType() == ReportType.BUSY
                    || (answer.reportType() == ReportType.REJECTED && answer.reportSequence() == 0);
            if (repeatRequestIds.remove(answer.requestId()) && --repeats.unansweredCount == 0) {
                repeatsByOrderId.remove(answer.orderId());
            }
        }
    }

    /**
     * Appends the unanswered requests to {@code connection}, in their original order.
     *
     * @return the orders that were left out, because an answer has already said that they have no effect
     */
    List<RequestDecoder> resend(Connection connection) {
        List<RequestDecoder> unanswered = requests.copyAll();
        List<RequestDecoder> omitted = new ArrayList<>();
        long[] nextOrderIds = findNextOrderIds(unanswered);
        OrderRequestEncoder encoder = new OrderRequestEncoder();
        for (int index = 0; index < unanswered.size(); index++) {
            RequestDecoder request = unanswered.get(index);
            if (isRefusedRepeat(request) || precedesItsNotOpenAnswer(request)) {
                omitted.add(request);
                continue;
            }
            RequestEncoder copy =
                    Requests.copy(request, connection.append(encoder).request());
            if (request.action() == Action.CANCEL && request.quantity() > 0) {
                // Otherwise, repeating a partial cancel would undo a later replace that has already taken effect.
                copy.orderId(nextOrderIds[index]);
            }
        }
        notOpenRequestIdsByOrderId.clear();
        return omitted;
    }

    private boolean isRefusedRepeat(RequestDecoder request) {
        Repeats repeats = repeatsByOrderId.get(request.orderId());
        return repeats != null && repeats.refused && !Requests.isCancel(request.action());
    }

    private boolean precedesItsNotOpenAnswer(RequestDecoder request) {
        return request.action() == Action.ENTER
                && request.requestId() < notOpenRequestIdsByOrderId.get(request.orderId());
    }

    /** A mass cancel for all symbols needs an answer from each partition, unless the gateway has rejected it. */
    private boolean isLastAnswer(ReportDecoder answer, int partitionCount) {
        BitSet answeredPartitions = answeredPartitionsByRequestId.get(answer.requestId());
        if (answeredPartitions == null) {
            return true;
        }
        answeredPartitions.set(answer.partition());
        if (answer.reportSequence() != 0 && answeredPartitions.cardinality() < partitionCount) {
            return false;
        }
        answeredPartitionsByRequestId.remove(answer.requestId());
        return true;
    }

    /** Returns, for each request, the first new order ID among the requests after it, or 0. */
    private long[] findNextOrderIds(List<RequestDecoder> unanswered) {
        long[] nextOrderIds = new long[unanswered.size()];
        for (int index = unanswered.size() - 1; index > 0; index--) {
            RequestDecoder request = unanswered.get(index);
            boolean hasNewOrderId =
                    request.action() != Action.CANCEL && !repeatRequestIds.contains(request.requestId());
            nextOrderIds[index - 1] = hasNewOrderId ? request.orderId() : nextOrderIds[index];
        }
        return nextOrderIds;
    }
}
