package com.wakefield.wex.client;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.transport.SlotQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The requests that a session must resend if its connection fails, indexed by their consecutive request IDs. */
final class UnansweredRequests {
    private static final int MIN_SLOTS_BEFORE_EVICTION = 4096;

    private final SlotQueue slots;
    private final StoredRequest view = new StoredRequest();

    // Requests that wait for a partition that is down. In the queue they would retain all later, answered slots.
    private final TreeMap<Long, StoredRequest> evictedRequests = new TreeMap<>();
    private int queuedCount;

    UnansweredRequests(long firstRequestId) {
        slots = new SlotQueue(StoredRequest.LENGTH, 64, firstRequestId);
    }

    int size() {
        return queuedCount + evictedRequests.size();
    }

    long getNextRequestId() {
        return slots.getTailSequence();
    }

    /** Stores {@code request} under the next request ID, and returns a view of the copy. */
    StoredRequest add(RequestDecoder request, long nowNs, long highestOrderId) {
        long requestId = getNextRequestId();
        slots.addSlot();
        queuedCount++;
        return getSlot(requestId).initialize(request, requestId, nowNs, highestOrderId);
    }

    /** Returns a view of the unanswered request {@code requestId}, through which it can be changed. */
    StoredRequest get(long requestId) {
        return requestId < slots.getHeadSequence()
                ? requireNonNull(evictedRequests.get(requestId))
                : getSlot(requestId);
    }

    /** Removes request {@code requestId} if it is present. */
    void remove(long requestId) {
        if (requestId < slots.getHeadSequence()) {
            evictedRequests.remove(requestId);
        } else if (requestId < slots.getTailSequence() && getSlot(requestId).isUnanswered()) {
            getSlot(requestId).markAnswered();
            queuedCount--;
            trimQueue();
        }
    }

    /** Returns a copy of each request from {@code firstRequestId} on, in the order in which they were added. */
    List<StoredRequest> copyFrom(long firstRequestId) {
        List<StoredRequest> requests =
                new ArrayList<>(evictedRequests.tailMap(firstRequestId).values());
        long endRequestId = slots.getTailSequence();
        for (long id = Math.max(firstRequestId, slots.getHeadSequence()); id < endRequestId; id++) {
            if (getSlot(id).isUnanswered()) {
                requests.add(getSlot(id).copy());
            }
        }
        return requests;
    }

    private void trimQueue() {
        while (!slots.isEmpty()) {
            long requestId = slots.getHeadSequence();
            if (getSlot(requestId).isUnanswered()) {
                if (slots.size() < MIN_SLOTS_BEFORE_EVICTION + 4 * queuedCount) {
                    return;
                }
                evictedRequests.put(requestId, getSlot(requestId).copy());
                queuedCount--;
            }
            slots.removeSlots(1);
        }
    }

    private StoredRequest getSlot(long requestId) {
        return view.wrap(slots.getBuffer(), slots.getOffset(requestId));
    }
}
