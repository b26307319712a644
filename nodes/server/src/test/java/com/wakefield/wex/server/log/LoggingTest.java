package com.wakefield.wex.server.log;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.event.Level;

class LoggingTest {
    private final List<LogEvent> events = new CopyOnWriteArrayList<>();
    private long nowNs;
    private final Logger logger = new RateLimitedLogger("a.b.Port", Level.INFO.toInt(), () -> nowNs, events::add);

    @Test
    void shouldLimitOneStatementWithoutSuppressingOthers() {
        for (int count = 0; count < 10_000; count++) {
            logger.warn("refused logon {}", count);
        }
        logger.info("elected");
        nowNs += RateLimitedLogger.INTERVAL_NS;
        logger.warn("refused logon {}", "last");

        assertThat(events).hasSize(RateLimitedLogger.BURST_COUNT + 2);
        assertThat(events)
                .extracting(LogEvent::message)
                .endsWith("elected", "refused logon last (9800 similar messages suppressed)");
    }

    @Test
    void shouldKeepAUsersTextOnOneLine() {
        logger.info("unknown user {}", "a\nERROR Forged - b");

        assertThat(events.get(0).formatText()).endsWith(" INFO Port - unknown user a?ERROR Forged - b\n");
    }

    @Test
    void shouldMuteOnlyTheThreadsOfATaskAndNoErrors() {
        ExecutorService otherThread = Executors.newSingleThreadExecutor();
        CompletableFuture.runAsync(() -> logger.info("before"), otherThread).join();

        ProcessLog.runMuted(() -> {
            logger.warn("muted");
            CompletableFuture.runAsync(() -> logger.warn("muted child"), task -> new Thread(task).start())
                    .join();
            CompletableFuture.runAsync(() -> logger.warn("other"), otherThread).join();
            logger.error("error");
            return 0;
        });
        logger.info("after");
        otherThread.shutdown();

        assertThat(events).extracting(LogEvent::message).containsExactly("before", "other", "error", "after");
    }

    @Test
    void shouldKeepTheNewestLinesOfAFileThatStaysOpen(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("node.log");
        LogRotation rotation = new LogRotation(file, 4, 2);

        try (Writer output = Files.newBufferedWriter(file, CREATE, APPEND)) {
            for (int line = 1; line <= 9; line++) {
                rotation.rotateIfFull();
                output.append(line + "\n").flush();
            }
        }

        assertThat(file).hasContent("9");
        assertThat(directory.resolve("node.log.1")).hasContent("7\n8");
        assertThat(directory.resolve("node.log.2")).hasContent("5\n6");
        assertThat(directory.resolve("node.log.3")).doesNotExist();
    }
}
