package com.wakefield.wex.config.text;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.agrona.CloseHelper;

/** Mutual exclusion between processes and threads. Its holder may be suspended, so every wait has a timeout. */
public final class LockFile implements AutoCloseable {
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(2);

    /** Closing any descriptor of a file releases the process's lock on it, so only one thread may open it. */
    private static final Set<Path> OPEN_FILES = ConcurrentHashMap.newKeySet();

    private final Path file;
    private final FileChannel channel;

    private LockFile(Path file) throws IOException {
        this.file = file;
        this.channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /** Returns nothing if another holder keeps the lock for {@code timeout}. */
    public static Optional<LockFile> tryAcquire(Path file, Duration timeout) {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (true) {
            Optional<LockFile> lock = tryAcquireOnce(file.toAbsolutePath());
            if (lock.isPresent() || System.nanoTime() - deadlineNs >= 0) {
                return lock;
            }
            LockSupport.parkNanos(RETRY_DELAY_NS);
        }
    }

    @Override
    public void close() {
        CloseHelper.quietClose(channel);
        OPEN_FILES.remove(file);
    }

    private static Optional<LockFile> tryAcquireOnce(Path file) {
        if (!OPEN_FILES.add(file)) {
            return Optional.empty();
        }
        LockFile lock = null;
        try {
            lock = new LockFile(file);
            if (lock.channel.tryLock() != null) {
                return Optional.of(lock);
            }
            lock.close();
            return Optional.empty();
        } catch (IOException e) {
            CloseHelper.close(lock);
            OPEN_FILES.remove(file);
            throw new UncheckedIOException("cannot lock " + file + ": " + e, e);
        }
    }
}
