package com.wakefield.wex.server.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Writes the log of this process to standard error. */
public final class ProcessLog {
    /** The environment variable that names the file to which standard error is appended. */
    public static final String FILE_VARIABLE = "WEX_LOG_FILE";

    private static final long MAX_FILE_BYTES = 16 << 20;
    private static final int OLD_FILE_COUNT = 3;
    private static final int QUEUE_CAPACITY = 4096;
    private static final long FLUSH_TIMEOUT_SECONDS = 2;

    private static final InheritableThreadLocal<AtomicBoolean> MUTE_FLAG = new InheritableThreadLocal<>();
    private static final AtomicLong DROPPED_COUNT = new AtomicLong();

    private static volatile Executor writer = Runnable::run;
    private static volatile @Nullable LogRotation rotation;

    private ProcessLog() {}

    /** Moves writing and rotation to a thread, so that a slow disk or a full pipe does not block an event loop. */
    public static void startWriterThread() {
        String file = System.getenv(FILE_VARIABLE);
        rotation = file == null ? null : new LogRotation(Path.of(file), MAX_FILE_BYTES, OLD_FILE_COUNT);
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                1,
                1,
                0,
                SECONDS,
                new ArrayBlockingQueue<>(QUEUE_CAPACITY),
                ProcessLog::createThread,
                (task, full) -> DROPPED_COUNT.incrementAndGet());
        executor.prestartCoreThread();
        writer = executor;
    }

    /** Waits until the messages so far are written, or for {@value #FLUSH_TIMEOUT_SECONDS} seconds. */
    public static void flush() {
        CompletableFuture.runAsync(System.err::flush, writer)
                .completeOnTimeout(null, FLUSH_TIMEOUT_SECONDS, SECONDS)
                .join();
    }

    /** Returns the result of {@code task}. Meanwhile this thread, and the threads that it starts, log only errors. */
    public static long runMuted(LongSupplier task) {
        AtomicBoolean flag = new AtomicBoolean(true);
        MUTE_FLAG.set(flag);
        try {
            return task.getAsLong();
        } finally {
            flag.set(false);
        }
    }

    static boolean isThreadMuted() {
        AtomicBoolean flag = MUTE_FLAG.get();
        return flag != null && flag.get();
    }

    static void writeEvent(LogEvent event) {
        writer.execute(() -> printEvent(event));
    }

    private static void printEvent(LogEvent event) {
        try {
            LogRotation currentRotation = rotation;
            if (currentRotation != null) {
                currentRotation.rotateIfFull();
            }
        } catch (IOException e) {
            System.err.println("cannot rotate the log: " + e);
        }
        long droppedCount = DROPPED_COUNT.getAndSet(0);
        if (droppedCount > 0) {
            System.err.println(droppedCount + " log messages were dropped because standard error was blocked");
        }
        System.err.print(event.formatText());
    }

    private static Thread createThread(Runnable task) {
        Thread thread = new Thread(task, "log-writer");
        thread.setDaemon(true);
        return thread;
    }
}
