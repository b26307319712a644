package com.wakefield.wex.gateway.forwarding;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.transport.SlotQueue;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/**
 * The inputs of one session that wait for one partition, in order of arrival. Orders leave when they have waited too
 * long. Cancels never do: they move to a second queue that precedes the first, so that expiry only looks at a head.
 */
final class PendingInputQueue {
    private static final int ARRIVAL_OFFSET = InputSlots.FRAME_AREA_LENGTH;
    static final int SLOT_LENGTH = ARRIVAL_OFFSET + Long.BYTES;

    /** Receives an input, which is valid during the call. */
    interface InputConsumer {
        void accept(OrderInputDecoder input, long arrivalNs);
    }

    /** Tests an input, which is valid during the call. */
    interface InputPredicate {
        boolean test(OrderInputDecoder input, long arrivalNs);
    }

    private final ChunkedSlotQueue overdueCancels = new ChunkedSlotQueue(SLOT_LENGTH);
    private final SlotQueue recentInputs = new SlotQueue(SLOT_LENGTH, 1, 0);
    private final InputSlots recentFrames = new InputSlots(recentInputs);
    private final Frame frame = new Frame();
    private final OrderInputDecoder decoder = new OrderInputDecoder();

    int size() {
        return overdueCancels.size() + recentInputs.size();
    }

    boolean hasOverdueCancel() {
        return overdueCancels.size() > 0;
    }

    void trimCapacity() {
        recentFrames.trimCapacity();
    }

    void clear() {
        overdueCancels.clear();
        recentFrames.clear();
    }

    void add(OrderInputDecoder input, long arrivalNs) {
        int offset = recentFrames.addFrame(input.buffer(), input.offset() - Frame.HEADER_LENGTH);
        recentInputs.getBuffer().putLong(offset + ARRIVAL_OFFSET, arrivalNs);
    }

    /** Removes the oldest orders while {@code isOverdue} holds, and passes them to {@code onExpired}. */
    void expireOrders(InputPredicate isOverdue, InputConsumer onExpired) {
        while (!recentInputs.isEmpty()) {
            OrderInputDecoder input = decodeRecentInput();
            if (!isOverdue.test(input, getRecentArrivalNs())) {
                return;
            }
            if (Requests.isCancel(input.request().action())) {
                // A cancel has no attributes, so its slot holds its frame.
                overdueCancels.add(recentInputs.getBuffer(), recentInputs.getHeadOffset());
            } else {
                onExpired.accept(input, getRecentArrivalNs());
            }
            recentFrames.removeHead();
        }
    }

    /** Removes the oldest input and passes it to {@code consumer}. */
    void removeOldest(InputConsumer consumer) {
        if (overdueCancels.size() > 0) {
            DirectBuffer buffer = overdueCancels.getHeadBuffer();
            int offset = overdueCancels.getHeadOffset();
            consumer.accept(decode(buffer, offset), buffer.getLong(offset + ARRIVAL_OFFSET));
            overdueCancels.removeHead();
        } else {
            consumer.accept(decodeRecentInput(), getRecentArrivalNs());
            recentFrames.removeHead();
        }
    }

    /** Removes the inputs that {@code filter} does not accept. The others go once around their queue. */
    void retainInputs(Predicate<RequestDecoder> filter) {
        for (int remaining = overdueCancels.size(); remaining > 0; remaining--) {
            DirectBuffer buffer = overdueCancels.getHeadBuffer();
            if (filter.test(decode(buffer, overdueCancels.getHeadOffset()).request())) {
                overdueCancels.add(buffer, overdueCancels.getHeadOffset());
            }
            overdueCancels.removeHead();
        }
        for (int remaining = recentInputs.size(); remaining > 0; remaining--) {
            OrderInputDecoder input = decodeRecentInput();
            if (filter.test(input.request())) {
                add(input, getRecentArrivalNs());
            }
            recentFrames.removeHead();
        }
    }

    private OrderInputDecoder decodeRecentInput() {
        int slotOffset = recentInputs.getHeadOffset();
        return decode(recentFrames.getFrameBuffer(slotOffset), recentFrames.getFrameOffset(slotOffset));
    }

    private long getRecentArrivalNs() {
        return recentInputs.getBuffer().getLong(recentInputs.getHeadOffset() + ARRIVAL_OFFSET);
    }

    private OrderInputDecoder decode(DirectBuffer buffer, int offset) {
        return frame.wrap(buffer, offset).decode(decoder);
    }
}
