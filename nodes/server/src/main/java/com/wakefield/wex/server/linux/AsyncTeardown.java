package com.wakefield.wex.server.linux;

import com.sun.jna.Function;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the sockets of a dying process close at once. Linux frees a process's address space before it closes its files,
 * and the peers notice nothing meanwhile. So a child process shares that address space, as in QEMU's async-teardown. It
 * only sleeps, and the kernel kills it when this process's files close. See journal/failover-pause.md.
 */
public final class AsyncTeardown {
    private static final Logger LOG = LoggerFactory.getLogger(AsyncTeardown.class);
    private static final String PROCESS_NAME = "wex-teardown";
    private static final Path THREAD_NAME_FILE = Path.of("/proc/thread-self/comm");
    private static final int STACK_LENGTH = 64 * 1024;
    private static final int SIGNAL_SET_LENGTH = 128;

    private static final int CLONE_VM = 0x100;
    private static final int SIG_SETMASK = 2;
    private static final int SIGKILL = 9;
    private static final int F_SETFL = 4;
    private static final int F_SETOWN = 8;
    private static final int F_SETSIG = 10;
    private static final int O_ASYNC = 0x2000;

    private AsyncTeardown() {}

    /**
     * Call this before the process opens sockets or locks files, because the child keeps a copy of each descriptor. The
     * calling thread must live as long as the process, because the child shares its thread-local storage.
     */
    public static void start() {
        if (!Platform.isLinux() || !(Platform.isIntel() || Platform.isARM())) {
            return;
        }
        try {
            int pid = cloneProcess();
            if (!tryKillAtExit(pid)) {
                int errno = Native.getLastError();
                callFunction("kill", pid, SIGKILL);
                throw new IOException("cannot set up its pipe: errno " + errno);
            }
        } catch (IOException | LinkageError e) {
            LOG.warn("cannot start {}, so peers will notice a crash later: {}", PROCESS_NAME, e.toString());
        }
    }

    /** The child inherits the thread's name and signal mask. It must never run a signal handler of the JVM. */
    private static int cloneProcess() throws IOException {
        Pointer stackEnd = new Pointer(Native.malloc(STACK_LENGTH) + STACK_LENGTH);
        byte[] allSignals = new byte[SIGNAL_SET_LENGTH];
        byte[] previousSignals = new byte[SIGNAL_SET_LENGTH];
        callFunction("sigfillset", (Object) allSignals);
        String threadName = Files.readString(THREAD_NAME_FILE).strip();
        Files.writeString(THREAD_NAME_FILE, PROCESS_NAME);
        callFunction("sigprocmask", SIG_SETMASK, allSignals, previousSignals);
        int pid = callFunction("clone", findFunction("pause"), stackEnd, CLONE_VM, 0L);
        int errno = Native.getLastError();
        callFunction("sigprocmask", SIG_SETMASK, previousSignals, allSignals);
        Files.writeString(THREAD_NAME_FILE, threadName);
        if (pid < 0) {
            throw new IOException("clone has failed with errno " + errno);
        }
        return pid;
    }

    /** Only this process has the pipe. Whichever end closes first sends SIGKILL to {@code pid}, the other's owner. */
    private static boolean tryKillAtExit(int pid) {
        int[] descriptors = new int[2];
        boolean isArmed = callFunction("pipe", (Object) descriptors) == 0;
        for (int descriptor : descriptors) {
            isArmed = isArmed
                    && callFunction("fcntl", descriptor, F_SETOWN, pid) == 0
                    && callFunction("fcntl", descriptor, F_SETSIG, SIGKILL) == 0
                    && callFunction("fcntl", descriptor, F_SETFL, O_ASYNC) == 0;
        }
        return isArmed;
    }

    private static int callFunction(String name, Object... arguments) {
        return findFunction(name).invokeInt(arguments);
    }

    private static Function findFunction(String name) {
        return NativeLibrary.getInstance("c").getFunction(name);
    }
}
