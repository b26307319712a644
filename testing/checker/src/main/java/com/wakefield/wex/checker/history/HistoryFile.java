package com.wakefield.wex.checker.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.agrona.BufferUtil;
import org.agrona.CloseHelper;
import org.agrona.concurrent.HighResolutionClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A history in the file {@code NAME.history} of a run's output directory. It uses direct I/O where the file system
 * supports it, so that recording does not compete with the journals for page cache.
 */
public record HistoryFile(Path path) implements History {
    private static final String SUFFIX = ".history";
    private static final int BLOCK_LENGTH = 512 * 1024;
    private static final int BLOCK_ALIGNMENT = 4096;

    private static final int CLOCK_SAMPLE_COUNT = 10;

    /** Creates a history file, which must not exist. Its writer takes times from {@code monotonicClockNs}. */
    public static HistoryWriter createWriter(Path outputDirectory, String name, LongSupplier monotonicClockNs)
            throws IOException {
        Path path = Files.createFile(Files.createDirectories(outputDirectory).resolve(name + SUFFIX));
        BlockConsumer file = new BlockFileWriter(
                path, openChannel(path, StandardOpenOption.WRITE), measureOriginNs(monotonicClockNs));
        // Compression would be a sixth of a fast sender's work, and must not wait for the disk either.
        BlockConsumer compressor = new RecordCompressor(new BackgroundSink("history-writer", file));
        return new HistoryWriter(new BackgroundSink("history-packer", compressor));
    }

    /** Returns the histories in {@code outputDirectory}, sorted by name. */
    public static List<HistoryFile> findAll(Path outputDirectory) throws IOException {
        try (Stream<Path> paths = Files.list(outputDirectory)) {
            return paths.filter(path -> path.toString().endsWith(SUFFIX))
                    .sorted()
                    .map(HistoryFile::new)
                    .toList();
        }
    }

    /** Like {@link #findAll}, but throws if there is no history. */
    public static List<HistoryFile> findAtLeastOne(Path outputDirectory) throws IOException {
        List<HistoryFile> histories = findAll(outputDirectory);
        if (histories.isEmpty()) {
            throw new IOException(
                    outputDirectory + " has no " + SUFFIX + " files; expected an output directory of 'wex load'");
        }
        return histories;
    }

    @Override
    public String getName() {
        return path.toString();
    }

    @Override
    public HistoryReader openReader() {
        try {
            return new HistoryReader(
                    getName(), new FileSource(path, openChannel(path, StandardOpenOption.READ), allocateBlock()));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open history " + path + ": " + e, e);
        }
    }

    static UnsafeBuffer allocateBlock() {
        return new UnsafeBuffer(BufferUtil.allocateDirectAligned(BLOCK_LENGTH, BLOCK_ALIGNMENT));
    }

    /** Returns the time since 1970 at which the clock read 0. A delay between two readings only lowers a sample. */
    private static long measureOriginNs(LongSupplier monotonicClockNs) {
        long originNs = Long.MIN_VALUE;
        for (int sample = 0; sample < CLOCK_SAMPLE_COUNT; sample++) {
            originNs = Math.max(originNs, HighResolutionClock.epochNanos() - monotonicClockNs.getAsLong());
        }
        return originNs;
    }

    private static FileChannel openChannel(Path path, OpenOption mode) throws IOException {
        try {
            // A static reference draws a compiler warning that cannot be suppressed.
            OpenOption direct = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            boolean aligned = BLOCK_ALIGNMENT % Files.getFileStore(path).getBlockSize() == 0;
            return aligned ? FileChannel.open(path, mode, direct) : FileChannel.open(path, mode);
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException directIoUnsupported) {
            return FileChannel.open(path, mode);
        }
    }

    private record FileSource(Path path, FileChannel channel, UnsafeBuffer block) implements BlockSource {
        @Override
        public @Nullable UnsafeBuffer readBlock() {
            try {
                ByteBuffer bytes = block.byteBuffer().clear();
                while (bytes.hasRemaining()) {
                    if (channel.size() - channel.position() < bytes.remaining() || channel.read(bytes) < 0) {
                        return null;
                    }
                }
                return block;
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read history " + path + ": " + e.getMessage(), e);
            }
        }

        @Override
        public void close() {
            CloseHelper.close(channel);
        }
    }
}
