package com.wakefield.wex.replication;

/** Files of a running replica have been deleted. A new replica on the same directory rebuilds them from the peers. */
public final class DataDeletedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DataDeletedException(String message) {
        super(message);
    }
}
