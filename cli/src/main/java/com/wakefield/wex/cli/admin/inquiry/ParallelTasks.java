package com.wakefield.wex.cli.admin.inquiry;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Runs tasks that mostly wait for nodes, on more threads than the machine may have cores. */
final class ParallelTasks {
    private static final int MAX_THREAD_COUNT = 32;

    private ParallelTasks() {}

    /** Returns the results in the order of {@code inputs}, or throws the exception of the first that has failed. */
    static <T, R> List<R> mapInParallel(List<T> inputs, Function<T, R> task) {
        ExecutorService executor = Executors.newFixedThreadPool(MAX_THREAD_COUNT);
        try {
            List<CompletableFuture<R>> results = inputs.stream()
                    .map(input -> CompletableFuture.supplyAsync(() -> task.apply(input), executor))
                    .toList();
            CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)).join();
            return results.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            executor.shutdown();
        }
    }
}
