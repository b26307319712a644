package com.wakefield.wex.server.cpu;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a {@link CpuPlan} with Linux's {@code taskset}. Some of the process's CPUs are dedicated, up to two are for
 * the journal writers, and the rest are shared. Processes claim dedicated CPUs through lock files, so that no two event
 * loops take the same one. Affinity only affects latency, so a failure is logged and the process continues without it.
 */
public final class CpuAffinity implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CpuAffinity.class);
    private static final String MASK_FIELD = "Cpus_allowed:";
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final List<Integer> allCpus;
    private final List<Integer> journalCpus;
    private final List<Integer> dedicatedCpus;
    private final Map<Integer, FileChannel> locksByCpu = new HashMap<>();

    private CpuAffinity(List<Integer> allCpus, CpuPlan plan) {
        this.allCpus = allCpus;
        this.journalCpus = allCpus.subList(0, plan.journalCpuCount());
        this.dedicatedCpus = allCpus.subList(allCpus.size() - plan.dedicatedCpuCount(), allCpus.size());
    }

    /** Moves every thread of this process to the shared CPUs. Threads that they start later inherit that. */
    public static CpuAffinity confineProcess(CpuPlan plan) {
        CpuAffinity affinity = divideCpus(plan);
        return moveProcess(affinity.getSharedCpus()) ? affinity : createDisabled();
    }

    /**
     * Runs {@code task} with the whole process off the dedicated and journal CPUs of other processes, which may be
     * trading.
     */
    public static void runAvoidingClaimedCpus(CpuPlan plan, Runnable task) {
        CpuAffinity affinity = divideCpus(plan);
        List<Integer> cpus = new ArrayList<>(affinity.allCpus);
        boolean moved = cpus.removeIf(cpu -> affinity.dedicatedCpus.contains(cpu) && isClaimed(cpu))
                && moveProcess(cpus.subList(affinity.journalCpus.size(), cpus.size()));
        task.run();
        if (moved) {
            affinity.restoreProcess();
        }
    }

    /** Gives the calling thread a free dedicated CPU, or all CPUs if other processes have claimed them all. */
    public synchronized void pinCurrentThread() {
        if (!dedicatedCpus.isEmpty()) {
            setThreadCpus(claimCpu(dedicatedCpus).orElse(allCpus));
        }
    }

    /**
     * Keeps the calling thread on one shared CPU that no other event loop has claimed, if any is left. When most CPUs
     * of a host are busy, Linux does not search for an idle one at a wake-up, and loops that wake each other end up on
     * one CPU.
     */
    public synchronized void pinToSharedCpu() {
        List<Integer> sharedCpus = new ArrayList<>(getSharedCpus());
        Collections.reverse(sharedCpus);
        claimCpu(sharedCpus).ifPresent(CpuAffinity::setThreadCpus);
    }

    /**
     * Moves this process's journal writers to the first journal CPU, if the plan has one. A sync sleeps twice, and the
     * host's writers together keep that CPU from halting, which would slow each wake-up.
     */
    public void pinJournalWriters() {
        if (journalCpus.isEmpty()) {
            return;
        }
        try {
            for (int threadId : ThreadScheduler.findThreadIds(Set.of(ThreadScheduler.JOURNAL_WRITER_NAME))) {
                runTaskset("-pc", journalCpus.subList(0, 1), Integer.toString(threadId));
            }
        } catch (IOException e) {
            LOG.warn("cannot pin the journal writers: {}", e.getMessage());
        }
    }

    /** Gives every thread of this process all of its original CPUs again. */
    public void restoreProcess() {
        moveProcess(allCpus);
    }

    /** Releases the claimed CPUs to other processes. */
    @Override
    public synchronized void close() {
        CloseHelper.quietCloseAll(locksByCpu.values());
    }

    /** Returns the CPUs of the mask in the lines of a process's status file, in ascending order. */
    static List<Integer> parseAllowedCpus(List<String> statusLines) throws IOException {
        String line = statusLines.stream()
                .filter(statusLine -> statusLine.startsWith(MASK_FIELD))
                .findFirst()
                .orElseThrow(() -> new IOException("the process status has no " + MASK_FIELD));
        BigInteger mask =
                new BigInteger(line.substring(MASK_FIELD.length()).strip().replace(",", ""), 16);
        return IntStream.range(0, mask.bitLength())
                .filter(mask::testBit)
                .boxed()
                .toList();
    }

    private static CpuAffinity divideCpus(CpuPlan plan) {
        if (plan.dedicatedCpuCount() > 0) {
            try {
                List<Integer> cpus =
                        new ArrayList<>(parseAllowedCpus(Files.readAllLines(Path.of("/proc/self/status"))));
                // Device interrupts usually go to the first or the last CPU, so neither is dedicated. The journal CPUs
                // include the last, to which Linux gives the interrupt of a disk with one queue.
                Collections.rotate(cpus, Math.max(1, plan.journalCpuCount()));
                return new CpuAffinity(cpus, plan);
            } catch (IOException e) {
                LOG.warn("running without CPU affinity: {}", e.getMessage());
            }
        }
        return createDisabled();
    }

    private static CpuAffinity createDisabled() {
        return new CpuAffinity(List.of(), CpuPlan.SHARED);
    }

    private List<Integer> getSharedCpus() {
        return allCpus.subList(journalCpus.size(), allCpus.size() - dedicatedCpus.size());
    }

    /** Releases its lock at once, so that nodes that start together rarely take each other's probes for claims. */
    private static boolean isClaimed(int cpu) {
        try (CpuAffinity probe = createDisabled()) {
            return !probe.tryClaim(cpu);
        }
    }

    private Optional<List<Integer>> claimCpu(List<Integer> cpus) {
        return cpus.stream().filter(this::tryClaim).findFirst().map(List::of);
    }

    private static void setThreadCpus(List<Integer> cpus) {
        try {
            runTaskset("-pc", cpus, readTaskId("/proc/thread-self"));
        } catch (IOException e) {
            LOG.warn("cannot pin thread {}: {}", Thread.currentThread().getName(), e.getMessage());
        }
    }

    private boolean tryClaim(int cpu) {
        // Closing a second channel on a file would release this process's lock on it.
        if (locksByCpu.containsKey(cpu)) {
            return false;
        }
        Path path = Path.of(
                System.getProperty("java.io.tmpdir"),
                "wex-" + System.getProperty("user.name") + "-cpu-" + cpu + ".lock");
        try {
            FileChannel channel = FileChannel.open(
                    path, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
            if (channel.tryLock() != null) {
                locksByCpu.put(cpu, channel);
                return true;
            }
            channel.close();
        } catch (IOException e) {
            LOG.warn("cannot lock {}: {}", path, e.toString());
        }
        return false;
    }

    /** Returns whether all threads are now on {@code cpus}. An empty list has no effect. */
    private static boolean moveProcess(List<Integer> cpus) {
        // taskset gives up on the remaining threads when one has ended since it listed them.
        for (int attemptCount = 1; attemptCount <= MAX_ATTEMPT_COUNT && !cpus.isEmpty(); attemptCount++) {
            try {
                runTaskset("-apc", cpus, readTaskId("/proc/self"));
                return true;
            } catch (IOException e) {
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    LOG.warn("cannot move this process to CPUs {}: {}", cpus, e.getMessage());
                }
            }
        }
        return false;
    }

    private static String readTaskId(String procLink) throws IOException {
        return Files.readSymbolicLink(Path.of(procLink)).getFileName().toString();
    }

    private static void runTaskset(String flags, List<Integer> cpus, String taskId) throws IOException {
        String cpuList = cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
        Process process = new ProcessBuilder("taskset", flags, cpuList, taskId)
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(output.lines().reduce("taskset failed", (first, last) -> last));
        }
    }
}
