package com.wakefield.wex.checker.history;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.concurrent.UnsafeBuffer;

/** Passes blocks to a consumer on a background thread. The caller waits only when that is a whole pool behind. */
final class BackgroundSink implements BlockSink {
    private static final int BUFFER_COUNT = 32;

    private final BlockConsumer consumer;
    private final ExecutorService executor;

    /** The pool, oldest first. Each future completes when its buffer has been consumed. */
    private final Queue<CompletableFuture<UnsafeBuffer>> buffers = new ArrayDeque<>();

    BackgroundSink(String threadName, BlockConsumer consumer) {
        this.consumer = consumer;
        this.executor = Executors.newSingleThreadExecutor(task -> {
            Thread thread = new Thread(task, threadName);
            thread.setDaemon(true);
            return thread;
        });
        for (int index = 0; index < BUFFER_COUNT; index++) {
            // Allocation zeroes the buffer, so its pages are resident before recording starts.
            buffers.add(CompletableFuture.supplyAsync(HistoryFile::allocateBlock, executor));
        }
        buffers.forEach(Futures::awaitResult);
    }

    @Override
    public UnsafeBuffer claimBlock() {
        return Futures.awaitResult(buffers.remove());
    }

    @Override
    public void commitBlock(UnsafeBuffer block) {
        buffers.add(CompletableFuture.supplyAsync(
                () -> {
                    consumer.consumeBlock(block);
                    return block;
                },
                executor));
    }

    @Override
    public void close() {
        try (consumer) {
            // The consumer is not thread-safe, so even after a failure its last task must have ended.
            Futures.awaitResult(CompletableFuture.supplyAsync(() -> true, executor));
            buffers.forEach(Futures::awaitResult);
        } finally {
            executor.shutdown();
        }
    }
}
