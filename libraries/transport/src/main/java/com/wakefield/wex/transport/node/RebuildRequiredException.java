package com.wakefield.wex.transport.node;

/** A node's state is unusable, but a new node in the same process can rebuild it from the other nodes. */
public final class RebuildRequiredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public RebuildRequiredException(String message) {
        super(message);
    }
}
