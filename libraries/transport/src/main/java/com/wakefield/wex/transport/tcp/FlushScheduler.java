package com.wakefield.wex.transport.tcp;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Writes the connections of one event loop that have pending output, when a {@link FlushPolicy} allows it. Prioritized
 * connections come first and have their own policy, so the many sessions of a gateway do not delay its few links.
 *
 * <p>All input waits while the loop writes. So the other connections get a time slice of each iteration, in the order
 * of the cost of their messages' wait, and the rest of them wait for the next. See journal/edge-tail.md.
 */
public final class FlushScheduler {
    /** A few writes, and many times the cost of the poll that follows. */
    private static final long MIN_SLICE_NS = MICROSECONDS.toNanos(25);

    /** So few pending outputs are written as they become due, however slow the writes are. */
    private static final int MAX_UNRANKED_COUNT = 8;

    /** Later outputs wait in the order of their arrival, which bounds the cost of an iteration. */
    private static final int MAX_RANKED_COUNT = 128;

    private final EventLoop loop;
    private final Group prioritizedGroup = new Group(new FlushPolicy(true));
    private final Group ordinaryGroup = new Group(new FlushPolicy(false));
    private long deadlineNs = Long.MAX_VALUE;

    public FlushScheduler(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns the time of the next write, or {@code Long.MAX_VALUE} if there is no pending output. */
    public long getDeadlineNs() {
        return deadlineNs;
    }

    /** Returns whether the connections that are not prioritized are written at a high rate. */
    public boolean hasHighLoad() {
        return ordinaryGroup.policy.hasHighLoad();
    }

    /**
     * Writes connections that are due, and returns their number. The time slice grows with {@code workNs}, the duration
     * of the iteration so far, so that a flood of input cannot starve the output.
     */
    public int flushDueOutputs(long workNs) {
        deadlineNs = Long.MAX_VALUE;
        return prioritizedGroup.flushDueOutputs(Long.MAX_VALUE)
                + ordinaryGroup.flushDueOutputs(Math.max(MIN_SLICE_NS, workNs / 2));
    }

    boolean isLoopLate() {
        return loop.isLate();
    }

    long getNowNs() {
        return loop.getNowNs();
    }

    Group getGroup(boolean prioritized) {
        return prioritized ? prioritizedGroup : ordinaryGroup;
    }

    /** The connections that share a policy. Only those with pending output cost any work. */
    final class Group {
        private final ArrayDeque<ConnectionOutput> pendingOutputs = new ArrayDeque<>();
        private final PriorityQueue<ConnectionOutput> dueOutputs = new PriorityQueue<>(ConnectionOutput.WRITE_ORDER);
        private final Consumer<ConnectionOutput> rescheduler = pendingOutputs::addFirst;
        private final FlushPolicy policy;

        private Group(FlushPolicy policy) {
            this.policy = policy;
        }

        FlushPolicy getPolicy() {
            return policy;
        }

        /** Links would otherwise be written in every iteration, at the expense of the other connections' writes. */
        long computeMinIntervalNs() {
            return this == prioritizedGroup ? ordinaryGroup.policy.computeLinkIntervalNs() : 0;
        }

        void scheduleFlush(ConnectionOutput output) {
            pendingOutputs.add(output);
            deadlineNs = Math.min(deadlineNs, loop.getNowNs());
        }

        private int flushDueOutputs(long sliceNs) {
            policy.advanceTo(loop.getNowNs());
            int flushedCount = selectDueOutputs();
            boolean hasUnexaminedOutputs = dueOutputs.size() == MAX_RANKED_COUNT;
            long startNs = loop.getNowNs();
            // A backlog of unranked outputs shows that the loop cannot afford short iterations.
            int minCount = flushedCount + (hasUnexaminedOutputs ? MAX_RANKED_COUNT / 2 : 0);
            while (!dueOutputs.isEmpty() && (flushedCount < minCount || loop.getNowNs() - startNs < sliceNs)) {
                flushOutput(dueOutputs.remove());
                flushedCount++;
            }
            if (!dueOutputs.isEmpty() || hasUnexaminedOutputs) {
                deadlineNs = Math.min(deadlineNs, loop.getNowNs());
                dueOutputs.forEach(rescheduler);
                dueOutputs.clear();
            }
            return flushedCount;
        }

        /**
         * Fills {@link #dueOutputs}, except for those whose order does not matter. Flushes those, and returns their
         * number.
         */
        private int selectDueOutputs() {
            boolean flushesAll = pendingOutputs.size() <= MAX_UNRANKED_COUNT;
            int flushedCount = 0;
            for (int remainingCount = pendingOutputs.size();
                    remainingCount > 0 && dueOutputs.size() < MAX_RANKED_COUNT;
                    remainingCount--) {
                ConnectionOutput output = pendingOutputs.remove();
                long dueNs = output.computeFlushTimeNs();
                if (dueNs > loop.getNowNs()) {
                    pendingOutputs.add(output);
                    deadlineNs = Math.min(deadlineNs, dueNs);
                } else if (flushesAll || dueNs == ConnectionOutput.IMMEDIATELY) {
                    flushOutput(output);
                    flushedCount++;
                } else {
                    output.updatePriority();
                    dueOutputs.add(output);
                }
            }
            return flushedCount;
        }

        private void flushOutput(ConnectionOutput output) {
            output.runScheduledFlush();
            loop.refreshTime();
        }
    }
}
