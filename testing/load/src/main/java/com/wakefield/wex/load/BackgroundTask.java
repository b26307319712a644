package com.wakefield.wex.load;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.LangUtil;

/** A thread whose exception is thrown, once and unwrapped, in the thread that supervises it. */
public final class BackgroundTask {
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final AtomicReference<Throwable> failure = new AtomicReference<>();

    /** The work of the thread. */
    public interface Body {
        void run() throws IOException, InterruptedException;
    }

    private BackgroundTask() {}

    public static BackgroundTask start(String threadName, Body body) {
        BackgroundTask task = new BackgroundTask();
        Thread thread = new Thread(() -> task.runBody(body), threadName);
        thread.setDaemon(true);
        thread.start();
        return task;
    }

    /** Waits until all of {@code tasks} have ended, and then throws the first failure. */
    public static void awaitAll(List<BackgroundTask> tasks) {
        tasks.forEach(task -> task.completion.join());
        tasks.forEach(BackgroundTask::throwIfFailed);
    }

    public void throwIfFailed() {
        Throwable exception = failure.getAndSet(null);
        if (exception != null) {
            LangUtil.rethrowUnchecked(exception);
        }
    }

    private void runBody(Body body) {
        try {
            body.run();
        } catch (IOException | InterruptedException | RuntimeException | Error e) {
            failure.set(e);
        } finally {
            completion.complete(null);
        }
    }
}
