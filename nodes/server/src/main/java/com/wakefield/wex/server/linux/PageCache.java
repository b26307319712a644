package com.wakefield.wex.server.linux;

import com.sun.jna.Native;
import com.wakefield.wex.transport.system.PageCacheControl;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Controls Linux's page cache through the C library. */
public final class PageCache implements PageCacheControl {
    private static final Logger LOG = LoggerFactory.getLogger(PageCache.class);
    private static final long CHUNK_LENGTH = 4 << 20;
    private static final int O_RDONLY = 0;
    private static final int ENOSYS = 38;
    private static final int POSIX_FADV_RANDOM = 1;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;

    private final CLibrary library;
    private final DescriptorField descriptorField;

    private PageCache() throws ReflectiveOperationException {
        library = CLibrary.loadLibrary();
        descriptorField = new DescriptorField(Class.forName("sun.nio.ch.FileChannelImpl"));
        // Calls with an invalid descriptor link the functions now, rather than in the first surge.
        library.posixFadvise(-1, 0, 0, POSIX_FADV_RANDOM);
        library.syncFileRange(-1, 0, 0, 0);
    }

    public static PageCacheControl loadControl() {
        try {
            return new PageCache();
        } catch (LinkageError | ReflectiveOperationException e) {
            LOG.warn("cannot control the page cache, which can raise tail latency: {}", e.toString());
            return PORTABLE;
        }
    }

    /**
     * A log that kept its pages would use up the recently used free memory. Every allocation on the machine, even that
     * of a socket buffer, could then wait milliseconds for reclaim or for the hypervisor.
     */
    @Override
    @SuppressWarnings("ThreadPriorityCheck") // The yield lets an event loop on the same CPU run between chunks.
    public void evictFile(Path path) {
        int descriptor = library.open(path.toString(), O_RDONLY);
        if (descriptor >= 0) {
            long fileLength = path.toFile().length();
            for (long offset = 0; offset < fileLength; offset += CHUNK_LENGTH) {
                library.posixFadvise(descriptor, offset, CHUNK_LENGTH, POSIX_FADV_DONTNEED);
                Thread.yield();
            }
            library.close(descriptor);
        }
    }

    /** Unlike a sync, this neither commits the file system's journal nor flushes the device's cache. */
    @Override
    public void writeBack(FileChannel channel) throws IOException {
        if (library.syncFileRange(descriptorField.readNumber(channel), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0) {
            int errorNumber = Native.getLastError();
            if (errorNumber != ENOSYS) {
                throw new IOException("sync_file_range has failed with errno " + errorNumber);
            }
            channel.force(false);
        }
    }

    @Override
    public void disableReadAhead(FileChannel channel) {
        library.posixFadvise(descriptorField.readNumber(channel), 0, 0, POSIX_FADV_RANDOM);
    }
}
