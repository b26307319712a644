package com.wakefield.wex.simulator.auction;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.partition.MarketOperations;
import java.util.concurrent.CompletableFuture;

/** Gives commands to a replica on its event loop, as its admin port does. */
public final class PartitionOperator implements OperationRegistry {
    private final MarketOperations.Command command;

    private PartitionOperator(MarketOperations.Command command) {
        this.command = command;
    }

    /** Does nothing if {@code replica} refuses, as a backup does. */
    public static void tryExecute(ManagedNode replica, MarketOperations.Command command) {
        replica.registerOperations(new PartitionOperator(command));
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The caller watches the journal for the command's effect.
    public <Q extends Record, R extends Record> void registerAsync(
            Operation<Q, R> operation, Handler<Q, CompletableFuture<R>> handler) {
        if (operation.equals(MarketOperations.EXECUTE)) {
            try {
                handler.handleRequest("simulator", operation.requestType().cast(command));
            } catch (OperationException refusal) {
                // Only the primary accepts a command, and only one at a time.
            }
        }
    }
}
