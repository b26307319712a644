package com.wakefield.wex.checker.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;

/** Checksums the blocks of a history, and appends them to its file. */
record BlockFileWriter(Path path, FileChannel channel, long clockOriginNs) implements BlockConsumer {
    @Override
    public void consumeBlock(UnsafeBuffer block) {
        HistoryFormat.sealBlock(block, clockOriginNs);
        try {
            ByteBuffer bytes = block.byteBuffer().clear();
            while (bytes.hasRemaining()) {
                channel.write(bytes);
            }
        } catch (IOException e) {
            CloseHelper.quietClose(channel);
            throw new UncheckedIOException("cannot write history " + path + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        try (channel) {
            channel.force(false);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot sync history " + path + ": " + e.getMessage(), e);
        }
    }
}
