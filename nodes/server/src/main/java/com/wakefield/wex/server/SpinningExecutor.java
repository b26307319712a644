package com.wakefield.wex.server;

import java.lang.invoke.VarHandle;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;

/** A thread that polls for tasks for a while before it sleeps. Only one other thread may submit them. */
final class SpinningExecutor implements Executor, AutoCloseable {
    private static final int QUEUE_CAPACITY = 64;

    private final Queue<Runnable> tasks = new OneToOneConcurrentArrayQueue<>(QUEUE_CAPACITY);
    private final long spinNs;
    private final Thread thread;
    private volatile boolean parked;
    private volatile boolean closed;

    SpinningExecutor(String threadName, long spinNs) {
        this.spinNs = spinNs;
        thread = new Thread(this::runTasks, threadName);
        thread.start();
    }

    @Override
    public void execute(Runnable task) {
        while (!tasks.offer(task)) {
            Thread.onSpinWait();
        }
        // Orders the offer before the read of the flag, as runTasks orders them the other way round.
        VarHandle.fullFence();
        if (parked) {
            LockSupport.unpark(thread);
        }
    }

    /** Ends the thread after its current task. */
    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }

    private void runTasks() {
        long lastTaskNs = System.nanoTime();
        while (!closed) {
            Runnable task = tasks.poll();
            if (task != null) {
                task.run();
                lastTaskNs = System.nanoTime();
            } else if (System.nanoTime() - lastTaskNs > spinNs) {
                parked = true;
                if (tasks.isEmpty()) {
                    LockSupport.park();
                }
                parked = false;
            } else {
                Thread.onSpinWait();
            }
        }
    }
}
