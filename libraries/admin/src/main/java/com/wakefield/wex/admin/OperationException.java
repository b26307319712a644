package com.wakefield.wex.admin;

/** A node refused an {@link Operation} or did not answer. The message is for the operator. */
public final class OperationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public OperationException(String message) {
        super(message);
    }

    public OperationException(String message, Throwable cause) {
        super(message, cause);
    }
}
