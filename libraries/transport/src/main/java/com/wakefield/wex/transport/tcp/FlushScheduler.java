package com.wakefield.wex.transport.tcp;

import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayDeque;

/**
 * Writes the connections of one event loop that have pending output, when a {@link FlushPolicy} allows it. Prioritized
 * connections come first and have their own policy, so the many sessions of a gateway do not delay its few links.
 */
public final class FlushScheduler {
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
     * Writes the connections that are due, and returns their number. Those that are not prioritized get
     * {@code maxDurationNs}; the rest of them come first in the next call.
     */
    public int flushDueOutputs(long maxDurationNs) {
        deadlineNs = Long.MAX_VALUE;
        return prioritizedGroup.flushDueOutputs(Long.MAX_VALUE) + ordinaryGroup.flushDueOutputs(maxDurationNs);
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
        private final FlushPolicy policy;

        private Group(FlushPolicy policy) {
            this.policy = policy;
        }

        FlushPolicy getPolicy() {
            return policy;
        }

        void scheduleFlush(ConnectionOutput output) {
            pendingOutputs.add(output);
            deadlineNs = Math.min(deadlineNs, loop.getNowNs());
        }

        private int flushDueOutputs(long maxDurationNs) {
            long startNs = loop.getNowNs();
            policy.advanceTo(startNs);
            int flushedCount = 0;
            for (int remainingCount = pendingOutputs.size(); remainingCount > 0; remainingCount--) {
                if (loop.getNowNs() - startNs > maxDurationNs) {
                    deadlineNs = Math.min(deadlineNs, loop.getNowNs());
                    break;
                }
                ConnectionOutput output = pendingOutputs.remove();
                long dueNs = output.computeFlushTimeNs();
                if (dueNs > loop.getNowNs()) {
                    pendingOutputs.add(output);
                    deadlineNs = Math.min(deadlineNs, dueNs);
                } else {
                    output.runScheduledFlush();
                    loop.refreshTime();
                    flushedCount++;
                }
            }
            return flushedCount;
        }
    }
}
