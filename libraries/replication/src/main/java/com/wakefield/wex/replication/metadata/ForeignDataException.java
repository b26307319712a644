package com.wakefield.wex.replication.metadata;

/** A node refuses data that is not known to be its own. It has not modified that data. */
public final class ForeignDataException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public ForeignDataException(String message) {
        super(message);
    }
}
