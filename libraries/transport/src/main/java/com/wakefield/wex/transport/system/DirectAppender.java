package com.wakefield.wex.transport.system;

import com.sun.nio.file.ExtendedOpenOption;
import com.wakefield.wex.transport.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.CloseHelper;

/**
 * Appends to a file with direct I/O, which transfers only whole pages. It keeps the bytes of the last partial page, and
 * writes that page again with the next append. It never rewrites a byte that it has not appended itself.
 */
final class DirectAppender implements AutoCloseable {
    private static final int PAGE_LENGTH = DiskFile.PAGE_LENGTH;
    private static final int STAGING_LENGTH = 256 * 1024 + PAGE_LENGTH;
    private static final byte[] ZEROS = new byte[PAGE_LENGTH];
    private static final ThreadLocal<ByteBuffer> STAGING_BUFFER =
            ThreadLocal.withInitial(() -> BufferUtil.allocateDirectAligned(STAGING_LENGTH, PAGE_LENGTH));

    private final FileChannel directChannel;
    private final FileChannel bufferedChannel;
    private final boolean padsLastPage;
    private final byte[] lastPage = new byte[PAGE_LENGTH];
    private long endOffset;

    private DirectAppender(FileChannel directChannel, FileChannel bufferedChannel, boolean padsLastPage) {
        this.directChannel = directChannel;
        this.bufferedChannel = bufferedChannel;
        this.padsLastPage = padsLastPage;
    }

    /** Returns nothing if the file system has no direct I/O, or needs larger blocks than a page for it. */
    static Optional<DirectAppender> tryOpen(Path path, FileChannel bufferedChannel, boolean padsLastPage) {
        FileChannel directChannel = null;
        try {
            directChannel = FileChannel.open(path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT);
            // An empty write throws unless a page is aligned. Files.getFileStore would read the whole mount table.
            directChannel.write(STAGING_BUFFER.get().limit(0), PAGE_LENGTH);
            return Optional.of(new DirectAppender(directChannel, bufferedChannel, padsLastPage));
        } catch (IOException | UnsupportedOperationException e) {
            CloseHelper.quietClose(directChannel);
            return Optional.empty();
        }
    }

    void write(ByteBuffer source, long fileOffset) throws IOException {
        long offset = fileOffset;
        if (offset != endOffset) {
            // The earlier bytes of the first page are unknown, and another handle may yet write them.
            discardLastPage();
            int length = Math.min(source.remaining(), Math.floorMod(-offset, PAGE_LENGTH));
            FileSystemFile.writeFully(bufferedChannel, source.slice(source.position(), length), offset);
            source.position(source.position() + length);
            offset += length;
        }
        for (; source.hasRemaining(); offset = endOffset) {
            appendChunk(source, offset);
        }
    }

    /** Call this when the file changes in any other way than by {@link #write}. */
    void discardLastPage() {
        endOffset = 0;
    }

    @Override
    public void close() {
        CloseHelper.quietClose(directChannel);
    }

    private void appendChunk(ByteBuffer source, long fileOffset) throws IOException {
        int prefixLength = (int) (fileOffset % PAGE_LENGTH);
        int length = Math.min(source.remaining(), STAGING_LENGTH - prefixLength);
        int usedLength = prefixLength + length;
        int lastPageIndex = usedLength - usedLength % PAGE_LENGTH;
        int paddedLength = BitUtil.align(usedLength, PAGE_LENGTH);
        long pageOffset = fileOffset - prefixLength;
        ByteBuffer staging = STAGING_BUFFER
                .get()
                .clear()
                .put(0, lastPage, 0, prefixLength)
                .put(prefixLength, source, source.position(), length)
                .put(usedLength, ZEROS, 0, paddedLength - usedLength)
                .get(lastPageIndex, lastPage, 0, usedLength - lastPageIndex);
        discardLastPage();
        FileSystemFile.writeFully(
                directChannel, staging.limit(padsLastPage ? paddedLength : lastPageIndex), pageOffset);
        if (!padsLastPage) {
            FileSystemFile.writeFully(bufferedChannel, staging.limit(usedLength), pageOffset + lastPageIndex);
        }
        source.position(source.position() + length);
        endOffset = fileOffset + length;
    }
}
