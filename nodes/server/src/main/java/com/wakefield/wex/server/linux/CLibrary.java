package com.wakefield.wex.server.linux;

import com.sun.jna.FunctionMapper;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.util.Locale;
import java.util.Map;

/** The functions of Linux's C library for which Java has no API. Their C names are in snake case. */
interface CLibrary extends Library {
    int SHUT_RD = 0;

    /** Throws a LinkageError if native libraries are unavailable. */
    static CLibrary loadLibrary() {
        FunctionMapper snakeCase =
                (unused, method) -> method.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT);
        return Native.load("c", CLibrary.class, Map.of(Library.OPTION_FUNCTION_MAPPER, snakeCase));
    }

    int open(String path, int flags);

    int posixFadvise(int descriptor, long offset, long length, int advice);

    int syncFileRange(int descriptor, long offset, long length, int flags);

    int close(int descriptor);

    int socketpair(int domain, int type, int protocol, int[] descriptors);

    long sendmsg(int descriptor, Pointer message, int flags);

    long recvmsg(int descriptor, Pointer message, int flags);

    int poll(Pointer entries, long entryCount, int timeoutMs);

    int setsid();

    int listen(int descriptor, int backlog);

    int shutdown(int descriptor, int direction);

    int setsockopt(int descriptor, int level, int option, int[] value, int length);

    int getsockopt(int descriptor, int level, int option, int[] value, int[] length);

    int ioctl(int descriptor, long request, int[] result);
}
