package com.wakefield.wex.admin;

import java.util.concurrent.CompletableFuture;

/**
 * Where a node registers the operations that it answers. A handler refuses a request by throwing, or completing its
 * future with, an {@link OperationException}. Any other exception that it throws stops the node.
 */
public interface OperationRegistry {
    /** Answers {@code request}, which the authenticated {@code operator} sent. */
    @FunctionalInterface
    interface Handler<Q, R> {
        R handleRequest(String operator, Q request);
    }

    /** Registers a handler that replies when its future completes, on any thread. */
    <Q extends Record, R extends Record> void registerAsync(
            Operation<Q, R> operation, Handler<Q, CompletableFuture<R>> handler);

    /** Registers a handler that replies at once. */
    default <Q extends Record, R extends Record> void register(Operation<Q, R> operation, Handler<Q, R> handler) {
        registerAsync(
                operation,
                (operator, request) -> CompletableFuture.completedFuture(handler.handleRequest(operator, request)));
    }
}
