package com.wakefield.wex.transport.system;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The operations on the kernel's page cache for which the JDK has no API. Any thread may call them. */
public interface PageCacheControl {
    /** Needs no native library. */
    PageCacheControl PORTABLE = new PageCacheControl() {};

    /** Evicts the clean pages of the file at {@code path}, if it exists. This can block on the disk. */
    default void evictFile(Path path) {}

    /** Writes the file's dirty pages to the device, and waits for that. */
    default void writeBack(FileChannel channel) throws IOException {
        channel.force(false);
    }

    default void disableReadAhead(FileChannel channel) {}
}
