package com.wakefield.wex.checker.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class WriteDeferrerTest implements BlockConsumer {
    private static final int NUMBER_OFFSET = HistoryFile.BLOCK_LENGTH - Integer.BYTES;

    private final UnsafeBuffer block = HistoryFile.allocateBlock();
    private final List<Integer> writtenNumbers = new ArrayList<>();
    private int nextNumber;
    private long nowNs;
    private boolean closed;

    @Test
    void shouldWriteOneBlockPerIntervalAndTheRestInOrderAtTheEnd() {
        WriteDeferrer deferrer = new WriteDeferrer(this, 50L * HistoryFile.BLOCK_LENGTH, () -> nowNs);

        addBlocks(deferrer, 20);
        nowNs += WriteDeferrer.WRITE_INTERVAL_NS;
        addBlocks(deferrer, 20);
        assertThat(writtenNumbers).containsExactly(0, 1);
        deferrer.close();

        assertThat(writtenNumbers).isEqualTo(IntStream.range(0, 40).boxed().toList());
        assertThat(closed).isTrue();
    }

    @Test
    void shouldWriteTheOldestBlockWhenItsMemoryIsFull() {
        addBlocks(new WriteDeferrer(this, 3L * HistoryFile.BLOCK_LENGTH, () -> nowNs), 40);

        assertThat(writtenNumbers).isEqualTo(IntStream.range(0, 37).boxed().toList());
    }

    @Test
    void shouldDeferNothingWithoutMemory() {
        addBlocks(new WriteDeferrer(this, 0, () -> nowNs), 3);

        assertThat(writtenNumbers).containsExactly(0, 1, 2);
    }

    @Override
    public void consumeBlock(UnsafeBuffer writtenBlock) {
        writtenNumbers.add(writtenBlock.getInt(NUMBER_OFFSET));
    }

    @Override
    public void close() {
        closed = true;
    }

    private void addBlocks(WriteDeferrer deferrer, int blockCount) {
        for (int count = 0; count < blockCount; count++) {
            block.putInt(NUMBER_OFFSET, nextNumber++);
            deferrer.consumeBlock(block);
        }
    }
}
