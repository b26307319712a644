package com.wakefield.wex.transport.disk;

import java.util.List;
import java.util.Optional;

/**
 * A directory of files. Any thread may use it. Every method throws {@link java.io.UncheckedIOException} on an I/O
 * error, such as a full disk.
 */
public interface Disk {
    /** Opens the file {@code name} for reading and writing, and creates it if it does not exist. */
    DiskFile open(String name);

    /** Opens the file {@code name} for reading and syncing, if it exists. */
    Optional<DiskFile> openReadOnly(String name);

    /** Returns the subdirectory {@code name}, if it exists. It may be a link to another device. */
    Optional<Disk> findSubdirectory(String name);

    boolean exists(String name);

    /**
     * Returns a number that identifies the existing file {@code name} while it is not modified. It differs for a copy
     * of the file, and for the same file under another path or on another host.
     */
    long readFileId(String name);

    /** Returns the names of all files, sorted. */
    List<String> listFiles();

    /** Renames a file atomically, replacing {@code targetName} if it exists. Open handles remain valid. */
    void rename(String sourceName, String targetName);

    /** Deletes the file {@code name} if it exists. */
    void delete(String name);

    /** Makes earlier creations, renames and deletions survive a power loss. */
    void syncDirectory();

    /** Returns how many more bytes the device can store. */
    long getFreeBytes();

    /** Advises that the file {@code name} will not be read soon, so it need not stay in memory. */
    default void evictFromCache(String name) {}
}
