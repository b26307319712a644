package com.wakefield.wex.partition.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.transport.SlotQueue;
import java.util.function.Consumer;
import org.agrona.BitUtil;

/**
 * The orders and marks of one link that wait while the {@link BacklogMonitor} holds orders, and those that arrive
 * behind them. The gateway's window bounds their number. Only the wait outside a hold is added to {@code queuedUs}.
 */
public final class HeldOrders {
    private static final int FRAME_OFFSET = Long.BYTES;
    private static final int SLOT_LENGTH = BitUtil.align(FRAME_OFFSET + Requests.MAX_INPUT_FRAME_LENGTH, Long.BYTES);

    private final BacklogMonitor backlog;
    private final Consumer<Frame> consumer;
    private final SlotQueue slots = new SlotQueue(SLOT_LENGTH, 1, 0);
    private final Frame frame = new Frame();
    private final OrderInputDecoder decoder = new OrderInputDecoder();
    private final OrderInputEncoder encoder = new OrderInputEncoder();

    /** {@code consumer} gets the released frames. */
    public HeldOrders(BacklogMonitor backlog, Consumer<Frame> consumer) {
        this.backlog = backlog;
        this.consumer = consumer;
    }

    /** Copies {@code input}, which has waited {@code waitNs} beyond its {@code queuedUs}, if it must wait further. */
    public boolean tryHold(Frame input, long waitNs) {
        if (slots.isEmpty() && !backlog.isHolding()) {
            return false;
        }
        int offset = slots.addSlot();
        slots.getBuffer().putLong(offset, backlog.getAdmissionTimeNs() - waitNs);
        slots.getBuffer().putBytes(offset + FRAME_OFFSET, input.getBuffer(), input.getOffset(), input.getLength());
        if (!backlog.isHolding()) {
            // Otherwise a busy link would add more than a batch per iteration, and this queue would never end.
            release(1);
        }
        return true;
    }

    /** Releases up to one batch unless the hold continues, and returns the number of frames. */
    public int releaseBatch() {
        int count = backlog.isHolding() ? 0 : Math.min(slots.size(), InputBatch.CAPACITY);
        release(count);
        return count;
    }

    /** Lets an input of another type follow. During a hold, the {@link InputBatch} expires the orders. */
    public void releaseAll() {
        release(slots.size());
    }

    private void release(int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            int offset = slots.getHeadOffset();
            long waitNs = backlog.getAdmissionTimeNs() - slots.getBuffer().getLong(offset);
            if (frame.wrap(slots.getBuffer(), offset + FRAME_OFFSET).getType() == OrderInputDecoder.TEMPLATE_ID) {
                frame.decode(decoder);
                encoder.wrap(slots.getBuffer(), decoder.offset())
                        .queuedUs(Requests.toQueuedUs(MICROSECONDS.toNanos(decoder.queuedUs()) + waitNs));
            }
            slots.removeSlots(1);
            consumer.accept(frame);
        }
    }
}
