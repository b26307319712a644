package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A publisher's memory holds two matchers, so the tasks that need a second one run while nothing else has one. */
final class SecondMatcherQueue {
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private final BooleanSupplier hasOtherMatcher;
    private @Nullable Worker worker;
    private int taskCount;

    /** No other matcher may be created while {@link #hasTasks}. */
    SecondMatcherQueue(EventLoop loop, BooleanSupplier hasOtherMatcher) {
        this.loop = loop;
        this.hasOtherMatcher = hasOtherMatcher;
    }

    boolean hasTasks() {
        return taskCount > 0;
    }

    void addTask(Runnable task) {
        taskCount++;
        startOrPostponeTask(task);
    }

    private void startOrPostponeTask(Runnable task) {
        if (hasOtherMatcher.getAsBoolean()) {
            loop.createTimer(() -> startOrPostponeTask(task)).schedule(CHECK_INTERVAL_NS);
        } else {
            worker = worker == null ? loop.createWorker("earlier-session") : worker;
            worker.execute(task, () -> taskCount--);
        }
    }
}
