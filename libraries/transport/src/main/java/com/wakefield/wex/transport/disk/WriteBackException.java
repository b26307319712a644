package com.wakefield.wex.transport.disk;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A sync or {@link DiskFile#writeBack} has failed, perhaps for bytes that another handle wrote. A paced write can throw
 * it too.
 */
public final class WriteBackException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    public WriteBackException(String message, IOException cause) {
        super(message, cause);
    }
}
