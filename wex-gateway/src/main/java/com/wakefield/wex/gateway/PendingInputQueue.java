package com.wakefield.wex.gateway;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.transport.SlotQueue;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.agrona.BitUtil;

/**
 * The inputs of one session that wait for one partition, in order of arrival. Orders leave when they have waited too
 * long. Cancels never do: they move to a second queue that precedes the first, so that expiry only looks at a head.
 */
final class PendingInputQueue {
    private static final int ARRIVAL_OFFSET = BitUtil.align(Requests.INPUT_FRAME_LENGTH, Long.BYTES);
    static final int SLOT_LENGTH = ARRIVAL_OFFSET + Long.BYTES;

    /** Growing one array for a flood of cancels would pause the gateway for all members. */
    private static final int MAX_CHUNK_SIZE = 1024;

    /** Receives an input, which is valid during the call. */
    interface InputConsumer {
        void accept(OrderInputDecoder input, long arrivalNs);
    }

    private final ArrayDeque<SlotQueue> overdueCancelChunks = new ArrayDeque<>(0);
    private SlotQueue recentInputs = new SlotQueue(SLOT_LENGTH, 1, 0);
    private final Frame frame = new Frame();
    private final OrderInputDecoder decoder = new OrderInputDecoder();
    private int size;

    int size() {
        return size;
    }

    void trimCapacity() {
        recentInputs.trimCapacity();
    }

    void add(OrderInputDecoder input, long arrivalNs) {
        int offset = recentInputs.addSlot();
        recentInputs
                .getBuffer()
                .putBytes(offset, input.buffer(), input.offset() - Frame.HEADER_LENGTH, Requests.INPUT_FRAME_LENGTH);
        recentInputs.getBuffer().putLong(offset + ARRIVAL_OFFSET, arrivalNs);
        size++;
    }

    /** Removes the orders that arrived before {@code minArrivalNs}, and passes them to {@code onExpired}. */
    void expireOrders(long minArrivalNs, InputConsumer onExpired) {
        while (!recentInputs.isEmpty() && getArrivalNs(recentInputs) < minArrivalNs) {
            if (Requests.isCancel(decodeHead(recentInputs).request().action())) {
                moveToOverdueCancels();
            } else {
                removeHead(recentInputs, onExpired);
            }
        }
    }

    /** Removes the oldest input and passes it to {@code consumer}. */
    void removeOldest(InputConsumer consumer) {
        SlotQueue chunk = overdueCancelChunks.peekFirst();
        removeHead(chunk == null ? recentInputs : chunk, consumer);
        if (chunk != null && chunk.isEmpty()) {
            overdueCancelChunks.removeFirst();
        }
    }

    /** Removes the inputs that {@code filter} does not accept. */
    void retainInputs(Predicate<RequestDecoder> filter) {
        for (int remaining = overdueCancelChunks.size(); remaining > 0; remaining--) {
            SlotQueue chunk = retainInputs(overdueCancelChunks.removeFirst(), filter);
            if (!chunk.isEmpty()) {
                overdueCancelChunks.addLast(chunk);
            }
        }
        recentInputs = retainInputs(recentInputs, filter);
    }

    private SlotQueue retainInputs(SlotQueue source, Predicate<RequestDecoder> filter) {
        SlotQueue retained = new SlotQueue(SLOT_LENGTH, Math.max(1, source.size()), 0);
        while (!source.isEmpty()) {
            if (filter.test(decodeHead(source).request())) {
                moveHead(source, retained);
            } else {
                source.removeSlots(1);
                size--;
            }
        }
        return retained;
    }

    private void moveToOverdueCancels() {
        SlotQueue chunk = overdueCancelChunks.peekLast();
        if (chunk == null || chunk.size() == MAX_CHUNK_SIZE) {
            chunk = new SlotQueue(SLOT_LENGTH, chunk == null ? 1 : MAX_CHUNK_SIZE, 0);
            overdueCancelChunks.addLast(chunk);
        }
        moveHead(recentInputs, chunk);
    }

    private static void moveHead(SlotQueue source, SlotQueue destination) {
        int offset = destination.addSlot();
        destination.getBuffer().putBytes(offset, source.getBuffer(), source.getHeadOffset(), SLOT_LENGTH);
        source.removeSlots(1);
    }

    private void removeHead(SlotQueue queue, InputConsumer consumer) {
        consumer.accept(decodeHead(queue), getArrivalNs(queue));
        queue.removeSlots(1);
        size--;
    }

    private OrderInputDecoder decodeHead(SlotQueue queue) {
        return frame.wrap(queue.getBuffer(), queue.getHeadOffset()).decode(decoder);
    }

    private static long getArrivalNs(SlotQueue queue) {
        return queue.getBuffer().getLong(queue.getHeadOffset() + ARRIVAL_OFFSET);
    }
}
