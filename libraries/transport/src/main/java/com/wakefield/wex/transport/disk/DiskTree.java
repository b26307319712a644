package com.wakefield.wex.transport.disk;

import java.util.List;

/**
 * A {@link Disk} with the operations that move data between directories. {@link #rename} applies to subdirectories too.
 */
public interface DiskTree extends Disk {
    /** Returns the names of all files, links and subdirectories, sorted. */
    List<String> listEntries();

    /** Returns the subdirectory {@code name}, and creates it durably if it does not exist. */
    DiskTree openSubdirectory(String name);

    /**
     * Makes the file, symbolic link or mount point {@code name} appear in {@code target} too, without copying data.
     * Returns false if that is impossible, as for a subdirectory or across devices.
     */
    boolean tryLink(String name, DiskTree target);

    /**
     * Deletes {@code name} if it exists, and everything in it unless it is a symbolic link. A mount point stays as it
     * is.
     */
    void deleteTree(String name);
}
