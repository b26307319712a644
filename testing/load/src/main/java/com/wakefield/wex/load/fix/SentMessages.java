package com.wakefield.wex.load.fix;

import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.SlotQueue;
import org.agrona.BitUtil;
import org.agrona.MutableDirectBuffer;

/**
 * The messages that a gateway may still ask for, by MsgSeqNum. An answer shows that it has everything up to the
 * request. The getters read the message that was added or selected last.
 */
final class SentMessages {
    private static final int SENDING_TIME_OFFSET = 0;
    private static final int TARGET_REQUEST_ID_OFFSET = 8;
    private static final int NEXT_REQUEST_ID_OFFSET = 16;
    private static final int REQUEST_OFFSET = 24;
    private static final int KIND_OFFSET = REQUEST_OFFSET + RequestDecoder.ENCODED_LENGTH;
    private static final int SLOT_LENGTH = BitUtil.align(KIND_OFFSET + 1, Long.BYTES);

    private static final byte SESSION_MESSAGE = 0;
    private static final byte REQUEST = 1;
    private static final byte RETRY = 2;

    private final SlotQueue slots = new SlotQueue(SLOT_LENGTH, 64, 1);
    private final MutableDirectBuffer buffer = slots.getBuffer();
    private final RequestEncoder encoder = new RequestEncoder();
    private final RequestDecoder decoder = new RequestDecoder();
    private long lastRequestId;
    private long msgSeqNum;
    private int offset;

    long getFirstSeqNum() {
        return slots.getHeadSequence();
    }

    long getNextSeqNum() {
        return slots.getTailSequence();
    }

    void addSessionMessage(long sendingTimeNs) {
        addSlot(SESSION_MESSAGE, lastRequestId + 1, sendingTimeNs);
    }

    /** {@code targetRequestId} is that of the request which entered the order, and {@code side} is the order's. */
    void addRequest(RequestDecoder request, Side side, long targetRequestId, long sendingTimeNs) {
        lastRequestId = request.requestId();
        addSlot(REQUEST, lastRequestId, sendingTimeNs);
        buffer.putLong(offset + TARGET_REQUEST_ID_OFFSET, targetRequestId);
        Requests.copy(request, encoder.wrap(buffer, offset + REQUEST_OFFSET)).side(side);
    }

    /** Adds a copy of the selected request under a new MsgSeqNum. */
    void addRetry(long sendingTimeNs) {
        long originalSeqNum = msgSeqNum;
        long targetRequestId = getTargetRequestId();
        addSlot(RETRY, lastRequestId + 1, sendingTimeNs);
        buffer.putLong(offset + TARGET_REQUEST_ID_OFFSET, targetRequestId);
        buffer.putBytes(
                offset + REQUEST_OFFSET,
                buffer,
                slots.getOffset(originalSeqNum) + REQUEST_OFFSET,
                RequestDecoder.ENCODED_LENGTH);
    }

    /** Removes the request {@code requestId} and all messages before it. */
    void removeThrough(long requestId) {
        while (!slots.isEmpty() && buffer.getLong(slots.getHeadOffset() + NEXT_REQUEST_ID_OFFSET) <= requestId) {
            slots.removeSlots(1);
        }
    }

    void selectMessage(long seqNum) {
        msgSeqNum = seqNum;
        offset = slots.getOffset(seqNum);
    }

    long getMsgSeqNum() {
        return msgSeqNum;
    }

    long getSendingTimeNs() {
        return buffer.getLong(offset + SENDING_TIME_OFFSET);
    }

    boolean isSessionMessage() {
        return buffer.getByte(offset + KIND_OFFSET) == SESSION_MESSAGE;
    }

    boolean isRetry() {
        return buffer.getByte(offset + KIND_OFFSET) == RETRY;
    }

    RequestDecoder getRequest() {
        return decoder.wrap(buffer, offset + REQUEST_OFFSET);
    }

    long getTargetRequestId() {
        return buffer.getLong(offset + TARGET_REQUEST_ID_OFFSET);
    }

    /** {@code nextRequestId} is that of the first request at or after this message. */
    private void addSlot(byte kind, long nextRequestId, long sendingTimeNs) {
        msgSeqNum = getNextSeqNum();
        offset = slots.addSlot();
        buffer.putByte(offset + KIND_OFFSET, kind);
        buffer.putLong(offset + NEXT_REQUEST_ID_OFFSET, nextRequestId);
        buffer.putLong(offset + SENDING_TIME_OFFSET, sendingTimeNs);
    }
}
