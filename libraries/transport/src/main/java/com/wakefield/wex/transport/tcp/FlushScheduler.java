package com.wakefield.wex.transport.tcp;

import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayDeque;

/** Writes the connections of one event loop that have pending output, when their {@link FlushPolicy} allows it. */
public final class FlushScheduler {
    private final EventLoop loop;
    private final ArrayDeque<ConnectionOutput> unpacedOutputs = new ArrayDeque<>();
    private final PacedQueue prioritizedQueue = new PacedQueue();
    private final PacedQueue ordinaryQueue = new PacedQueue();

    public FlushScheduler(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns the time of the next write, or {@code Long.MAX_VALUE} if there is no pending output. */
    public long getDeadlineNs() {
        return unpacedOutputs.isEmpty()
                ? Math.min(prioritizedQueue.getDeadlineNs(), ordinaryQueue.getDeadlineNs())
                : loop.getNowNs();
    }

    /** Writes the connections that are due, and returns their number. */
    public int flushDueOutputs() {
        return prioritizedQueue.flushIfDue() + ordinaryQueue.flushIfDue() + flushAll(unpacedOutputs);
    }

    void scheduleFlush(ConnectionOutput output, boolean prioritized) {
        if (output.isPaced()) {
            PacedQueue queue = prioritized ? prioritizedQueue : ordinaryQueue;
            queue.outputs.add(output);
            queue.policy.addPendingWrite(output.getWriteCostNs());
        } else if (prioritized) {
            unpacedOutputs.addFirst(output);
        } else {
            unpacedOutputs.addLast(output);
        }
    }

    private int flushAll(ArrayDeque<ConnectionOutput> outputs) {
        int outputCount = outputs.size();
        for (ConnectionOutput output = outputs.poll(); output != null; output = outputs.poll()) {
            output.runScheduledFlush();
            loop.refreshTime();
        }
        return outputCount;
    }

    private final class PacedQueue {
        private final ArrayDeque<ConnectionOutput> outputs = new ArrayDeque<>();
        private final FlushPolicy policy = new FlushPolicy();

        long getDeadlineNs() {
            return outputs.isEmpty() ? Long.MAX_VALUE : Math.max(loop.getNowNs(), policy.getNextRoundNs());
        }

        int flushIfDue() {
            if (getDeadlineNs() > loop.getNowNs()) {
                return 0;
            }
            policy.startRound(loop.getNowNs());
            return flushAll(outputs);
        }
    }
}
