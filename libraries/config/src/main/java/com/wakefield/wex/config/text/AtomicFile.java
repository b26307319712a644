package com.wakefield.wex.config.text;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;

/**
 * Writes a file that appears only once it is complete and synced. A crash leaves the old content or the new. Concurrent
 * writers do not share a temporary file, so the last commit wins.
 */
public final class AtomicFile implements AutoCloseable {
    /** Ends the name of the temporary file, which a killed writer leaves behind. */
    public static final String TEMPORARY_SUFFIX = ".tmp";

    private final Path file;
    private final Path temporaryFile;
    private final FileChannel channel;

    /** Starts the new content of {@code file}, which has {@code attributes} from the moment it exists. */
    public AtomicFile(Path file, FileAttribute<?>... attributes) throws IOException {
        this.file = file.toAbsolutePath();
        this.temporaryFile = file.resolveSibling(file.getFileName() + "."
                + Long.toHexString(ThreadLocalRandom.current().nextLong()) + TEMPORARY_SUFFIX);
        this.channel = FileChannel.open(temporaryFile, Set.of(CREATE_NEW, WRITE), attributes);
    }

    /** Returns an unbuffered stream. Closing it has no effect. */
    public OutputStream getOutput() {
        return new FilterOutputStream(Channels.newOutputStream(channel)) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                out.write(bytes, offset, length);
            }

            @Override
            public void close() {}
        };
    }

    /** Puts the new content in place of any old content. */
    public void commit() throws IOException {
        channel.force(true);
        Files.move(temporaryFile, file, ATOMIC_MOVE);
        new FileSystemDisk(requireNonNull(file.getParent())).syncDirectory();
    }

    /**
     * Like {@link #commit}, but first renames an existing file with other content to {@code FILE.N}, with the lowest
     * unused N. Returns that path.
     */
    public Optional<Path> commitAndKeepOldFile() throws IOException {
        Optional<Path> backup = Optional.empty();
        if (Files.exists(file) && Files.mismatch(file, temporaryFile) >= 0) {
            backup = IntStream.iterate(1, number -> number + 1)
                    .mapToObj(number -> file.resolveSibling(file.getFileName() + "." + number))
                    .filter(Files::notExists)
                    .findFirst();
            Files.move(file, backup.orElseThrow());
        }
        commit();
        return backup;
    }

    /** Discards the new content unless it is committed. */
    @Override
    public void close() {
        CloseHelper.quietClose(channel);
        IoUtil.deleteIfExists(temporaryFile.toFile());
    }
}
