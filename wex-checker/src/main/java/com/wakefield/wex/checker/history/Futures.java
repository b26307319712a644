package com.wakefield.wex.checker.history;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Waits for background tasks. */
public final class Futures {
    private Futures() {}

    /** Returns the result of {@code future}, or throws the exception of its task without a wrapper. */
    public static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
