package com.wakefield.wex.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.OptionalLong;
import org.agrona.CloseHelper;

/**
 * A file that one process at a time owns, and that holds its pid. Ownership is a file lock, which the kernel releases
 * when the process dies, so a stale file or a reused pid is never mistaken for a running node.
 */
public final class PidFile implements AutoCloseable {
    /** The byte whose lock excludes other owners. Readers never lock it, so they cannot make a start fail. */
    private static final long OWNER_LOCK_POSITION = 0;

    /** The byte that the owner locks once its pid is written. */
    private static final long WRITTEN_LOCK_POSITION = 1;

    private final FileChannel channel;

    private PidFile(FileChannel channel) {
        this.channel = channel;
    }

    /** Returns the pid of the live owner of {@code file}, which must not be the calling process. */
    public static synchronized OptionalLong findOwner(Path file) {
        try (FileChannel channel = FileChannel.open(file, READ)) {
            boolean owned = channel.tryLock(WRITTEN_LOCK_POSITION, 1, true) == null;
            return owned ? OptionalLong.of(Long.parseLong(readText(channel))) : OptionalLong.empty();
        } catch (NoSuchFileException e) {
            return OptionalLong.empty();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file + ": " + e, e);
        }
    }

    /**
     * Makes this process the owner of {@code file}.
     *
     * @throws IllegalStateException if another process owns it; the message starts with {@code resourceName}
     */
    public static PidFile acquire(Path file, String resourceName) throws IOException {
        FileSystemDisk.createSyncedDirectory(Objects.requireNonNull(file.getParent()));
        FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE);
        try {
            if (channel.tryLock(OWNER_LOCK_POSITION, 1, false) == null) {
                throw new IllegalStateException(resourceName + " is in use by process " + readText(channel));
            }
            channel.truncate(0).write(US_ASCII.encode(ProcessHandle.current().pid() + "\n"));
            channel.lock(WRITTEN_LOCK_POSITION, 1, false);
            return new PidFile(channel);
        } catch (IOException | IllegalStateException e) {
            channel.close();
            throw e;
        }
    }

    @Override
    public void close() {
        CloseHelper.quietClose(channel);
    }

    private static String readText(FileChannel channel) throws IOException {
        return new String(Channels.newInputStream(channel).readAllBytes(), US_ASCII).strip();
    }
}
