package com.wakefield.wex.fix.orders;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.LongTable;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * A session's unanswered mass cancels with a Side, in a journal of an earlier release. The shard cancels each covered
 * order. An order belongs to the first mass cancel that covers it, and they finish in order.
 */
public final class SideCancels {
    private final Map<Long, Progress> progressByRequestId = new LinkedHashMap<>();

    // The open orders whose cancels have been sent.
    private final LongTable requestIdsByFirstOrderId;
    private final LongTable batchIdsByFirstOrderId;
    private int orderCount;

    /** The batch of each such order that the current input has closed. */
    private final LongArrayQueue closedBatchIds = new LongArrayQueue();

    /** The orders of one mass cancel. */
    public static final class Progress {
        public final long requestId;
        public int canceledCount;
        public boolean isPartitionReplayed;
        /** Whether a replay has shown that the ClOrdID is used. It then covers no further orders. */
        public boolean isDuplicate;

        private int openCount;

        private Progress(long requestId) {
            this.requestId = requestId;
        }
    }

    public SideCancels(Arena arena, long hashSeed) {
        requestIdsByFirstOrderId = LongTable.createMap(arena, hashSeed);
        batchIdsByFirstOrderId = LongTable.createMap(arena, hashSeed);
    }

    public Progress addRequest(long requestId) {
        return progressByRequestId.computeIfAbsent(requestId, Progress::new);
    }

    public Progress getProgress(long requestId) {
        return requireNonNull(progressByRequestId.get(requestId));
    }

    /** Returns the request IDs, oldest first. */
    public Set<Long> getRequestIds() {
        return progressByRequestId.keySet();
    }

    public int getOrderCount() {
        return orderCount;
    }

    public LongArrayQueue getClosedBatchIds() {
        return closedBatchIds;
    }

    public void addOrder(long requestId, long batchId, long firstOrderId) {
        orderCount++;
        batchIdsByFirstOrderId.put(firstOrderId, batchId);
        requestIdsByFirstOrderId.put(firstOrderId, requestId);
        getProgress(requestId).openCount++;
    }

    public void onOrderClosed(long firstOrderId, boolean byMassCancel) {
        long requestId = requestIdsByFirstOrderId.get(firstOrderId);
        if (requestId != 0) {
            orderCount--;
            closedBatchIds.addLong(batchIdsByFirstOrderId.get(firstOrderId));
            batchIdsByFirstOrderId.remove(firstOrderId);
            requestIdsByFirstOrderId.remove(firstOrderId);
            Progress progress = getProgress(requestId);
            progress.openCount--;
            progress.canceledCount += byMassCancel ? 1 : 0;
        }
    }

    /** Removes and returns the oldest mass cancel, if all its orders have closed. */
    public @Nullable Progress pollFinished(boolean mayHaveUnknownOrders) {
        if (progressByRequestId.isEmpty()) {
            return null;
        }
        Progress oldest = progressByRequestId.values().iterator().next();
        return oldest.openCount == 0 && (oldest.isPartitionReplayed || oldest.isDuplicate || !mayHaveUnknownOrders)
                ? progressByRequestId.remove(oldest.requestId)
                : null;
    }

    public void writeTo(DataOutput output) throws IOException {
        requestIdsByFirstOrderId.writeTo(output);
        batchIdsByFirstOrderId.writeTo(output);
        output.writeInt(orderCount);
        output.writeInt(progressByRequestId.size());
        for (Progress progress : progressByRequestId.values()) {
            output.writeLong(progress.requestId);
            output.writeInt(progress.canceledCount);
            output.writeInt(progress.openCount);
            output.writeBoolean(progress.isPartitionReplayed);
            output.writeBoolean(progress.isDuplicate);
        }
    }

    public void readFrom(DataInput input) throws IOException {
        requestIdsByFirstOrderId.readFrom(input);
        batchIdsByFirstOrderId.readFrom(input);
        orderCount = input.readInt();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            Progress progress = addRequest(input.readLong());
            progress.canceledCount = input.readInt();
            progress.openCount = input.readInt();
            progress.isPartitionReplayed = input.readBoolean();
            progress.isDuplicate = input.readBoolean();
        }
    }
}
