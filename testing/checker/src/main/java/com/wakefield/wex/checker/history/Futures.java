package com.wakefield.wex.checker.history;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Waits for background tasks. */
public final class Futures {
    private Futures() {}

    /** Applies {@code function} to each input as its own task, and returns the results in the order of the inputs. */
    public static <T, R> List<R> mapInParallel(List<? extends T> inputs, Function<T, R> function, Executor executor) {
        List<CompletableFuture<R>> futures = inputs.stream()
                .map(input -> CompletableFuture.supplyAsync(() -> function.apply(input), executor))
                .toList();
        return futures.stream().map(Futures::awaitResult).toList();
    }

    /** Returns the result of {@code future}, or throws the exception of its task without a wrapper. */
    public static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
