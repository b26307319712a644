package com.wakefield.wex.partition.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.packing.ByteArrays;
import com.wakefield.wex.transport.timing.OrderLimits;
import com.wakefield.wex.transport.timing.RefusalCause;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The gateways' inputs of a primary's next entry. The limits are applied to all of them at the time that becomes the
 * entry's timestamp, so a pause between reading an order and sequencing it can neither be hidden nor let it trade late.
 */
public final class InputBatch {
    /** An entry is matched whole, and its length does not bound the number of packed orders closely enough. */
    public static final int CAPACITY = 448;

    // Offsets in an OrderInput frame.
    private static final int QUEUED_US_OFFSET = Frame.HEADER_LENGTH + OrderInputDecoder.queuedUsEncodingOffset();
    private static final int DEADLINE_OFFSET = Frame.HEADER_LENGTH + OrderInputDecoder.deadlineNsEncodingOffset();
    private static final int EXPIRED_OFFSET = Frame.HEADER_LENGTH + OrderInputDecoder.expiredEncodingOffset();

    private final OrderLimits limits;
    private final BacklogMonitor backlog;

    /** No other input of a gateway is longer than the longest order. */
    private final byte[] bytes = new byte[CAPACITY * Requests.MAX_INPUT_FRAME_LENGTH];

    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final int[] offsets = new int[CAPACITY + 1];
    private final boolean[] isOrder = new boolean[CAPACITY];
    private final long[] waitStartsNs = new long[CAPACITY];
    private final Frame frame = new Frame();
    private final OrderInputDecoder orderDecoder = new OrderInputDecoder();
    private int size;

    public InputBatch(OrderLimits limits, BacklogMonitor backlog) {
        this.limits = limits;
        this.backlog = backlog;
    }

    public int size() {
        return size;
    }

    /** Copies {@code input}, whose {@code queuedUs} lacks its wait since the running time {@code waitStartNs}. */
    public void add(Frame input, long waitStartNs) {
        input.getBuffer().getBytes(input.getOffset(), bytes, offsets[size], input.getLength());
        isOrder[size] = input.getType() == OrderInputDecoder.TEMPLATE_ID;
        waitStartsNs[size] = waitStartNs;
        offsets[size + 1] = offsets[size] + input.getLength();
        size++;
    }

    /** Completes each order's {@code queuedUs} at the event loop's time, and marks those that exceed a limit. */
    public void applyLimits() {
        long backlogDelayNs = backlog.getMatcherDelayNs();
        boolean isStalled = backlog.isStalled();
        long runningNs = limits.getRunningNs();
        for (int index = 0; index < size; index++) {
            if (isOrder[index]) {
                applyLimits(offsets[index], runningNs - waitStartsNs[index], backlogDelayNs, isStalled);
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

    private void applyLimits(int offset, long socketNs, long backlogDelayNs, boolean isStalled) {
        long upstreamNs = MICROSECONDS.toNanos(ByteArrays.getChar(bytes, offset + QUEUED_US_OFFSET));
        long queuedNs = upstreamNs + socketNs + backlogDelayNs;
        long deadlineNs = ByteArrays.getLong(bytes, offset + DEADLINE_OFFSET);
        if (deadlineNs != OrderLimits.NO_DEADLINE) {
            queuedNs = limits.computeQueuedNs(queuedNs, deadlineNs);
        }
        boolean isExpired = (queuedNs > OrderLimits.MAX_QUEUED_NS || isStalled) && !isCancel(offset);
        if (isExpired) {
            limits.recordRefusal(findCause(upstreamNs, socketNs, backlogDelayNs), deadlineNs);
        }
        ByteArrays.putChar(bytes, offset + QUEUED_US_OFFSET, Requests.toQueuedUs(queuedNs));
        ByteArrays.putLong(bytes, offset + DEADLINE_OFFSET, OrderLimits.NO_DEADLINE);
        bytes[offset + EXPIRED_OFFSET] = (byte) Booleans.encode(isExpired).value();
    }

    private boolean isCancel(int offset) {
        return Requests.isCancel(
                frame.wrap(buffer, offset).decode(orderDecoder).request().action());
    }

    private static RefusalCause findCause(long upstreamNs, long socketNs, long backlogDelayNs) {
        if (upstreamNs + socketNs + backlogDelayNs <= OrderLimits.MAX_QUEUED_NS) {
            return RefusalCause.STALL;
        }
        if (backlogDelayNs >= Math.max(upstreamNs, socketNs)) {
            return RefusalCause.MATCHER;
        }
        return socketNs >= upstreamNs ? RefusalCause.SOCKET : RefusalCause.UPSTREAM;
    }
}
