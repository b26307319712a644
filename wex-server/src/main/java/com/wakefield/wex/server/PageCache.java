package com.wakefield.wex.server;

import com.sun.jna.FunctionMapper;
import com.sun.jna.Library;
import com.sun.jna.Native;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns files' pages to the kernel. A log that kept them would use up the recently used free memory. Every allocation
 * on the machine, even that of a socket buffer, could then wait milliseconds for reclaim or for the hypervisor.
 */
final class PageCache {
    private static final Logger LOG = LoggerFactory.getLogger(PageCache.class);
    private static final long CHUNK_LENGTH = 4 << 20;
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final @Nullable CLibrary C_LIBRARY = loadLibrary();

    private interface CLibrary extends Library {
        int open(String path, int flags);

        int posixFadvise(int descriptor, long offset, long length, int advice);

        int close(int descriptor);
    }

    private PageCache() {}

    /**
     * Evicts the clean pages of the file at {@code path}, if it exists, and starts to write the dirty ones, which a
     * later call evicts. This can block on the disk.
     */
    @SuppressWarnings("ThreadPriorityCheck") // The yield lets an event loop on the same CPU run between chunks.
    static void evictFile(Path path) {
        if (C_LIBRARY != null) {
            int descriptor = C_LIBRARY.open(path.toString(), O_RDONLY);
            if (descriptor >= 0) {
                long fileLength = path.toFile().length();
                for (long offset = 0; offset < fileLength; offset += CHUNK_LENGTH) {
                    C_LIBRARY.posixFadvise(descriptor, offset, CHUNK_LENGTH, POSIX_FADV_DONTNEED);
                    Thread.yield();
                }
                C_LIBRARY.close(descriptor);
            }
        }
    }

    private static @Nullable CLibrary loadLibrary() {
        try {

            FunctionMapper names = (library, method) -> method.getName().replace("posixF", "posix_f");
            return Native.load("c", CLibrary.class, Map.of(Library.OPTION_FUNCTION_MAPPER, names));
        } catch (UnsatisfiedLinkError e) {
            LOG.warn("old logs stay in the page cache, which can raise tail latency: {}", e.getMessage());
            return null;
        }
    }
}
