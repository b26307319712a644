package com.wakefield.wex.transport.system;

import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.disk.WriteBackException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Optional;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** A file of a {@link FileSystemDisk}. */
final class FileSystemFile implements DiskFile {
    private final Path path;
    private final PageCacheControl pageCache;
    private final FileChannel channel;
    private final Optional<Object> fileKey;
    private @Nullable DirectAppender appender;

    FileSystemFile(Path path, PageCacheControl pageCache, OpenOption... options) throws IOException {
        this.path = path;
        this.pageCache = pageCache;
        this.channel = FileChannel.open(path, options);
        try {
            this.fileKey = FileSystemDisk.readFileKey(path);
        } catch (UncheckedIOException e) {
            close();
            throw e;
        }
    }

    @Override
    public int read(ByteBuffer destination, long fileOffset) {
        try {
            int totalLength = 0;
            while (destination.hasRemaining()) {
                int length = channel.read(destination, fileOffset + totalLength);
                if (length < 0) {
                    break;
                }
                totalLength += length;
            }
            return totalLength;
        } catch (IOException e) {
            throw FileSystemDisk.describeFailure("read", path, e);
        }
    }

    @Override
    public void write(ByteBuffer source, long fileOffset) {
        try {
            if (appender == null) {
                writeFully(channel, source, fileOffset);
            } else {
                appender.write(source, fileOffset);
            }
        } catch (IOException e) {
            throw FileSystemDisk.describeFailure("write", path, e);
        }
    }

    @Override
    public long getSize() {
        try {
            return channel.size();
        } catch (IOException e) {
            throw FileSystemDisk.describeFailure("get the size of", path, e);
        }
    }

    @Override
    public void truncate(long size) {
        if (appender != null) {
            appender.discardLastPage();
        }
        try {
            channel.truncate(size);
        } catch (IOException e) {
            throw FileSystemDisk.describeFailure("truncate", path, e);
        }
    }

    /** No other file can get the key of one that is open. */
    @Override
    public boolean isUnlinked() {
        return fileKey.isEmpty() || !fileKey.equals(FileSystemDisk.readFileKey(path));
    }

    @Override
    public void sync() {
        try {
            channel.force(false);
        } catch (IOException e) {
            throw onWriteBackFailure(e);
        }
    }

    @Override
    public void writeBack() {
        try {
            pageCache.writeBack(channel);
        } catch (IOException e) {
            throw onWriteBackFailure(e);
        }
    }

    @Override
    public boolean trySetWriteMode(WriteMode mode) {
        CloseHelper.quietClose(appender);
        appender = null;
        if (mode != WriteMode.BUFFERED) {
            DirectAppender opened = DirectAppender.tryOpen(path, channel, mode == WriteMode.DIRECT_PADDED)
                    .orElse(null);
            // The second descriptor is opened by name, which may refer to another file by now.
            if (opened == null || isUnlinked()) {
                CloseHelper.quietClose(opened);
                return false;
            }
            appender = opened;
        }
        return true;
    }

    @Override
    public void disableReadAhead() {
        pageCache.disableReadAhead(channel);
    }

    @Override
    public void close() {
        CloseHelper.quietCloseAll(appender, channel);
    }

    static void writeFully(FileChannel channel, ByteBuffer source, long fileOffset) throws IOException {
        for (long offset = fileOffset; source.hasRemaining(); ) {
            offset += channel.write(source, offset);
        }
    }

    /** Linux marks the pages that it could not write as clean. Without them, readers see what the disk really holds. */
    private UncheckedIOException onWriteBackFailure(IOException cause) {
        pageCache.evictFile(path);
        return new WriteBackException("cannot sync " + path + ": " + cause, cause);
    }
}
