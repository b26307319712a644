package com.wakefield.wex.fix.state;

import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import com.wakefield.wex.protocol.codec.FixRequestInputEncoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.Consumer;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * The native requests of one session that have no answer yet. Each is a copy of its FixRequestInput, with the native
 * IDs filled in. A returned request is valid until the next call, and is the one that the other methods act on.
 */
final class PendingRequests {
    private static final int ANSWER_COUNT_OFFSET = BitUtil.align(FixRequestInputDecoder.BLOCK_LENGTH, Long.BYTES);
    private static final int CANCELED_COUNT_OFFSET = ANSWER_COUNT_OFFSET + Long.BYTES;
    private static final int RECORD_LENGTH = CANCELED_COUNT_OFFSET + Long.BYTES;

    private final Arena arena;
    private final LongTable addressesByRequestId;
    private final FixRequestInputDecoder decoder = new FixRequestInputDecoder();
    private final FixRequestInputEncoder encoder = new FixRequestInputEncoder();
    private long selectedAddress;
    private long nextRequestId;
    private int size;

    PendingRequests(Arena arena, long hashSeed, long firstRequestId) {
        this.arena = arena;
        this.addressesByRequestId = LongTable.createMap(arena, hashSeed);
        this.nextRequestId = firstRequestId;
    }

    int size() {
        return size;
    }

    long getNextRequestId() {
        return nextRequestId;
    }

    /** Adds {@code input} under the next request ID, which is also its order ID unless it is a cancel. */
    RequestDecoder add(FixRequestInputDecoder input, long firstOrderId, long symbol) {
        long requestId = nextRequestId++;
        long address = arena.allocate(RECORD_LENGTH);
        addressesByRequestId.put(requestId, address);
        size++;
        encoder.wrap(arena.getBuffer(address), Arena.getOffset(address));
        encoder.buffer()
                .putBytes(encoder.offset(), input.buffer(), input.offset(), FixRequestInputDecoder.BLOCK_LENGTH);
        encoder.request()
                .requestId(requestId)
                .orderId(input.request().action() == Action.CANCEL ? 0 : requestId)
                .firstOrderId(firstOrderId)
                .symbol(symbol);
        return select(address).request();
    }

    @Nullable
    FixRequestInputDecoder find(long requestId) {
        long address = addressesByRequestId.get(requestId);
        return address == Arena.NULL ? null : select(address);
    }

    /** Passes the requests to {@code action}, oldest first. It may remove the one that it gets. */
    void forEach(Consumer<FixRequestInputDecoder> action) {
        for (long requestId : addressesByRequestId.listSortedKeys()) {
            action.accept(select(addressesByRequestId.get(requestId)));
        }
    }

    /** Counts one partition's answer to a mass cancel, and returns how many partitions have answered. */
    long addMassCancelAnswer(int canceledCount) {
        arena.putLong(selectedAddress + CANCELED_COUNT_OFFSET, getCanceledCount() + canceledCount);
        long answerCount = arena.getLong(selectedAddress + ANSWER_COUNT_OFFSET) + 1;
        arena.putLong(selectedAddress + ANSWER_COUNT_OFFSET, answerCount);
        return answerCount;
    }

    long getCanceledCount() {
        return arena.getLong(selectedAddress + CANCELED_COUNT_OFFSET);
    }

    void removeSelected() {
        addressesByRequestId.remove(decoder.request().requestId());
        arena.free(selectedAddress, RECORD_LENGTH);
        size--;
    }

    void writeTo(DataOutput output) throws IOException {
        addressesByRequestId.writeTo(output);
        output.writeLong(nextRequestId);
        output.writeInt(size);
    }

    void readFrom(DataInput input) throws IOException {
        addressesByRequestId.readFrom(input);
        nextRequestId = input.readLong();
        size = input.readInt();
    }

    private FixRequestInputDecoder select(long address) {
        selectedAddress = address;
        return decoder.wrap(
                arena.getBuffer(address),
                Arena.getOffset(address),
                FixRequestInputDecoder.BLOCK_LENGTH,
                FixRequestInputDecoder.SCHEMA_VERSION);
    }
}
