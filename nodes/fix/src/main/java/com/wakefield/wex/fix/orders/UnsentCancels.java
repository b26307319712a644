package com.wakefield.wex.fix.orders;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/** The orders that a session's mass cancels with a Side cover, and whose own cancels have not been sent. */
public final class UnsentCancels {
    private final Map<Long, Batch> batchesById = new LinkedHashMap<>();
    private final Long2LongCounterMap batchCountsBySymbol = new Long2LongCounterMap(0);
    private long lastBatchId;

    /** The orders in one detached {@code list} of the {@link SideIndex}, for the mass cancel {@code requestId}. */
    public record Batch(long id, long requestId, long symbol, long list) {}

    public Batch createBatch(long requestId, long symbol, long list) {
        return addBatch(new Batch(++lastBatchId, requestId, symbol, list));
    }

    public void removeBatch(Batch batch) {
        batchesById.remove(batch.id());
        batchCountsBySymbol.decrementAndGet(batch.symbol());
    }

    /** Returns the batch with {@code preferredId}, or else the oldest. */
    public @Nullable Batch findBatch(long preferredId) {
        Batch batch = batchesById.get(preferredId);
        return batch != null || batchesById.isEmpty()
                ? batch
                : batchesById.values().iterator().next();
    }

    public boolean hasSymbol(long symbol) {
        return batchCountsBySymbol.containsKey(symbol);
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeLong(lastBatchId);
        output.writeInt(batchesById.size());
        for (Batch batch : batchesById.values()) {
            output.writeLong(batch.id());
            output.writeLong(batch.requestId());
            output.writeLong(batch.symbol());
            output.writeLong(batch.list());
        }
    }

    public void readFrom(DataInput input) throws IOException {
        lastBatchId = input.readLong();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            addBatch(new Batch(input.readLong(), input.readLong(), input.readLong(), input.readLong()));
        }
    }

    private Batch addBatch(Batch batch) {
        batchesById.put(batch.id(), batch);
        batchCountsBySymbol.incrementAndGet(batch.symbol());
        return batch;
    }
}
