package com.wakefield.wex.partition.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.transport.timing.OrderLimits;
import com.wakefield.wex.transport.timing.RefusalCause;
import org.agrona.ExpandableDirectByteBuffer;

/**
 * The gateways' inputs of a primary's next entry. The limits are applied to all of them at the time that becomes the
 * entry's timestamp, so a pause between reading an order and sequencing it can neither be hidden nor let it trade late.
 */
public final class InputBatch {
    /** An entry is matched whole, and its length does not bound the number of packed orders closely enough. */
    public static final int CAPACITY = 448;

    private final OrderLimits limits;
    private final BacklogMonitor backlog;
    private final ExpandableDirectByteBuffer buffer =
            new ExpandableDirectByteBuffer(CAPACITY * Requests.INPUT_FRAME_LENGTH);
    private final int[] offsets = new int[CAPACITY + 1];
    private final long[] waitStartsNs = new long[CAPACITY];
    private final Frame frame = new Frame();
    private final OrderInputDecoder orderDecoder = new OrderInputDecoder();
    private final OrderInputEncoder orderEncoder = new OrderInputEncoder();
    private int size;

    public InputBatch(OrderLimits limits, BacklogMonitor backlog) {
        this.limits = limits;
        this.backlog = backlog;
    }

    public int size() {
        return size;
    }

    /** Copies {@code input}, whose {@code queuedUs} lacks its wait since the monotonic time {@code waitStartNs}. */
    public void add(Frame input, long waitStartNs) {
        buffer.putBytes(offsets[size], input.getBuffer(), input.getOffset(), input.getLength());
        waitStartsNs[size] = waitStartNs;
        offsets[size + 1] = offsets[size] + input.getLength();
        size++;
    }

    /** Completes each order's {@code queuedUs} at the event loop's time, and marks those that exceed a limit. */
    public void applyLimits() {
        long backlogDelayNs = backlog.getMatcherDelayNs();
        boolean isStalled = backlog.isStalled();
        for (int index = 0; index < size; index++) {
            if (getInput(index).getType() == OrderInputDecoder.TEMPLATE_ID) {
                applyLimits(offsets[index] + Frame.HEADER_LENGTH, waitStartsNs[index], backlogDelayNs, isStalled);
            }
        }
    }

    /** Returns a view that is valid until the next call. */
    public Frame getInput(int index) {
        return frame.wrap(buffer, offsets[index]);
    }

    public void clear() {
        size = 0;
    }

    private void applyLimits(int offset, long waitStartNs, long backlogDelayNs, boolean isStalled) {
        orderDecoder.wrap(buffer, offset, OrderInputDecoder.BLOCK_LENGTH, ProtocolVersion.CURRENT);
        long queuedNs =
                limits.measureWaitNs(MICROSECONDS.toNanos(orderDecoder.queuedUs()), waitStartNs) + backlogDelayNs;
        long deadlineNs = orderDecoder.deadlineNs();
        if (deadlineNs != OrderLimits.NO_DEADLINE) {
            queuedNs = limits.computeQueuedNs(queuedNs, deadlineNs);
        }
        boolean isExpired = (queuedNs > OrderLimits.MAX_QUEUED_NS || isStalled)
                && !Requests.isCancel(orderDecoder.request().action());
        if (isExpired) {
            limits.recordRefusal(findCause(waitStartNs, backlogDelayNs), deadlineNs);
        }
        orderEncoder
                .wrap(buffer, offset)
                .queuedUs(Requests.toQueuedUs(queuedNs))
                .expired(Booleans.encode(isExpired))
                .deadlineNs(OrderLimits.NO_DEADLINE);
    }

    private RefusalCause findCause(long waitStartNs, long backlogDelayNs) {
        long upstreamNs = MICROSECONDS.toNanos(orderDecoder.queuedUs());
        long socketNs = limits.measureWaitNs(0, waitStartNs);
        if (upstreamNs + socketNs + backlogDelayNs <= OrderLimits.MAX_QUEUED_NS) {
            return RefusalCause.STALL;
        }
        if (backlogDelayNs >= Math.max(upstreamNs, socketNs)) {
            return RefusalCause.MATCHER;
        }
        return socketNs >= upstreamNs ? RefusalCause.SOCKET : RefusalCause.UPSTREAM;
    }
}
