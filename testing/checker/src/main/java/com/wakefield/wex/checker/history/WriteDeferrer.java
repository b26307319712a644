package com.wakefield.wex.checker.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Passes on blocks at a low rate, and keeps the excess in memory until the history ends or that memory is full. The
 * disk then serves the journals of a cluster on the same machine. See journal/edge-latency.md.
 */
final class WriteDeferrer implements BlockConsumer {
    static final long WRITE_INTERVAL_NS = MILLISECONDS.toNanos(500);

    /** Makes an allocation span several huge pages. */
    private static final int BLOCKS_PER_ALLOCATION = 16;

    private final BlockConsumer consumer;
    private final long maxDeferredCount;
    private final LongSupplier monotonicClockNs;
    private final Queue<UnsafeBuffer> deferredBlocks = new ArrayDeque<>();
    private final Queue<UnsafeBuffer> freeBlocks = new ArrayDeque<>();
    private long nextWriteNs;

    WriteDeferrer(BlockConsumer consumer, long maxDeferredBytes, LongSupplier monotonicClockNs) {
        this.consumer = consumer;
        this.maxDeferredCount = maxDeferredBytes / HistoryFile.BLOCK_LENGTH;
        this.monotonicClockNs = monotonicClockNs;
        this.nextWriteNs = monotonicClockNs.getAsLong();
    }

    @Override
    public void consumeBlock(UnsafeBuffer block) {
        long nowNs = monotonicClockNs.getAsLong();
        if (nowNs >= nextWriteNs || deferredBlocks.size() >= maxDeferredCount) {
            nextWriteNs = nowNs + WRITE_INTERVAL_NS;
            if (deferredBlocks.isEmpty()) {
                consumer.consumeBlock(block);
                return;
            }
            writeOldestBlock();
        }
        UnsafeBuffer copy = claimFreeBlock();
        copy.putBytes(0, block, 0, block.capacity());
        deferredBlocks.add(copy);
    }

    @Override
    public void close() {
        try (consumer) {
            while (!deferredBlocks.isEmpty()) {
                writeOldestBlock();
            }
        }
    }

    private void writeOldestBlock() {
        consumer.consumeBlock(deferredBlocks.element());
        freeBlocks.add(deferredBlocks.remove());
    }

    private UnsafeBuffer claimFreeBlock() {
        if (freeBlocks.isEmpty()) {
            int length = HistoryFile.BLOCK_LENGTH;
            ByteBuffer memory =
                    BufferUtil.allocateDirectAligned(BLOCKS_PER_ALLOCATION * length, HistoryFile.BLOCK_ALIGNMENT);
            for (int index = 0; index < BLOCKS_PER_ALLOCATION; index++) {
                freeBlocks.add(new UnsafeBuffer(memory.slice(index * length, length)));
            }
        }
        return freeBlocks.remove();
    }
}
