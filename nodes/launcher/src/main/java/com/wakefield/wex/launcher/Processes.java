package com.wakefield.wex.launcher;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.server.PidFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Inspects and ends processes of this machine. */
public final class Processes {
    private static final long TERMINATE_TIMEOUT_NS = SECONDS.toNanos(15);
    private static final long KILL_TIMEOUT_NS = SECONDS.toNanos(60);
    private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(5);

    private Processes() {}

    /** Returns the running processes that own one of {@code pidFiles}. */
    public static List<ProcessHandle> findOwners(List<Path> pidFiles) {
        return pidFiles.stream()
                .flatMapToLong(file -> PidFile.findOwner(file).stream())
                .mapToObj(ProcessHandle::of)
                .flatMap(Optional::stream)
                .toList();
    }

    /**
     * Sends SIGTERM, then SIGKILL to processes that are paused or outlast the timeout, and waits until all have ended.
     */
    public static void terminateAll(List<ProcessHandle> processes) {
        processes.forEach(ProcessHandle::destroy);
        waitForExit(
                processes.stream().filter(process -> !isPaused(process.pid())).toList(), TERMINATE_TIMEOUT_NS);
        killAll(processes);
    }

    /** Sends SIGKILL, and waits until all of {@code processes} have ended. */
    static void killAll(List<ProcessHandle> processes) {
        processes.forEach(ProcessHandle::destroyForcibly);
        List<ProcessHandle> runningProcesses = waitForExit(processes, KILL_TIMEOUT_NS);
        if (!runningProcesses.isEmpty()) {
            throw new IllegalStateException("cannot kill the processes " + runningProcesses);
        }
    }

    /** Sends SIGSTOP and waits until every thread has stopped, or sends SIGCONT. Java has no API for these signals. */
    static void setPaused(List<ProcessHandle> processes, boolean paused) throws IOException, InterruptedException {
        String pids = processes.stream().map(process -> " " + process.pid()).collect(Collectors.joining());
        String command = (paused ? "kill -STOP" : "kill -CONT") + pids;
        if (!processes.isEmpty()
                && new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
            throw new IOException("'" + command + "' failed");
        }
        for (ProcessHandle process : processes) {
            while (paused && isRunning(process) && !areAllThreadsPaused(process.pid())) {
                LockSupport.parkNanos(POLL_INTERVAL_NS);
            }
        }
    }

    /** Returns whether a signal such as SIGSTOP has stopped the process {@code pid}. */
    static boolean isPaused(long pid) {
        return readKernelStatus(pid).contains("\nState:\tT");
    }

    /** A thread in the middle of a write to disk stops only when that has finished. */
    private static boolean areAllThreadsPaused(long pid) throws IOException {
        try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
            return threads.allMatch(
                    thread -> isPaused(Long.parseLong(thread.getFileName().toString())));
        }
    }

    /** Returns the processes that still run at the timeout. */
    private static List<ProcessHandle> waitForExit(List<ProcessHandle> processes, long timeoutNs) {
        long startNs = System.nanoTime();
        while (processes.stream().anyMatch(Processes::isRunning) && System.nanoTime() - startNs < timeoutNs) {
            LockSupport.parkNanos(POLL_INTERVAL_NS);
        }
        return processes.stream().filter(Processes::isRunning).toList();
    }

    /** Java counts a zombie as alive, and in a container without an init process a detached node stays one. */
    private static boolean isRunning(ProcessHandle process) {
        String status = readKernelStatus(process.pid());
        return process.isAlive() && !(status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
    }

    private static String readKernelStatus(long pid) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(pid), "status"));
        } catch (IOException e) {
            return "";
        }
    }
}
