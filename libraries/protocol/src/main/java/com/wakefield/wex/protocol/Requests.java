package com.wakefield.wex.protocol;

import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Properties of an order message that gateways and replicas both need. */
public final class Requests {
    /** The length of an {@code OrderInput} frame without attributes. */
    public static final int INPUT_FRAME_LENGTH = Frame.HEADER_LENGTH + OrderInputEncoder.BLOCK_LENGTH;

    public static final int MAX_INPUT_FRAME_LENGTH = INPUT_FRAME_LENGTH + Attributes.MAX_ORDER_LENGTH;

    private static final long NANOS_PER_MICRO = 1_000;

    private Requests() {}

    /**
     * Checks the fields without which {@code request} has no meaning. The matcher validates all others.
     *
     * @throws ProtocolException if the action or a flag is undefined
     */
    public static RequestDecoder checkFormat(RequestDecoder request) {
        return checkFormat(request, false);
    }

    /** With {@code allowsSides}, a mass cancel may have one of the {@link SideMasks}. */
    public static RequestDecoder checkFormat(RequestDecoder request, boolean allowsSides) {
        // Decoding the enumeration would branch on the action, which is unpredictable.
        int action = request.actionRaw();
        if (action < Action.ENTER.value() || action > Action.MASS_CANCEL.value()) {
            throw new ProtocolException("request has undefined action " + action);
        }
        int maxFlags = OrderFlags.ALL;
        if (action == Action.MASS_CANCEL.value()) {
            maxFlags |= OrderFlags.ALL_SESSIONS | (allowsSides ? SideMasks.encodeFlags(SideMasks.ALL) : 0);
        }
        if (request.flags() > maxFlags) {
            throw new ProtocolException("request has flags " + request.flags() + ", expected 0 to " + maxFlags);
        }
        return request;
    }

    /** Returns whether {@code action} only removes orders, in which case overload never refuses it. */
    public static boolean isCancel(Action action) {
        return action == Action.CANCEL || action == Action.MASS_CANCEL;
    }

    /** Returns whether {@code request} goes to every partition, each of which answers it. */
    public static boolean isForAllPartitions(RequestDecoder request) {
        return request.action() == Action.MASS_CANCEL && request.symbol() == Symbols.ALL;
    }

    /** Returns {@code queuedNs} in whole microseconds, saturated to fit the field of an input. */
    public static int toQueuedUs(long queuedNs) {
        return (int) Math.max(0, Math.min(queuedNs / NANOS_PER_MICRO, OrderInputEncoder.queuedUsMaxValue()));
    }

    /** Returns a buffer with room for any {@code OrderInput}, and wraps {@code encoder} around a zeroed one. */
    public static UnsafeBuffer allocateInput(OrderInputEncoder encoder) {
        return Frame.allocateWithRoom(encoder, Attributes.MAX_ORDER_LENGTH);
    }

    /** Copies all fields of {@code source} to {@code destination}. */
    public static RequestEncoder copy(RequestDecoder source, RequestEncoder destination) {
        destination
                .buffer()
                .putBytes(destination.offset(), source.buffer(), source.offset(), RequestDecoder.ENCODED_LENGTH);
        return destination;
    }
}
