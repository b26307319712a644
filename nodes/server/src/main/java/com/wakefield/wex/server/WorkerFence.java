package com.wakefield.wex.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Separates the workers of a node that has ended from its successor in this process, which uses the same paths. A
 * worker may be blocked in I/O for any time, so it can be neither stopped nor waited for. Instead it loses its access
 * to files by name, and keeps its memory until it ends.
 */
final class WorkerFence {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerFence.class);

    /** Each change of a directory holds the read lock, so none is in progress once {@link #revokeAccess} returns. */
    private final ReadWriteLock changeLock = new ReentrantReadWriteLock();

    private volatile boolean revoked;

    /** Returns a view of {@code disk} that fails once {@link #closeNode} has returned. */
    Disk guardDisk(Disk disk) {
        return new GuardedDisk(disk, changeLock.readLock());
    }

    /**
     * Closes {@code loop}, and then {@code resources} once the loop's workers have ended. If that takes longer than
     * {@code timeout}, it continues in the background.
     */
    void closeNode(Duration timeout, EventLoop loop, @Nullable AutoCloseable... resources) {
        CompletableFuture<Boolean> closing = CompletableFuture.supplyAsync(
                () -> {
                    loop.close();
                    CloseHelper.closeAll(resources);
                    return true;
                },
                task -> new DefaultThreadFactory("node-closer", true)
                        .newThread(task)
                        .start());
        // A timeout of closing itself would skip the task if its thread had not started yet.
        CompletableFuture<Boolean> result = closing.copy();
        if (!result.completeOnTimeout(false, timeout.toMillis(), MILLISECONDS).join()) {
            LOG.warn("a background task has not ended after {} ms; revoking its access to files", timeout.toMillis());
        }
        revokeAccess();
    }

    private void revokeAccess() {
        changeLock.writeLock().lock();
        try {
            revoked = true;
        } finally {
            changeLock.writeLock().unlock();
        }
    }

    private final class GuardedDisk implements Disk {
        private final Disk disk;
        private final Lock lock;

        GuardedDisk(Disk disk, Lock lock) {
            this.disk = disk;
            this.lock = lock;
        }

        @Override
        public DiskFile open(String name) {
            return callLocked(() -> disk.open(name));
        }

        @Override
        public Optional<DiskFile> openReadOnly(String name) {
            Optional<DiskFile> file = disk.openReadOnly(name);
            if (revoked) {
                file.ifPresent(DiskFile::close);
                throw createRevokedError();
            }
            return file;
        }

        /** The archive's device may be stalled, and a change in progress there cannot affect the data directory. */
        @Override
        public Optional<Disk> findSubdirectory(String name) {
            return requireAccess(disk.findSubdirectory(name))
                    .map(subdirectory -> new GuardedDisk(subdirectory, new ReentrantReadWriteLock().readLock()));
        }

        @Override
        public boolean exists(String name) {
            return requireAccess(disk.exists(name));
        }

        @Override
        public long readFileId(String name) {
            return requireAccess(disk.readFileId(name));
        }

        @Override
        public List<String> listFiles() {
            return requireAccess(disk.listFiles());
        }

        @Override
        public void rename(String sourceName, String targetName) {
            runLocked(() -> disk.rename(sourceName, targetName));
        }

        @Override
        public void delete(String name) {
            runLocked(() -> disk.delete(name));
        }

        @Override
        public void syncDirectory() {
            disk.syncDirectory();
        }

        @Override
        public long getFreeBytes() {
            return disk.getFreeBytes();
        }

        @Override
        public void evictFromCache(String name) {
            disk.evictFromCache(name);
        }

        @Override
        public String toString() {
            return disk.toString();
        }

        private void runLocked(Runnable change) {
            callLocked(() -> {
                change.run();
                return true;
            });
        }

        private <T> T callLocked(Supplier<T> change) {
            lock.lock();
            try {
                return requireAccess(change).get();
            } finally {
                lock.unlock();
            }
        }

        /** Returns {@code value} unless access has been revoked. */
        private <T> T requireAccess(T value) {
            if (revoked) {
                throw createRevokedError();
            }
            return value;
        }

        private UncheckedIOException createRevokedError() {
            return new UncheckedIOException(new IOException("the node that used " + disk + " has ended"));
        }
    }
}
