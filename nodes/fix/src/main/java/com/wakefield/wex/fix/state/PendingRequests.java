package com.wakefield.wex.fix.state;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.LongTable;
import com.wakefield.wex.fix.orders.ClOrdIdSet;
import com.wakefield.wex.fix.orders.ClOrdIds;
import com.wakefield.wex.fix.orders.UsedClOrdIds;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import com.wakefield.wex.protocol.codec.FixRequestInputEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.BitUtil;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The native requests of one session that have no answer yet. Each is a copy of its FixRequestInput, with the native
 * IDs filled in. A returned request is valid until the next call, and is the one that the other methods act on.
 *
 * <p>Each request takes the session's next sequence number, which is its native order ID unless it is a cancel. Its
 * native request ID is the digest of its ClOrdID, or else that number too.
 *
 * <p>A request also holds the duplicates of its ClOrdID that have arrived meanwhile, so that they are answered after
 * it.
 */
final class PendingRequests {
    /** The later fields of an input matter only when it is applied. */
    private static final int INPUT_LENGTH = FixRequestInputDecoder.memberTimeMsEncodingOffset();

    private static final int ANSWER_COUNT_OFFSET = BitUtil.align(INPUT_LENGTH, Long.BYTES);
    private static final int CANCELED_COUNT_OFFSET = ANSWER_COUNT_OFFSET + Long.BYTES;
    /** Only a mass cancel has a count. */
    private static final int HELD_ORDER_ID_OFFSET = CANCELED_COUNT_OFFSET;

    private static final int HELD_TARGET_OFFSET = ANSWER_COUNT_OFFSET;
    private static final int CL_ORD_ID_KEY_OFFSET = CANCELED_COUNT_OFFSET + Long.BYTES;
    private static final int NEXT_DUPLICATE_OFFSET = CL_ORD_ID_KEY_OFFSET + Long.BYTES;
    private static final int MASS_CANCEL_OFFSET = NEXT_DUPLICATE_OFFSET + Long.BYTES;
    private static final int TARGET_KEY_OFFSET = MASS_CANCEL_OFFSET + Long.BYTES;
    private static final int SEQUENCE_OFFSET = TARGET_KEY_OFFSET + Long.BYTES;
    private static final int ROUTE_NUMBER_OFFSET = SEQUENCE_OFFSET + Long.BYTES;
    private static final int RECORD_LENGTH = ROUTE_NUMBER_OFFSET + Long.BYTES;

    // A mass cancel has a second record: its first login number, then a bit for each partition that has answered.
    private static final int ANSWER_BITS_OFFSET = Long.BYTES;
    private static final int MASS_CANCEL_LENGTH =
            ANSWER_BITS_OFFSET + BitUtil.align(MarketRules.MAX_PARTITION_COUNT, Long.SIZE) / Byte.SIZE;

    private final Arena arena;
    private final LongTable addressesByRequestId;
    /**
     * The end of each request's list of duplicates, which is the request itself while there are none. A request without
     * duplicates is left out if its digest finds it.
     */
    private final LongTable lastAddressesByClOrdIdKey;

    private final FixRequestInputDecoder decoder = new FixRequestInputDecoder();
    private final FixRequestInputEncoder encoder = new FixRequestInputEncoder();
    private long selectedAddress;
    private long nextRequestId;
    private int size;

    /** Answers the duplicates of a request. */
    interface DuplicateHandler {
        void onDuplicate(SessionState session, FixRequestInputDecoder duplicate);
    }

    PendingRequests(Arena arena, long hashSeed, long firstRequestId) {
        this.arena = arena;
        this.addressesByRequestId = LongTable.createMap(arena, hashSeed);
        this.lastAddressesByClOrdIdKey = LongTable.createMap(arena, hashSeed);
        this.nextRequestId = firstRequestId;
    }

    /** Returns the number of requests and duplicates. A mass cancel with a Side counts once, without its parts. */
    int size() {
        return size;
    }

    long getNextRequestId() {
        return nextRequestId;
    }

    void skipSequencesThrough(long usedOrderId) {
        nextRequestId = Math.max(nextRequestId, usedOrderId + 1);
    }

    /** Adds {@code input}. Its request ID is {@code digest}, unless that is 0 or belongs to a pending request. */
    RequestDecoder add(FixRequestInputDecoder input, long digest, long clOrdIdKey, long firstOrderId, long symbol) {
        long sequence = nextRequestId++;
        long requestId = digest == 0 || addressesByRequestId.contains(digest) ? sequence : digest;
        long address = copyInput(input);
        arena.putLong(address + SEQUENCE_OFFSET, sequence);
        addressesByRequestId.put(requestId, address);
        arena.putLong(address + CL_ORD_ID_KEY_OFFSET, clOrdIdKey);
        if (clOrdIdKey != ClOrdIdSet.NO_KEY && requestId != digest) {
            lastAddressesByClOrdIdKey.put(clOrdIdKey, address);
        }
        encoder.wrap(arena.getBuffer(address), Arena.getOffset(address))
                .request()
                .requestId(requestId)
                .orderId(input.request().action() == Action.CANCEL ? 0 : sequence)
                .firstOrderId(firstOrderId)
                .symbol(symbol);
        return select(address).request();
    }

    /**
     * Adds a cancel whose order may not have been replayed yet. It is not sent before {@link #releaseCancel}.
     *
     * @param refusedTarget what {@link RefusedClOrdIds} has for its OrigClOrdID, which may leave memory meanwhile
     */
    void holdCancel(FixRequestInputDecoder cancel, long digest, long clOrdIdKey, long refusedTarget) {
        add(cancel, digest, clOrdIdKey, 0, 0);
        arena.putLong(selectedAddress + HELD_TARGET_OFFSET, refusedTarget);
        arena.putLong(selectedAddress + HELD_ORDER_ID_OFFSET, cancel.targetOrderId());
    }

    /**
     * Adds a mass cancel that only leaves {@code digest} in the partitions of {@code symbol}. It covers the order IDs
     * below 1 and names no login, so it cancels nothing. A partition answers with MASS_CANCELED or DUPLICATE.
     */
    RequestDecoder addDigestMarker(FixRequestInputDecoder input, long digest, long symbol) {
        RequestDecoder request = add(input, digest, ClOrdIdSet.NO_KEY, 0, symbol);
        encoder.request().orderId(1);
        setFirstLoginNumber(0);
        return request;
    }

    static boolean isDigestMarker(FixRequestInputDecoder pending) {
        return pending.request().action() == Action.MASS_CANCEL && pending.msgType() == 0 && pending.clOrdId(0) != 0;
    }

    static boolean isHeld(FixRequestInputDecoder pending) {
        return pending.request().action() == Action.CANCEL && pending.request().firstOrderId() == 0;
    }

    /** Returns the OrderID of a held cancel, or 0. */
    long getHeldOrderId() {
        return arena.getLong(selectedAddress + HELD_ORDER_ID_OFFSET);
    }

    /** Returns the {@code refusedTarget} of {@link #holdCancel}. */
    long getHeldTarget() {
        return arena.getLong(selectedAddress + HELD_TARGET_OFFSET);
    }

    void releaseCancel(FixOrderDecoder target, long targetKey) {
        encoder.wrap(arena.getBuffer(selectedAddress), Arena.getOffset(selectedAddress))
                .request()
                .firstOrderId(target.firstOrderId())
                .symbol(target.symbol());
        setTargetKey(targetKey);
    }

    /** Queues {@code duplicate} behind the request with {@code clOrdIdKey}. Returns false if that is not pending. */
    boolean tryAddDuplicate(long clOrdIdKey, FixRequestInputDecoder duplicate) {
        long lastAddress = lastAddressesByClOrdIdKey.get(clOrdIdKey);
        if (lastAddress == Arena.NULL) {
            lastAddress = addressesByRequestId.get(
                    UsedClOrdIds.computeDigest(duplicate.buffer(), ClOrdIds.getOffset(duplicate)));
            if (lastAddress == Arena.NULL
                    || clOrdIdKey == ClOrdIdSet.NO_KEY
                    || arena.getLong(lastAddress + CL_ORD_ID_KEY_OFFSET) != clOrdIdKey) {
                return false;
            }
        }
        long address = copyInput(duplicate);
        arena.putLong(lastAddress + NEXT_DUPLICATE_OFFSET, address);
        lastAddressesByClOrdIdKey.put(clOrdIdKey, address);
        return true;
    }

    @Nullable
    FixRequestInputDecoder find(long requestId) {
        long address = addressesByRequestId.get(requestId);
        return address == Arena.NULL ? null : select(address);
    }

    /** Returns the request that {@code report} answers. An earlier request can have had the same digest. */
    @Nullable
    FixRequestInputDecoder findAnswered(ReportDecoder report) {
        FixRequestInputDecoder pending = find(report.requestId());
        if (pending == null || !UsedClOrdIds.isDigest(report.requestId()) || report.reportSequence() == 0) {
            return pending;
        }
        RequestDecoder request = pending.request();
        boolean isSameRequest = request.action() == Action.CANCEL
                ? request.firstOrderId() == report.firstOrderId()
                : request.orderId() == report.orderId();
        return isSameRequest && !isHeld(pending) ? pending : null;
    }

    /** Passes the requests to {@code action}, oldest first. It may remove the one that it gets. */
    void forEach(Consumer<FixRequestInputDecoder> action) {
        long[] requestIds = addressesByRequestId.listSortedKeys();
        long[] sequences = new long[requestIds.length];
        Long2LongHashMap addressesBySequence = new Long2LongHashMap(Arena.NULL);
        for (int index = 0; index < requestIds.length; index++) {
            long address = addressesByRequestId.get(requestIds[index]);
            sequences[index] = arena.getLong(address + SEQUENCE_OFFSET);
            addressesBySequence.put(sequences[index], address);
        }
        Arrays.sort(sequences);
        for (long sequence : sequences) {
            action.accept(select(addressesBySequence.get(sequence)));
        }
    }

    /** Returns the route of {@code request}, which is the selected request or an input that is being applied. */
    int getRouteNumber(FixRequestInputDecoder request) {
        return request == decoder ? (int) arena.getLong(selectedAddress + ROUTE_NUMBER_OFFSET) : request.routeNumber();
    }

    /** Returns the key of the first ClOrdID of the order that a cancel or replace names. */
    long getTargetKey() {
        return arena.getLong(selectedAddress + TARGET_KEY_OFFSET);
    }

    void setTargetKey(long key) {
        arena.putLong(selectedAddress + TARGET_KEY_OFFSET, key);
    }

    /** Returns the login that a mass cancel names, or 0. */
    int getFirstLoginNumber() {
        long address = arena.getLong(selectedAddress + MASS_CANCEL_OFFSET);
        return address == Arena.NULL ? 0 : (int) arena.getLong(address);
    }

    void setFirstLoginNumber(int loginNumber) {
        if (arena.getLong(selectedAddress + MASS_CANCEL_OFFSET) == Arena.NULL) {
            arena.putLong(selectedAddress + MASS_CANCEL_OFFSET, arena.allocate(MASS_CANCEL_LENGTH));
        }
        arena.putLong(arena.getLong(selectedAddress + MASS_CANCEL_OFFSET), loginNumber);
    }

    /** Counts an answer to a mass cancel, and returns how many partitions have answered. */
    long addMassCancelAnswer(int partition, int canceledCount) {
        arena.putLong(selectedAddress + CANCELED_COUNT_OFFSET, getCanceledCount() + canceledCount);
        long answerCount = arena.getLong(selectedAddress + ANSWER_COUNT_OFFSET) + (markAnswered(partition) ? 1 : 0);
        arena.putLong(selectedAddress + ANSWER_COUNT_OFFSET, answerCount);
        return answerCount;
    }

    long getCanceledCount() {
        return arena.getLong(selectedAddress + CANCELED_COUNT_OFFSET);
    }

    /** Removes the request, and passes its duplicates to {@code handler}. Call this after sending its answer. */
    void removeSelected(SessionState session, DuplicateHandler handler) {
        addressesByRequestId.remove(decoder.request().requestId());
        long clOrdIdKey = arena.getLong(selectedAddress + CL_ORD_ID_KEY_OFFSET);
        if (lastAddressesByClOrdIdKey.contains(clOrdIdKey)) {
            lastAddressesByClOrdIdKey.remove(clOrdIdKey);
        }
        long massCancelAddress = arena.getLong(selectedAddress + MASS_CANCEL_OFFSET);
        if (massCancelAddress != Arena.NULL) {
            arena.free(massCancelAddress, MASS_CANCEL_LENGTH);
        }
        for (long address = freeRecord(selectedAddress); address != Arena.NULL; address = freeRecord(address)) {
            handler.onDuplicate(session, select(address));
        }
    }

    void writeTo(DataOutput output) throws IOException {
        addressesByRequestId.writeTo(output);
        output.writeLong(nextRequestId);
        output.writeInt(size);
        lastAddressesByClOrdIdKey.writeTo(output);
    }

    void readFrom(DataInput input) throws IOException {
        addressesByRequestId.readFrom(input);
        nextRequestId = input.readLong();
        size = input.readInt();
        lastAddressesByClOrdIdKey.readFrom(input);
    }

    /** Returns false if {@code partition} has answered before, as it does to each copy that names its first login. */
    private boolean markAnswered(int partition) {
        long massCancelAddress = arena.getLong(selectedAddress + MASS_CANCEL_OFFSET);
        if (massCancelAddress == Arena.NULL) {
            return true;
        }
        long wordAddress = massCancelAddress + ANSWER_BITS_OFFSET + (long) (partition / Long.SIZE) * Long.BYTES;
        long word = arena.getLong(wordAddress);
        arena.putLong(wordAddress, word | (1L << partition));
        return (word & (1L << partition)) == 0;
    }

    private long copyInput(FixRequestInputDecoder input) {
        long address = arena.allocate(RECORD_LENGTH);
        arena.getBuffer(address).putBytes(Arena.getOffset(address), input.buffer(), input.offset(), INPUT_LENGTH);
        arena.putLong(address + ROUTE_NUMBER_OFFSET, input.routeNumber());
        size += SideCancelProcessor.isPartOfSideCancel(input) ? 0 : 1;
        return address;
    }

    /** Returns the address of the next duplicate. */
    private long freeRecord(long address) {
        long nextAddress = arena.getLong(address + NEXT_DUPLICATE_OFFSET);
        size -= SideCancelProcessor.isPartOfSideCancel(select(address)) ? 0 : 1;
        arena.free(address, RECORD_LENGTH);
        return nextAddress;
    }

    private FixRequestInputDecoder select(long address) {
        selectedAddress = address;
        return decoder.wrap(arena.getBuffer(address), Arena.getOffset(address), INPUT_LENGTH, ProtocolVersion.OLDEST);
    }
}
