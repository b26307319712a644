package com.wakefield.wex.transport;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs blocking tasks in order, outside the event loop. A task that throws stops the loop with that exception. */
public final class Worker {
    private final EventLoop loop;
    private final Platform platform;
    private final Executor executor;

    Worker(EventLoop loop, Platform platform, Executor executor) {
        this.platform = platform;
        this.loop = loop;
        this.executor = executor;
    }

    /** Runs {@code task} on this worker, then passes its result to {@code onComplete} on the event loop. */
    public <T> void submit(Supplier<T> task, Consumer<T> onComplete) {
        execute(() -> {
            T result = task.get();
            loop.completeTask(() -> onComplete.accept(result));
        });
    }

    /** Like {@link #submit(Supplier, Consumer)}, but an exception goes to {@code onFailure} and the loop continues. */
    public <T> void submit(Supplier<T> task, Consumer<T> onComplete, Consumer<RuntimeException> onFailure) {
        this.<Runnable>submit(
                () -> {
                    try {
                        T result = task.get();
                        return () -> onComplete.accept(result);
                    } catch (RuntimeException e) {
                        return () -> onFailure.accept(e);
                    }
                },
                Runnable::run);
    }

    /** Runs {@code task} on this worker, then {@code onComplete} on the event loop. */
    public void execute(Runnable task, Runnable onComplete) {
        execute(() -> {
            task.run();
            loop.completeTask(onComplete);
        });
    }

    /** Runs {@code task} on this worker. */
    public void execute(Runnable task) {
        executor.execute(() -> runTask(task));
    }

    /**
     * Returns an action that makes this worker run {@code step} until it returns false. The steps need no queueing or
     * allocation.
     */
    public Runnable createRepeatingTask(BooleanSupplier step) {
        return new RepeatingTask(step);
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            loop.execute(() -> {
                throw e;
            });
        }
    }

    private final class RepeatingTask implements Runnable {
        private final Runnable task;

        RepeatingTask(BooleanSupplier step) {
            Runnable steps = () -> platform.repeatStep(step, this);
            task = () -> runTask(steps);
        }

        @Override
        public void run() {
            executor.execute(task);
        }
    }
}
