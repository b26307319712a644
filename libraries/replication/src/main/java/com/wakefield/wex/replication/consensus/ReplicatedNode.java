package com.wakefield.wex.replication.consensus;

import com.wakefield.wex.transport.node.Node;
import java.util.Optional;

/** A node whose role, readiness and maintenance are those of its {@link Replica}. */
public interface ReplicatedNode extends Node {
    Replica<?> getReplica();

    @Override
    default Role getRole() {
        return switch (getReplica().getRole()) {
            case PRIMARY -> Role.PRIMARY;
            case BACKUP -> Role.BACKUP;
            default -> Role.RECOVERING;
        };
    }

    @Override
    default boolean isReady() {
        return getReplica().isReady();
    }

    @Override
    default Optional<String> findError() {
        return getReplica().findElectionRefusal();
    }

    @Override
    default void startHandover() {
        getReplica().startHandover();
    }

    @Override
    default void startDrain() {
        getReplica().startDrain();
    }

    @Override
    default boolean isDrained() {
        return getReplica().isDrained();
    }

    @Override
    default void close() {
        getReplica().close();
    }
}
