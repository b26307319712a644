package com.wakefield.wex.transport.disk;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** An open file. Written data survives a process crash at once, and a power loss after {@link #sync}. */
public interface DiskFile extends AutoCloseable {
    int PAGE_LENGTH = 4096;

    /**
     * How a handle writes. The direct modes are for appending: a write may repeat the bytes that the preceding ones
     * have put in its first page. Durability needs {@link #sync} in every mode.
     */
    enum WriteMode {
        BUFFERED,
        /** Bypasses the page cache, except for a partial last page. */
        DIRECT,
        /** Bypasses the page cache, and may fill the rest of a partial last page with zeros. */
        DIRECT_PADDED
    }

    /** Reads until {@code destination} is full or the file ends, and returns the number of bytes read. */
    int read(ByteBuffer destination, long fileOffset);

    /** Like {@link #read}, but returns false after an I/O error, for a caller that repairs damage. */
    default boolean tryRead(ByteBuffer destination, long fileOffset) {
        try {
            read(destination, fileOffset);
            return true;
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    /** Writes all of {@code source}. A gap between the end of the file and {@code fileOffset} reads as zeros. */
    void write(ByteBuffer source, long fileOffset);

    long getSize();

    /** Returns whether the name that this file was opened by now refers to no file, or to another one. */
    boolean isUnlinked();

    /** Shortens the file to {@code size} bytes. Has no effect on a file that is not longer. */
    void truncate(long size);

    /** Makes the data written to this file through any handle survive a power loss. */
    void sync();

    /**
     * Waits until the device has the data written to this file. Unlike {@link #sync}, this guarantees no durability.
     */
    default void writeBack() {}

    /** Returns whether the file system supports {@code mode}. If it does not, writes stay buffered. */
    default boolean trySetWriteMode(WriteMode mode) {
        return mode == WriteMode.BUFFERED;
    }

    /** Advises that a read through this handle should fetch only the requested range from the device. */
    default void disableReadAhead() {}

    @Override
    void close();
}
