package com.wakefield.wex.gateway;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.transport.SlotQueue;
import java.util.function.Predicate;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;

/**
 * The inputs of one session that wait for one partition, in order of arrival. Orders leave when they have waited too
 * long. Cancels never do: they move to a second queue that precedes the first, so that expiry only looks at a head.
 */
final class PendingInputQueue {
    private static final int ARRIVAL_OFFSET = BitUtil.align(Requests.INPUT_FRAME_LENGTH, Long.BYTES);
    static final int SLOT_LENGTH = ARRIVAL_OFFSET + Long.BYTES;

    /** Receives an input, which is valid during the call. */
    interface InputConsumer {
        void accept(OrderInputDecoder input, long arrivalNs);
    }

    private final ChunkedSlotQueue overdueCancels = new ChunkedSlotQueue(SLOT_LENGTH);
    private final SlotQueue recentInputs = new SlotQueue(SLOT_LENGTH, 1, 0);
    private final Frame frame = new Frame();
    private final OrderInputDecoder decoder = new OrderInputDecoder();

    int size() {
        return overdueCancels.size() + recentInputs.size();
    }

    boolean hasOverdueCancel() {
        return overdueCancels.size() > 0;
    }

    void trimCapacity() {
        recentInputs.trimCapacity();
    }

    void clear() {
        overdueCancels.clear();
        recentInputs.removeSlots(recentInputs.size());
    }

    void add(OrderInputDecoder input, long arrivalNs) {
        int offset = recentInputs.addSlot();
        recentInputs
                .getBuffer()
                .putBytes(offset, input.buffer(), input.offset() - Frame.HEADER_LENGTH, Requests.INPUT_FRAME_LENGTH);
        recentInputs.getBuffer().putLong(offset + ARRIVAL_OFFSET, arrivalNs);
    }

    /** Removes the orders that arrived before {@code minArrivalNs}, and passes them to {@code onExpired}. */
    void expireOrders(long minArrivalNs, InputConsumer onExpired) {
        DirectBuffer buffer = recentInputs.getBuffer();
        while (!recentInputs.isEmpty()
                && buffer.getLong(recentInputs.getHeadOffset() + ARRIVAL_OFFSET) < minArrivalNs) {
            int offset = recentInputs.getHeadOffset();
            if (Requests.isCancel(decode(buffer, offset).request().action())) {
                overdueCancels.add(buffer, offset);
            } else {
                passInput(buffer, offset, onExpired);
            }
            recentInputs.removeSlots(1);
        }
    }

    /** Removes the oldest input and passes it to {@code consumer}. */
    void removeOldest(InputConsumer consumer) {
        if (overdueCancels.size() > 0) {
            passInput(overdueCancels.getHeadBuffer(), overdueCancels.getHeadOffset(), consumer);
            overdueCancels.removeHead();
        } else {
            passInput(recentInputs.getBuffer(), recentInputs.getHeadOffset(), consumer);
            recentInputs.removeSlots(1);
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
            if (filter.test(decode(recentInputs.getBuffer(), recentInputs.getHeadOffset())
                    .request())) {
                int offset = recentInputs.addSlot();
                recentInputs
                        .getBuffer()
                        .putBytes(offset, recentInputs.getBuffer(), recentInputs.getHeadOffset(), SLOT_LENGTH);
            }
            recentInputs.removeSlots(1);
        }
    }

    private void passInput(DirectBuffer buffer, int offset, InputConsumer consumer) {
        consumer.accept(decode(buffer, offset), buffer.getLong(offset + ARRIVAL_OFFSET));
    }

    private OrderInputDecoder decode(DirectBuffer buffer, int offset) {
        return frame.wrap(buffer, offset).decode(decoder);
    }
}
