package com.wakefield.wex.server.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the day's events, one line each. Its own thread writes it, so a stalled disk delays no health check.
 * Other nodes have copies, so the file is never synced, and an error only loses lines.
 */
final class EventFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EventFile.class);
    private static final long CLOSE_TIMEOUT_SECONDS = 2;

    @FunctionalInterface
    private interface Write {
        void run() throws IOException;
    }

    private final Path path;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(new DefaultThreadFactory("events", true));
    private boolean failing;

    EventFile(Path dataDirectory, int tradingDay) {
        path = dataDirectory.resolve("events-" + tradingDay + ".jsonl");
    }

    /** Returns the events of the intact lines. */
    List<ClusterEvent> readEvents() {
        try {
            return new String(Files.exists(path) ? Files.readAllBytes(path) : new byte[0], UTF_8)
                    .lines()
                    .map(ClusterEvent::parseJson)
                    .flatMap(Optional::stream)
                    .toList();
        } catch (IOException e) {
            LOG.warn("cannot read the day's events from {}: {}", path, e.toString());
            return List.of();
        }
    }

    void appendEvent(ClusterEvent event) {
        submitWrite(() -> Files.write(path, List.of(event.formatJson()), CREATE, APPEND));
    }

    void replaceEvents(List<ClusterEvent> events) {
        submitWrite(() -> {
            Path temporaryPath = path.resolveSibling(path.getFileName() + ".new");
            Files.write(
                    temporaryPath, events.stream().map(ClusterEvent::formatJson).toList());
            Files.move(temporaryPath, path, ATOMIC_MOVE);
        });
    }

    @Override
    public void close() {
        writer.shutdown();
        try {
            if (!writer.awaitTermination(CLOSE_TIMEOUT_SECONDS, SECONDS)) {
                // The queued writes would otherwise go to the directory of the next day.
                writer.shutdownNow();
                LOG.warn("{} was not written within {} s", path, CLOSE_TIMEOUT_SECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void submitWrite(Write write) {
        writer.execute(() -> {
            try {
                write.run();
                failing = false;
            } catch (IOException e) {
                if (!failing) {
                    LOG.warn("cannot write the day's events to {}: {}", path, e.toString());
                }
                failing = true;
            }
        });
    }
}
