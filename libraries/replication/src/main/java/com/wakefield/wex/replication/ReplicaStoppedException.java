package com.wakefield.wex.replication;

import com.wakefield.wex.transport.FatalException;

/** A replica stops on purpose, because continuing could give a wrong answer. */
public final class ReplicaStoppedException extends FatalException {
    private static final long serialVersionUID = 1L;

    public ReplicaStoppedException(String message) {
        super(message);
    }
}
