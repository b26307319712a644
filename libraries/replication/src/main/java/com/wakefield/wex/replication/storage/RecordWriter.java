package com.wakefield.wex.replication.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.BiConsumer;

/** Paces the writes and syncs of a file whose value changes with each entry. At most one task is in progress. */
final class RecordWriter {
    private static final long WRITE_INTERVAL_NS = MILLISECONDS.toNanos(10);
    private static final long SYNC_INTERVAL_NS = MILLISECONDS.toNanos(500);

    private final BiConsumer<Runnable, Runnable> executor;
    private final Runnable syncTask;
    private long nextWriteNs;
    private long nextSyncNs;
    private boolean dirty;

    /** {@code executor} runs its first argument on a worker, and then the second on the event loop. */
    RecordWriter(BiConsumer<Runnable, Runnable> executor, Runnable syncTask) {
        this.executor = executor;
        this.syncTask = syncTask;
    }

    /** Starts a sync if one is due. */
    void poll(long nowNs) {
        if (dirty && nowNs >= nextSyncNs && canWrite(nowNs)) {
            dirty = false;
            submitTask(nowNs, syncTask);
        }
    }

    boolean canWrite(long nowNs) {
        return nowNs >= nextWriteNs;
    }

    /** Requires {@link #canWrite}. */
    void submitWrite(long nowNs, Runnable writeTask) {
        if (!dirty) {
            dirty = true;
            nextSyncNs = nowNs + SYNC_INTERVAL_NS;
        }
        submitTask(nowNs, writeTask);
    }

    private void submitTask(long nowNs, Runnable task) {
        nextWriteNs = Long.MAX_VALUE;
        executor.accept(task, () -> nextWriteNs = nowNs + WRITE_INTERVAL_NS);
    }
}
