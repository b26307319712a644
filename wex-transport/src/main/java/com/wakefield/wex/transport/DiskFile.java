package com.wakefield.wex.transport;

import java.nio.ByteBuffer;

/** An open file. Written data survives a process crash at once, and a power loss after {@link #sync}. */
public interface DiskFile extends AutoCloseable {
    /** Reads until {@code destination} is full or the file ends, and returns the number of bytes read. */
    int read(ByteBuffer destination, long fileOffset);

    /** Writes all of {@code source}. A gap between the end of the file and {@code fileOffset} reads as zeros. */
    void write(ByteBuffer source, long fileOffset);

    long getSize();

    /** Shortens the file to {@code size} bytes. Has no effect on a file that is not longer. */
    void truncate(long size);

    /** Makes the data written to this file through any handle survive a power loss. */
    void sync();

    /**
     * Waits until the device has the data written to this file. Unlike {@link #sync}, this guarantees no durability.
     */
    default void writeBack() {}

    /** Advises that a read through this handle should fetch only the requested range from the device. */
    default void disableReadAhead() {}

    @Override
    void close();
}
