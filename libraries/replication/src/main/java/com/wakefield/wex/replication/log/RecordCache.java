package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.segment.RecordBuffer;
import java.nio.ByteBuffer;

/**
 * The memory that holds the end of a log, in chunks. A record is contiguous in the chunk in which it starts: one that
 * crosses the chunk's end continues into a margin after it.
 */
interface RecordCache {
    /** Returns a chunk with its margin. */
    static RecordBuffer allocateChunk(int chunkLength) {
        return new RecordBuffer(ByteBuffer.allocateDirect(chunkLength + LogRecord.MAX_LENGTH));
    }

    /** Returns a power of two. */
    int getChunkLength();

    /** Returns the chunk of the record that starts at {@code position}. */
    RecordBuffer getChunk(long position);

    /** Returns the greatest distance from the log's end at which an unwritten record is retained. */
    long getCapacity();

    void free();

    /** A single chunk, in which new records overwrite the oldest. */
    record Ring(RecordBuffer chunk, int length) implements RecordCache {
        Ring(int length) {
            this(allocateChunk(length), length);
        }

        @Override
        public int getChunkLength() {
            return length;
        }

        @Override
        public RecordBuffer getChunk(long position) {
            return chunk;
        }

        @Override
        public long getCapacity() {
            return length;
        }

        @Override
        public void free() {
            chunk.free();
        }
    }
}
