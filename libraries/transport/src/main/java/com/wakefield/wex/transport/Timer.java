package com.wakefield.wex.transport;

import java.util.Comparator;
import java.util.PriorityQueue;

/** A reusable timer of an {@link EventLoop}. Scheduling it does not allocate. */
public final class Timer {
    static final long NEVER = Long.MAX_VALUE;
    static final Comparator<Timer> QUEUE_ORDER = Comparator.comparingLong(timer -> timer.queuedDeadlineNs);

    private final EventLoop loop;
    private final PriorityQueue<Timer> queue;
    private final boolean isPrecise;
    private Runnable task;
    private long deadlineNs = NEVER;
    private long intervalNs;

    // The queue key. Canceling or postponing leaves it unchanged, because removal from the queue is O(n).
    private long queuedDeadlineNs = NEVER;

    Timer(EventLoop loop, PriorityQueue<Timer> queue, Runnable task, boolean isPrecise) {
        this.isPrecise = isPrecise;
        this.loop = loop;
        this.queue = queue;
        this.task = task;
    }

    /** Runs the task once after {@code delayNs}, replacing any earlier schedule. */
    public void schedule(long delayNs) {
        intervalNs = 0;
        setDeadline(loop.getNowNs() + Math.max(1, delayNs));
    }

    /** Runs the task every {@code intervalNs}, replacing any earlier schedule. */
    public void scheduleRepeating(long intervalNs) {
        schedule(intervalNs);
        this.intervalNs = intervalNs;
    }

    public boolean isScheduled() {
        return deadlineNs != NEVER;
    }

    public void cancel() {
        deadlineNs = NEVER;
    }

    /** Cancels the timer for good. It stays queued until its deadline, but no longer keeps its task reachable. */
    public void dispose() {
        cancel();
        task = () -> {};
    }

    long getQueuedDeadlineNs() {
        return queuedDeadlineNs;
    }

    void onDequeued(long nowNs) {
        queuedDeadlineNs = NEVER;
        if (deadlineNs > nowNs) {
            enqueue();
        } else {
            setDeadline(intervalNs > 0 ? nowNs + intervalNs : NEVER);
            task.run();
        }
    }

    private void setDeadline(long newDeadlineNs) {
        deadlineNs = newDeadlineNs;
        if (newDeadlineNs != NEVER) {
            if (isPrecise) {
                loop.onTimerScheduled(newDeadlineNs);
            }
            enqueue();
        }
    }

    private void enqueue() {
        if (deadlineNs < queuedDeadlineNs) {
            if (queuedDeadlineNs != NEVER) {
                queue.remove(this);
            }
            queuedDeadlineNs = deadlineNs;
            queue.add(this);
        }
    }
}
