package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.transport.SlotQueue;
import java.util.function.Consumer;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;

/**
 * The inputs of one session that wait for one partition, in order of arrival. Orders leave when they have waited too
 * long. Cancels never do: they move to a second queue that precedes the first, so that expiry only looks at a head.
 */
final class HeldInputs {
    private static final int INPUT_LENGTH = InputWindow.MAX_INPUT_LENGTH;
    private static final int ARRIVAL_OFFSET = BitUtil.align(INPUT_LENGTH, Long.BYTES);
    static final int SLOT_LENGTH = ARRIVAL_OFFSET + Long.BYTES;

    private final SlotQueue overdueCancels = new SlotQueue(SLOT_LENGTH, 1, 0);
    private final SlotQueue recentInputs = new SlotQueue(SLOT_LENGTH, 1, 0);
    private final Consumer<OrderInputDecoder> onExpired;
    private final Frame frame = new Frame();
    private final OrderInputDecoder decoder = new OrderInputDecoder();
    private final OrderInputEncoder encoder = new OrderInputEncoder();

    HeldInputs(Consumer<OrderInputDecoder> onExpired) {
        this.onExpired = onExpired;
    }

    int size() {
        return overdueCancels.size() + recentInputs.size();
    }

    void trimCapacity() {
        overdueCancels.trimCapacity();
        recentInputs.trimCapacity();
    }

    void add(DirectBuffer input, long nowNs) {
        int offset = recentInputs.addSlot();
        recentInputs.getBuffer().putBytes(offset, input, 0, INPUT_LENGTH);
        recentInputs.getBuffer().putLong(offset + ARRIVAL_OFFSET, nowNs);
    }

    void expireOrders(long nowNs, long maxWaitNs) {
        DirectBuffer buffer = recentInputs.getBuffer();
        while (!recentInputs.isEmpty()
                && nowNs - buffer.getLong(recentInputs.getHeadOffset() + ARRIVAL_OFFSET) >= maxWaitNs) {
            int offset = recentInputs.getHeadOffset();
            if (Requests.isCancel(
                    frame.wrap(buffer, offset).decode(decoder).request().action())) {
                int overdueOffset = overdueCancels.addSlot();
                overdueCancels.getBuffer().putBytes(overdueOffset, buffer, offset, SLOT_LENGTH);
            } else {
                onExpired.accept(decoder);
            }
            recentInputs.removeSlots(1);
        }
    }

    /** Forwards the oldest input with the time that it has waited, and returns that time. */
    long forwardOldest(PartitionClient partition, long nowNs) {
        SlotQueue queue = overdueCancels.isEmpty() ? recentInputs : overdueCancels;
        int offset = queue.getHeadOffset();
        long queuedNs = nowNs - queue.getBuffer().getLong(offset + ARRIVAL_OFFSET);
        long queuedUs = NANOSECONDS.toMicros(queuedNs);
        encoder.wrap(queue.getBuffer(), offset + Frame.HEADER_LENGTH)
                .queuedUs((int) Math.min(queuedUs, OrderInputEncoder.queuedUsMaxValue()));
        partition.forward(queue.getBuffer(), offset, INPUT_LENGTH);
        queue.removeSlots(1);
        return queuedNs;
    }
}
