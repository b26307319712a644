package com.wakefield.wex.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerFenceTest {
    private final WorkerFence fence = new WorkerFence();
    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final CompletableFuture<Boolean> stalledRead = new CompletableFuture<>();
    private final CompletableFuture<Boolean> memoryFreed = new CompletableFuture<>();

    @TempDir
    private Path directory;

    @Test
    void shouldKeepAStalledWorkerOutOfTheNextDaysFiles() throws IOException {
        Path archivePath = Files.createDirectory(directory.resolve("archive"));
        Disk disk = fence.guardDisk(new FileSystemDisk(directory));
        Worker worker = loop.createWorker("archiver");
        worker.execute(stalledRead::join);
        for (Disk target : List.of(disk, disk.findSubdirectory("archive").orElseThrow())) {
            worker.execute(() -> target.open("snapshot").close());
            worker.execute(() -> target.rename("journal", "spare"));
            worker.execute(() -> target.delete("journal"));
        }

        fence.closeNode(Duration.ZERO, loop, () -> memoryFreed.complete(true));
        Files.createFile(directory.resolve("journal"));
        Files.createFile(archivePath.resolve("journal"));
        stalledRead.complete(true);
        assertThat(memoryFreed).succeedsWithin(Duration.ofMinutes(1));

        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("archive", "journal");
        assertThat(archivePath.toFile().list()).containsExactly("journal");
    }

    @Test
    void shouldCloseTheNodeIfTheTimeoutEndsBeforeTheClosingThreadStarts() {
        for (int index = 0; index < 1_000; index++) {
            CompletableFuture<Boolean> closed = new CompletableFuture<>();

            fence.closeNode(Duration.ZERO, loop, () -> closed.complete(true));

            assertThat(closed).succeedsWithin(Duration.ofMinutes(1));
        }
    }

    @Test
    void shouldFreeMemoryOnlyAfterAStalledWorkerHasEnded() {
        loop.createWorker("checkpoint").execute(stalledRead::join);

        fence.closeNode(Duration.ZERO, loop, () -> memoryFreed.complete(true));

        assertThatThrownBy(() -> memoryFreed.get(11, SECONDS)).isInstanceOf(TimeoutException.class);
        stalledRead.complete(true);
        assertThat(memoryFreed).succeedsWithin(Duration.ofMinutes(1));
    }
}
