package com.wakefield.wex.transport.node;

import com.wakefield.wex.transport.FatalException;

/** A node cannot continue with the state that it has in memory, but a new process can continue without an operator. */
public final class RestartRequiredException extends FatalException {
    private static final long serialVersionUID = 1;

    public RestartRequiredException(String message) {
        super(message);
    }
}
