package com.wakefield.wex.server.log;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Bounds the file that standard error is appended to. It is copied and truncated instead of renamed, because a process
 * cannot reopen its standard error, where the JVM reports its own failures.
 */
record LogRotation(Path file, long maxBytes, int oldFileCount) {
    void rotateIfFull() throws IOException {
        if (file.toFile().length() < maxBytes) {
            return;
        }
        for (int number = oldFileCount - 1; number >= 1; number--) {
            if (Files.exists(getOldFile(number))) {
                Files.move(getOldFile(number), getOldFile(number + 1), REPLACE_EXISTING);
            }
        }
        Files.copy(file, getOldFile(1), REPLACE_EXISTING);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(0);
        }
    }

    private Path getOldFile(int number) {
        return file.resolveSibling(file.getFileName() + "." + number);
    }
}
