package com.wakefield.wex.partition.pipeline;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ReportBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.BufferUtil;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** One entry in a {@link MatcherPipeline}, and its results once it is matched. */
final class PipelineSlot {
    /** More than an entry of ordinary orders needs. Only long sweeps allocate further chunks. */
    private static final int RETAINED_CHUNK_COUNT = 32;

    private final UnsafeBuffer entryBytes = new UnsafeBuffer(new byte[LogRecord.MAX_LENGTH]);
    private final LogRecord entry = new LogRecord().wrap(entryBytes, 0);
    private final IntArrayList controlInputOffsets = new IntArrayList();
    private final InputHandler controlInputRecorder =
            (timestampNs, input) -> controlInputOffsets.addInt(input.getOffset());
    private final Frame controlInput = new Frame();

    /** One batch of reports each, in native memory, because one order can cause more fills than the heap holds. */
    private final List<UnsafeBuffer> chunks = new ArrayList<>();

    private final IntArrayList batchLengths = new IntArrayList();
    private int pendingWork;

    void setEntry(LogRecord source) {
        entryBytes.putBytes(0, source.getBuffer(), source.getOffset(), source.getLength());
    }

    LogRecord getEntry() {
        return entry;
    }

    /** The listener of {@code engine} must call {@link #storeReports}. */
    void matchEntry(MatchingEngine engine) {
        controlInputOffsets.clear();
        batchLengths.clear();
        engine.onEntry(entry, controlInputRecorder);
        pendingWork = engine.getPendingWork();
    }

    void storeReports(ReportBatch batch) {
        if (chunks.size() == batchLengths.size()) {
            chunks.add(new UnsafeBuffer(ByteBuffer.allocateDirect(batch.getFrames().length)));
        }
        chunks.get(batchLengths.size()).putBytes(0, batch.getFrames(), 0, batch.getLength());
        batchLengths.addInt(batch.getLength());
    }

    int getPendingWork() {
        return pendingWork;
    }

    /** Passes the reports, through the reusable {@code batch}, and then the inputs other than orders. */
    void deliverResults(ReportBatch batch, Consumer<ReportBatch> listener, InputHandler controlInputListener) {
        for (int index = 0; index < batchLengths.size(); index++) {
            batch.setLength(batchLengths.getInt(index));
            chunks.get(index).getBytes(0, batch.getFrames(), 0, batch.getLength());
            listener.accept(batch);
        }
        while (chunks.size() > RETAINED_CHUNK_COUNT) {
            BufferUtil.free(chunks.remove(chunks.size() - 1));
        }
        for (int index = 0; index < controlInputOffsets.size(); index++) {
            controlInputListener.onInput(
                    entry.getTimestampNs(), controlInput.wrap(entryBytes, controlInputOffsets.getInt(index)));
        }
    }
}
