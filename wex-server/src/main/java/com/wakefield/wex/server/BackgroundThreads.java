package com.wakefield.wex.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the threads that run in bursts of many milliseconds, and that no request waits for. */
final class BackgroundThreads {
    /** Linux truncates a thread's name to 15 characters. */
    private static final Set<String> NAMES =
            Set.of("C1 CompilerThre", "C2 CompilerThre", "journal-preallo", "compressor", "snapshotter");

    private BackgroundThreads() {}

    /** Returns their IDs. {@code taskDirectory} is a process's {@code task} directory in procfs. */
    static List<String> findThreadIds(Path taskDirectory) throws IOException {
        try (Stream<Path> tasks = Files.list(taskDirectory)) {
            return tasks.filter(BackgroundThreads::isBackgroundThread)
                    .map(task -> task.getFileName().toString())
                    .toList();
        }
    }

    private static boolean isBackgroundThread(Path task) {
        try {
            return NAMES.contains(Files.readString(task.resolve("comm")).strip());
        } catch (IOException e) {
            // The thread has ended since it was listed.
            return false;
        }
    }
}
