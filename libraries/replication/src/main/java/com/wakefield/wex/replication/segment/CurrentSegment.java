package com.wakefield.wex.replication.segment;

import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * The newest raw file of a log that this process writes to. Writes and syncs through a handle succeed after its file is
 * deleted, and a later write by name creates a file with a gap, so only the file's identity shows the loss. Any thread
 * may use this object.
 */
public final class CurrentSegment implements AutoCloseable {
    private final Disk disk;
    private @Nullable DiskFile file;
    private String name = "";

    CurrentSegment(Disk disk) {
        this.disk = disk;
    }

    /** Call this before opening the raw file {@code rawName} for writing. Names sort by position. */
    synchronized void advanceTo(String rawName) {
        if (rawName.compareTo(name) > 0) {
            requireLinked();
            DiskFile nextFile = disk.open(rawName);
            close();
            file = nextFile;
            name = rawName;
        }
    }

    /** Call this before removing the raw file {@code rawName} on purpose. */
    public synchronized void releaseFile(String rawName) {
        if (rawName.equals(name)) {
            close();
        }
    }

    /** Throws a {@link DataDeletedException} if the file has been deleted or replaced. */
    public synchronized void requireLinked() {
        if (file != null && file.isUnlinked()) {
            throw new DataDeletedException(disk, name);
        }
    }

    @Override
    public synchronized void close() {
        CloseHelper.close(file);
        file = null;
        name = "";
    }
}
