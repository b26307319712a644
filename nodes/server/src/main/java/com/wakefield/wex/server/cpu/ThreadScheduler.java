package com.wakefield.wex.server.cpu;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the threads that an acknowledgement waits for a short time slice. From Linux 6.12, such a thread preempts
 * others when it wakes up, but gets no larger share of a CPU. Unlike a priority, that needs no privilege, works between
 * autogroups, and cannot starve a thread that holds a lock. Earlier kernels ignore it. See journal/cpu-plan.md.
 */
public final class ThreadScheduler {
    /** The kernel's minimum. */
    static final long SLICE_NS = MICROSECONDS.toNanos(100);

    static final String JOURNAL_WRITER_NAME = "journal-writer";

    private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduler.class);

    /** Every thread waits for the VM thread at a safepoint. */
    private static final Set<String> ORDER_PATH_THREAD_NAMES =
            Set.of(JOURNAL_WRITER_NAME, "epoch-writer", "matcher", "wake-up-timer", "VM Thread");

    private static final int CURRENT_THREAD = 0;
    private static final int SCHED_OTHER = 0;
    private static final long SYS_SCHED_SETATTR = Platform.isIntel() ? 314 : 274;
    private static final long SYS_SCHED_GETATTR = SYS_SCHED_SETATTR + 1;

    // The layout of struct sched_attr.
    private static final long ATTRIBUTES_LENGTH = 48;
    private static final long POLICY_OFFSET = 4;
    private static final long RUNTIME_OFFSET = 24;

    private final SystemCalls systemCalls = Native.load("c", SystemCalls.class);

    /** The C library has wrappers for these calls only from glibc 2.41. */
    interface SystemCalls extends Library {
        long syscall(long number, Object... arguments) throws LastErrorException;
    }

    ThreadScheduler() {}

    /**
     * Applies to the calling thread and to those of {@link #ORDER_PATH_THREAD_NAMES}. It only affects latency, so a
     * failure is logged.
     */
    public static void prioritizeOrderPath() {
        setOrderPathSlices(SLICE_NS);
    }

    /** Call this before the thread starts others, which inherit its slice. */
    public static void restoreDefaults() {
        setOrderPathSlices(0);
    }

    long getSliceNs(int threadId) {
        try (Memory attributes = readAttributes(threadId)) {
            return attributes.getLong(RUNTIME_OFFSET);
        }
    }

    private static void setOrderPathSlices(long sliceNs) {
        if (!Platform.isLinux() || !Platform.is64Bit() || !(Platform.isIntel() || Platform.isARM())) {
            return;
        }
        try {
            ThreadScheduler scheduler = new ThreadScheduler();
            scheduler.setSlice(CURRENT_THREAD, sliceNs);
            findThreadIds(ORDER_PATH_THREAD_NAMES).forEach(threadId -> scheduler.setSlice(threadId, sliceNs));
        } catch (LastErrorException | LinkageError e) {
            LOG.warn("cannot set the time slices of the order path, which can raise tail latency: {}", e.toString());
        }
    }

    static List<Integer> findThreadIds(Set<String> threadNames) {
        List<Integer> threadIds = new ArrayList<>();
        String[] names = new File("/proc/self/task").list();
        for (String name : names == null ? new String[0] : names) {
            try {
                if (threadNames.contains(Files.readString(Path.of("/proc/self/task", name, "comm"))
                        .strip())) {
                    threadIds.add(Integer.parseInt(name));
                }
            } catch (IOException e) {
                LOG.debug("thread {} has ended", name);
            }
        }
        return threadIds;
    }

    /** Keeps the nice value, and any other policy that the operator has chosen. 0 is the kernel's default slice. */
    private void setSlice(int threadId, long sliceNs) {
        try (Memory attributes = readAttributes(threadId)) {
            if (attributes.getInt(POLICY_OFFSET) == SCHED_OTHER) {
                attributes.setLong(RUNTIME_OFFSET, sliceNs);
                systemCalls.syscall(SYS_SCHED_SETATTR, (long) threadId, attributes, 0L);
            }
        }
    }

    private Memory readAttributes(int threadId) {
        Memory attributes = new Memory(ATTRIBUTES_LENGTH);
        attributes.clear();
        systemCalls.syscall(SYS_SCHED_GETATTR, (long) threadId, attributes, ATTRIBUTES_LENGTH, 0L);
        return attributes;
    }
}
