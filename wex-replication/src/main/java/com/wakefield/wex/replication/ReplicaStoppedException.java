package com.wakefield.wex.replication;

/** A replica stops on purpose, because continuing could give a wrong answer. */
public final class ReplicaStoppedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ReplicaStoppedException(String message) {
        super(message);
    }
}
