package com.wakefield.wex.client;

import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.transport.SlotQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** The requests that a session must resend if its connection fails, indexed by their consecutive request IDs. */
final class UnansweredRequests {
    private static final int UNANSWERED_FLAG_OFFSET = RequestDecoder.ENCODED_LENGTH;
    private static final int SLOT_LENGTH = BitUtil.align(UNANSWERED_FLAG_OFFSET + 1, Long.BYTES);
    private static final int MIN_SLOTS_BEFORE_EVICTION = 4096;

    private final SlotQueue slots;
    private final RequestEncoder encoder = new RequestEncoder();
    private final RequestDecoder decoder = new RequestDecoder();

    // Requests that wait for a partition that is down. In the queue they would retain all later, answered slots.
    private final TreeMap<Long, RequestDecoder> evictedRequests = new TreeMap<>();
    private int queuedCount;

    UnansweredRequests(long firstRequestId) {
        slots = new SlotQueue(SLOT_LENGTH, 64, firstRequestId);
    }

    int size() {
        return queuedCount + evictedRequests.size();
    }

    long getNextRequestId() {
        return slots.getTailSequence();
    }

    /** Stores {@code request} under the next request ID, and returns a view of the copy. */
    RequestDecoder add(RequestDecoder request) {
        long requestId = getNextRequestId();
        int offset = slots.addSlot();
        Requests.copy(request, encoder.wrap(slots.getBuffer(), offset)).requestId(requestId);
        slots.getBuffer().putByte(offset + UNANSWERED_FLAG_OFFSET, (byte) 1);
        queuedCount++;
        return decoder.wrap(slots.getBuffer(), offset);
    }

    /** Removes request {@code requestId} if it is present. */
    void remove(long requestId) {
        if (requestId < slots.getHeadSequence()) {
            evictedRequests.remove(requestId);
        } else if (requestId < slots.getTailSequence() && isUnanswered(requestId)) {
            slots.getBuffer().putByte(slots.getOffset(requestId) + UNANSWERED_FLAG_OFFSET, (byte) 0);
            queuedCount--;
            trimQueue();
        }
    }

    /** Returns a copy of each request, in the order in which they were added. */
    List<RequestDecoder> copyAll() {
        List<RequestDecoder> requests = new ArrayList<>(evictedRequests.values());
        for (long requestId = slots.getHeadSequence(); requestId < slots.getTailSequence(); requestId++) {
            if (isUnanswered(requestId)) {
                requests.add(copyRequest(requestId));
            }
        }
        return requests;
    }

    private void trimQueue() {
        while (!slots.isEmpty()) {
            long requestId = slots.getHeadSequence();
            if (isUnanswered(requestId)) {
                if (slots.size() < MIN_SLOTS_BEFORE_EVICTION + 4 * queuedCount) {
                    return;
                }
                evictedRequests.put(requestId, copyRequest(requestId));
                queuedCount--;
            }
            slots.removeSlots(1);
        }
    }

    private boolean isUnanswered(long requestId) {
        return slots.getBuffer().getByte(slots.getOffset(requestId) + UNANSWERED_FLAG_OFFSET) != 0;
    }

    private RequestDecoder copyRequest(long requestId) {
        byte[] bytes = new byte[RequestDecoder.ENCODED_LENGTH];
        slots.getBuffer().getBytes(slots.getOffset(requestId), bytes);
        return new RequestDecoder().wrap(new UnsafeBuffer(bytes), 0);
    }
}
