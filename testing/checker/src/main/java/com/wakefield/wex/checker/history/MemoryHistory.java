package com.wakefield.wex.checker.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** A history on the heap, which needs no thread or file. Its times are taken as nanoseconds since 1970. */
public final class MemoryHistory implements History {
    private static final int BLOCK_LENGTH = 4096;

    private final String name;
    private final List<UnsafeBuffer> blocks = new ArrayList<>();
    private final HistoryWriter writer = new HistoryWriter(new CompressingSink());

    public MemoryHistory(String name) {
        this.name = name;
    }

    /** Returns the only writer. Close it before reading. */
    public HistoryWriter getWriter() {
        return writer;
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public HistoryReader openReader() {
        return new HistoryReader(name, new ArrayDeque<>(blocks)::poll);
    }

    private final class CompressingSink implements BlockSink {
        private final UnsafeBuffer records = new UnsafeBuffer(new byte[BLOCK_LENGTH]);
        private final RecordCompressor compressor = new RecordCompressor(new HeapSink());

        @Override
        public UnsafeBuffer claimBlock() {
            return records;
        }

        @Override
        public void commitBlock(UnsafeBuffer block) {
            compressor.consumeBlock(block);
        }

        @Override
        public void close() {
            compressor.close();
        }
    }

    private final class HeapSink implements BlockSink {
        @Override
        public UnsafeBuffer claimBlock() {
            return new UnsafeBuffer(new byte[BLOCK_LENGTH]);
        }

        @Override
        public void commitBlock(UnsafeBuffer block) {
            HistoryFormat.sealBlock(block, 0);
            blocks.add(block);
        }

        @Override
        public void close() {}
    }
}
