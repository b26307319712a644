package com.wakefield.wex.partition.pipeline;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.protocol.codec.AuctionStepInputDecoder;
import com.wakefield.wex.protocol.codec.ContinueInputDecoder;
import com.wakefield.wex.protocol.codec.LinkProgressInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.PackedOrdersInputDecoder;
import com.wakefield.wex.protocol.codec.TimerInputDecoder;
import com.wakefield.wex.replication.EntryPipeline;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.FatalException;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the matcher on a second thread, so that the event loop replicates later entries and sends earlier reports
 * meanwhile. It accepts only entries of orders. Any other entry waits until the pipeline is empty, and is then matched
 * by the event loop. The results are the same either way.
 *
 * <p>Only the event loop calls this class. The engine belongs to whichever thread holds this object's monitor, or to
 * the event loop while every accepted entry is matched.
 *
 * <p>An exception on either thread leaves an entry half applied. From then on nothing is matched or delivered, and each
 * call that would throws.
 */
public final class MatcherPipeline implements EntryPipeline, AutoCloseable {
    private static final int SLOT_COUNT = 32;

    /** About 800 orders, or 0.3 ms. That keeps the matcher busy, and bounds the wait of a reader of the engine. */
    private static final int MAX_PENDING_LENGTH = 16 * 1024;

    private final Consumer<ReportBatch> listener;
    private final @Nullable Executor executor;
    private final MatchingEngine engine = MatchingEngine.createWithBatchListener(this::onBatch);
    private final PipelineSlot[] slots;
    private final Runnable matchTask = this::runMatchTask;
    private final ReportBatch batch = new ReportBatch();
    private final Frame input = new Frame();

    private volatile long acceptedCount;
    private volatile long matchedCount;

    private volatile @Nullable Throwable failure;
    private volatile @Nullable Thread matcherThread;
    private long appliedCount;
    private @Nullable PipelineSlot matchingSlot;
    private int pendingLength;
    private int pendingWork;

    /** Without an {@code executor}, the pipeline accepts no entry. {@code listener} always runs on the event loop. */
    public MatcherPipeline(Consumer<ReportBatch> listener, @Nullable Executor executor) {
        this.listener = listener;
        this.executor = executor;
        this.slots = new PipelineSlot[executor == null ? 0 : SLOT_COUNT];
        Arrays.setAll(slots, index -> new PipelineSlot());
    }

    /** Returns the engine, for use until the next {@link #offerEntry}. The pipeline must be empty. */
    public MatchingEngine getEngine() {
        checkNotFailed();
        if (appliedCount != acceptedCount) {
            throw new IllegalStateException("the engine is in use by " + (acceptedCount - appliedCount) + " entries");
        }
        return engine;
    }

    /** Returns {@link MatchingEngine#getPendingWork} as of the last applied entry. */
    public int getPendingWork() {
        return appliedCount == acceptedCount ? engine.getPendingWork() : pendingWork;
    }

    /** Returns the CPU time of the executor's thread on {@code clock}, or 0 before its first entry. */
    public long getMatcherCpuTimeNs(Clock clock) {
        Thread thread = matcherThread;
        return thread == null ? 0 : clock.getCpuTimeNs(thread);
    }

    @Override
    public boolean offerEntry(LogRecord entry) {
        if (executor == null
                || acceptedCount - appliedCount == SLOT_COUNT
                || pendingLength >= MAX_PENDING_LENGTH
                || !hasOnlyOrders(entry)) {
            return false;
        }
        pendingWork = getPendingWork();
        pendingLength += entry.getLength();
        long count = acceptedCount;
        getSlot(count).setEntry(entry);
        acceptedCount = count + 1;
        executor.execute(matchTask);
        return true;
    }

    @Override
    public @Nullable LogRecord peekCompletedEntry() {
        checkNotFailed();
        return appliedCount < matchedCount ? getSlot(appliedCount).getEntry() : null;
    }

    @Override
    public void awaitCompletion() {
        if (matchedCount < acceptedCount) {
            matchAcceptedEntries();
        }
        checkNotFailed();
    }

    /**
     * Has the effect of {@link MatchingEngine#onEntry}, for a completed {@code entry} or, if the pipeline is empty, a
     * new one.
     */
    public void applyEntry(LogRecord entry, InputHandler controlInputListener) {
        checkNotFailed();
        try {
            if (appliedCount == acceptedCount) {
                engine.onEntry(entry, controlInputListener);
            } else {
                PipelineSlot slot = getSlot(appliedCount++);
                pendingLength -= slot.getEntry().getLength();
                pendingWork = slot.getPendingWork();
                slot.deliverResults(batch, listener, controlInputListener);
            }
        } catch (RuntimeException | Error e) {
            failure = e;
            throw e;
        }
    }

    @Override
    public void close() {
        matchAcceptedEntries();
        engine.close();
    }

    private void checkNotFailed() {
        Throwable cause = failure;
        if (cause != null) {
            throw new FatalException("the matcher has failed: " + cause, cause);
        }
    }

    private boolean hasOnlyOrders(LogRecord entry) {
        int endOffset = entry.getOffset() + entry.getLength();
        for (int offset = entry.getPayloadOffset(); offset < endOffset; offset += input.getLength()) {
            int type = input.wrap(entry.getBuffer(), offset).getType();
            if (type != PackedOrdersInputDecoder.TEMPLATE_ID
                    && type != OrderInputDecoder.TEMPLATE_ID
                    && type != LinkProgressInputDecoder.TEMPLATE_ID
                    && type != ContinueInputDecoder.TEMPLATE_ID
                    && type != AuctionStepInputDecoder.TEMPLATE_ID
                    && type != TimerInputDecoder.TEMPLATE_ID) {
                return false;
            }
        }
        return true;
    }

    private void runMatchTask() {
        if (matcherThread == null) {
            matcherThread = Thread.currentThread();
        }
        matchAcceptedEntries();
    }

    /** Leaves a failure for the event loop to throw, which polls while an entry is in the pipeline. */
    private synchronized void matchAcceptedEntries() {
        try {
            for (long count = matchedCount; count < acceptedCount && failure == null; count++) {
                PipelineSlot slot = getSlot(count);
                matchingSlot = slot;
                slot.matchEntry(engine);
                matchingSlot = null;
                matchedCount = count + 1;
            }
        } catch (RuntimeException | Error e) {
            failure = e;
        }
    }

    private PipelineSlot getSlot(long count) {
        return slots[(int) (count % SLOT_COUNT)];
    }

    private void onBatch(ReportBatch reports) {
        if (matchingSlot == null) {
            listener.accept(reports);
        } else {
            matchingSlot.storeReports(reports);
        }
    }
}
