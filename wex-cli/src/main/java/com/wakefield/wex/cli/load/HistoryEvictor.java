package com.wakefield.wex.cli.load;

import com.wakefield.wex.checker.history.HistoryFile;
import com.wakefield.wex.server.PageCache;
import java.nio.file.Path;
import java.util.List;

/** Keeps a run's histories out of the {@link PageCache}, on its own thread because that can block on the disk. */
final class HistoryEvictor implements AutoCloseable {
    private static final long INTERVAL_MS = 100;

    private final BackgroundTask task;
    private volatile boolean closed;

    HistoryEvictor(Path outputDirectory) {
        task = BackgroundTask.start("history-evictor", () -> {
            while (!closed) {
                HistoryFile.findAll(outputDirectory).forEach(history -> PageCache.evictFile(history.path()));
                Thread.sleep(INTERVAL_MS);
            }
        });
    }

    @Override
    public void close() {
        closed = true;
        BackgroundTask.awaitAll(List.of(task));
    }
}
