package com.wakefield.wex.simulator.auction;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import java.util.concurrent.CompletableFuture;

/** Gives commands to a replica on its event loop, as its admin port does. */
public final class PartitionOperator implements OperationRegistry {
    private final Operation<?, ?> requestedOperation;
    private final Record request;

    private PartitionOperator(Operation<?, ?> operation, Record request) {
        this.requestedOperation = operation;
        this.request = request;
    }

    /** Does nothing if {@code replica} refuses, as a backup does. */
    public static <Q extends Record> void tryExecute(ManagedNode replica, Operation<Q, ?> operation, Q request) {
        replica.registerOperations(new PartitionOperator(operation, request));
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The caller watches the journal for the command's effect.
    public <Q extends Record, R extends Record> void registerAsync(
            Operation<Q, R> operation, Handler<Q, CompletableFuture<R>> handler) {
        if (operation.equals(requestedOperation)) {
            try {
                handler.handleRequest("simulator", operation.requestType().cast(request));
            } catch (OperationException refusal) {
                // Only the primary accepts a command, and only one at a time.
            }
        }
    }
}
