package com.wakefield.wex.client;

import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import org.agrona.BitUtil;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A reusable view of a request that the library keeps until it is answered. */
final class StoredRequest {
    private static final int UNANSWERED_FLAG_OFFSET = RequestDecoder.ENCODED_LENGTH;
    private static final int CREATION_TIME_OFFSET = BitUtil.align(UNANSWERED_FLAG_OFFSET + 1, Long.BYTES);
    private static final int HIGHEST_ORDER_ID_OFFSET = CREATION_TIME_OFFSET + Long.BYTES;
    private static final int NEXT_REPLACE_ID_OFFSET = HIGHEST_ORDER_ID_OFFSET + Long.BYTES;
    static final int LENGTH = NEXT_REPLACE_ID_OFFSET + Long.BYTES;

    private final RequestEncoder encoder = new RequestEncoder();
    private final RequestDecoder decoder = new RequestDecoder();

    StoredRequest wrap(MutableDirectBuffer buffer, int offset) {
        encoder.wrap(buffer, offset);
        decoder.wrap(buffer, offset);
        return this;
    }

    StoredRequest initialize(RequestDecoder request, long requestId, long creationNs, long highestOrderId) {
        Requests.copy(request, encoder).requestId(requestId);
        encoder.buffer().putByte(encoder.offset() + UNANSWERED_FLAG_OFFSET, (byte) 1);
        encoder.buffer().putLong(encoder.offset() + CREATION_TIME_OFFSET, creationNs);
        encoder.buffer().putLong(encoder.offset() + HIGHEST_ORDER_ID_OFFSET, highestOrderId);
        setNextReplaceId(0);
        return this;
    }

    RequestDecoder getRequest() {
        return decoder;
    }

    /** Returns the monotonic time at which the application made the request. */
    long getCreationNs() {
        return encoder.buffer().getLong(encoder.offset() + CREATION_TIME_OFFSET);
    }

    /** Returns the highest order ID that the application had used up to this request. */
    long getHighestOrderId() {
        return encoder.buffer().getLong(encoder.offset() + HIGHEST_ORDER_ID_OFFSET);
    }

    /** Of a partial cancel, returns the ID of the first later replace of its order that may have taken effect, or 0. */
    long getNextReplaceId() {
        return encoder.buffer().getLong(encoder.offset() + NEXT_REPLACE_ID_OFFSET);
    }

    void setNextReplaceId(long orderId) {
        encoder.buffer().putLong(encoder.offset() + NEXT_REPLACE_ID_OFFSET, orderId);
    }

    boolean isUnanswered() {
        return encoder.buffer().getByte(encoder.offset() + UNANSWERED_FLAG_OFFSET) != 0;
    }

    void markAnswered() {
        encoder.buffer().putByte(encoder.offset() + UNANSWERED_FLAG_OFFSET, (byte) 0);
    }

    /** Returns a view of a copy, which stays valid. */
    StoredRequest copy() {
        byte[] bytes = new byte[LENGTH];
        encoder.buffer().getBytes(encoder.offset(), bytes);
        return new StoredRequest().wrap(new UnsafeBuffer(bytes), 0);
    }
}
