package com.wakefield.wex.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Supplier;

/** Serializes changes to a cluster directory, which the nodes and commands of one host share. */
final class DirectoryLock {
    private static final String FILE_NAME = "config.lock";

    private DirectoryLock() {}

    /** Not reentrant. It is synchronized because a file lock excludes only other processes. */
    static synchronized <T> T callLocked(Path directory, Supplier<T> action) {
        Path file = directory.resolve(FILE_NAME);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.lock();
            return action.get();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot lock " + file + ": " + e, e);
        }
    }
}
