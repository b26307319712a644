package com.wakefield.wex.checker.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Checksums and writes blocks on a background thread. The recording thread waits only when the disk is a whole pool of
 * buffers behind.
 */
final class FileBlockSink implements BlockSink {
    private static final int BUFFER_COUNT = 32;

    private final Path path;
    private final FileChannel channel;
    private final long clockOriginNs;

    /** The pool, oldest first. Each future completes when its buffer has been written. */
    private final Queue<CompletableFuture<UnsafeBuffer>> buffers = new ArrayDeque<>();

    private final ExecutorService executor = Executors.newSingleThreadExecutor(task -> {
        Thread thread = new Thread(task, "history-writer");
        thread.setDaemon(true);
        return thread;
    });

    FileBlockSink(Path path, FileChannel channel, long clockOriginNs) {
        this.path = path;
        this.channel = channel;
        this.clockOriginNs = clockOriginNs;
        for (int index = 0; index < BUFFER_COUNT; index++) {
            // Allocation zeroes the buffer, so its pages are resident before recording starts.
            buffers.add(CompletableFuture.supplyAsync(HistoryFile::allocateBlock, executor));
        }
        buffers.forEach(Futures::awaitResult);
    }

    @Override
    public UnsafeBuffer claimBlock() {
        return Futures.awaitResult(buffers.remove());
    }

    @Override
    public void commitBlock(UnsafeBuffer block) {
        buffers.add(CompletableFuture.supplyAsync(() -> writeBlock(block), executor));
    }

    @Override
    public void close() {
        try {
            buffers.forEach(Futures::awaitResult);
            channel.force(false);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot sync history " + path + ": " + e.getMessage(), e);
        } finally {
            executor.shutdown();
            CloseHelper.close(channel);
        }
    }

    private UnsafeBuffer writeBlock(UnsafeBuffer block) {
        HistoryFormat.sealBlock(block, clockOriginNs);
        try {
            ByteBuffer bytes = block.byteBuffer().clear();
            while (bytes.hasRemaining()) {
                channel.write(bytes);
            }
            return block;
        } catch (IOException e) {
            // No later block may be written, or the file would look complete without this one.
            CloseHelper.quietClose(channel);
            throw new UncheckedIOException("cannot write history " + path + ": " + e.getMessage(), e);
        }
    }
}
