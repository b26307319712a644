package com.wakefield.wex.checker.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Passes on blocks at a low rate, and keeps the excess in memory until the history ends or that memory is full. The
 * disk then serves the journals of a cluster on the same machine. See journal/edge-latency.md.
 */
final class WriteDeferrer implements BlockConsumer {
    static final long WRITE_INTERVAL_NS =
            SECONDS.toNanos(HistoryFile.BLOCK_LENGTH) / HistoryFile.PACED_BYTES_PER_SECOND;

    private final BlockConsumer consumer;
    private final LongSupplier monotonicClockNs;
    private final Queue<UnsafeBuffer> deferredBlocks = new ArrayDeque<>();
    private final Queue<UnsafeBuffer> freeBlocks;
    private long nextWriteNs;

    WriteDeferrer(BlockConsumer consumer, long maxDeferredBytes, LongSupplier monotonicClockNs) {
        this.consumer = consumer;
        // Allocation zeroes each block. On a virtual machine, the first use of a page can stall other threads too.
        this.freeBlocks = LongStream.range(0, maxDeferredBytes / HistoryFile.BLOCK_LENGTH)
                .parallel()
                .mapToObj(index -> HistoryFile.allocateBlock())
                .collect(Collectors.toCollection(ArrayDeque::new));
        this.monotonicClockNs = monotonicClockNs;
        this.nextWriteNs = monotonicClockNs.getAsLong();
    }

    @Override
    public void consumeBlock(UnsafeBuffer block) {
        long nowNs = monotonicClockNs.getAsLong();
        if (nowNs >= nextWriteNs || freeBlocks.isEmpty()) {
            nextWriteNs = nowNs + WRITE_INTERVAL_NS;
            if (deferredBlocks.isEmpty()) {
                consumer.consumeBlock(block);
                return;
            }
            writeOldestBlock();
        }
        UnsafeBuffer copy = freeBlocks.remove();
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
}
