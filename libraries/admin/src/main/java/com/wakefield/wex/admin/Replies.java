package com.wakefield.wex.admin;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Helpers for the futures that hold replies. */
public final class Replies {
    private Replies() {}

    /**
     * Passes {@code task} to {@code executor} once {@code reply} has succeeded or failed. Unlike a dependent future,
     * this lets an exception from {@code task} reach the executor.
     */
    @SuppressWarnings("FutureReturnValueIgnored")
    public static void runWhenDone(CompletableFuture<?> reply, Executor executor, Runnable task) {
        reply.whenComplete((value, failure) -> executor.execute(task));
    }

    /** Returns the message of the exception that {@code reply} has failed with. */
    public static String describeFailure(CompletableFuture<?> reply) {
        Throwable failure = reply.handle((value, exception) -> exception).join();
        Throwable cause = failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
        return requireNonNullElse(cause.getMessage(), cause.toString());
    }
}
