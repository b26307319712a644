package com.wakefield.wex.transport;

/** A node must stop, even if this was thrown while it served one user's connection. */
public class FatalException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public FatalException(String message) {
        super(message);
    }

    public FatalException(String message, Throwable cause) {
        super(message, cause);
    }
}
