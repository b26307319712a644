package com.wakefield.wex.replication.metadata;

import com.wakefield.wex.transport.FatalException;
import com.wakefield.wex.transport.disk.Disk;

/**
 * A running replica has lost data that it counts as a copy of: a current file or an unsaved entry. A new replica on the
 * same directory rebuilds it from the peers.
 */
public final class DataDeletedException extends FatalException {
    private static final long serialVersionUID = 1;

    public DataDeletedException(String message) {
        super(message);
    }

    public DataDeletedException(Disk disk, String fileName) {
        this(fileName + " has been deleted or replaced in " + disk);
    }
}
