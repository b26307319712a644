package com.wakefield.wex.transport;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs blocking tasks in order, outside the event loop. A task that throws stops the loop with that exception. */
public final class Worker {
    private final EventLoop loop;
    private final Executor executor;

    Worker(EventLoop loop, Executor executor) {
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
        executor.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                loop.execute(() -> {
                    throw e;
                });
            }
        });
    }
}
