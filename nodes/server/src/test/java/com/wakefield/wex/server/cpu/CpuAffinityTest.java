package com.wakefield.wex.server.cpu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CpuAffinityTest {
    private static final CpuPlan ONE_DEDICATED_CPU = new CpuPlan(1, 1, false, 0);
    private static final String LOCK_DIRECTORY_PROPERTY = "java.io.tmpdir";

    private final List<Integer> allCpus = readThreadCpus();
    private String originalLockDirectory;

    /** Another node: it pins its thread, prints the CPU, and holds its claim until its input ends. */
    static final class PinnedProcess {
        private PinnedProcess() {}

        public static void main(String[] arguments) throws IOException {
            try (CpuAffinity affinity = CpuAffinity.confineProcess(ONE_DEDICATED_CPU)) {
                affinity.pinCurrentThread();
                System.out.println(readThreadCpus().get(0));
                System.in.readAllBytes();
            }
        }
    }

    @BeforeEach
    void isolateLockFiles(@TempDir Path lockDirectory) {
        originalLockDirectory = System.setProperty(LOCK_DIRECTORY_PROPERTY, lockDirectory.toString());
    }

    @AfterEach
    void restoreLockDirectory() {
        System.setProperty(LOCK_DIRECTORY_PROPERTY, originalLockDirectory);
    }

    @Test
    void shouldRunATaskOnAllCpusWhileNoneIsClaimed() {
        assertThat(findTaskCpus()).isEqualTo(allCpus);
    }

    @Test
    void shouldAvoidTheCpuOfAnotherProcessOnlyDuringTheTask() throws IOException {
        assumeThat(allCpus).hasSizeGreaterThan(1);
        Process pinnedProcess = startPinnedProcess();
        try {
            int claimedCpu = Integer.parseInt(pinnedProcess.inputReader().readLine());

            assertThat(findTaskCpus()).hasSize(allCpus.size() - 1).doesNotContain(claimedCpu);
            assertThat(readThreadCpus()).isEqualTo(allCpus);
        } finally {
            pinnedProcess.destroyForcibly().onExit().join();
        }
    }

    @Test
    void shouldKeepAWorkerThatAPinnedThreadCreatesOffItsCpu() {
        assumeThat(allCpus).hasSizeGreaterThan(1);
        try (SystemPlatform platform = new SystemPlatform()) {
            platform.createExecutor("early");
            CpuAffinity affinity = CpuAffinity.confineProcess(ONE_DEDICATED_CPU);
            try (affinity) {
                affinity.pinCurrentThread();

                List<Integer> workerCpus = readThreadCpus(platform.createExecutor("late"));

                assertThat(workerCpus).doesNotContainAnyElementsOf(readThreadCpus());
            } finally {
                affinity.restoreProcess();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void shouldReserveTheLastCpusForJournalWriters(int journalCpuCount) {
        assumeThat(allCpus).hasSizeGreaterThan(journalCpuCount + 1);
        int writerIndex = allCpus.size() - journalCpuCount;
        try (SystemPlatform platform = new SystemPlatform()) {
            Executor writer = platform.createExecutor("journal-writer");
            Executor compressor = platform.createExecutor("compressor");
            CpuAffinity affinity = CpuAffinity.confineProcess(new CpuPlan(1, 1, false, journalCpuCount));
            try (affinity) {
                // A thread has its name in the kernel once it has run a task.
                assertThat(readThreadCpus(writer)).doesNotContain(allCpus.get(writerIndex));

                affinity.pinJournalWriters();

                assertThat(readThreadCpus(writer)).containsExactly(allCpus.get(writerIndex));
                assertThat(readThreadCpus(compressor)).isEqualTo(allCpus.subList(0, writerIndex - 1));
            } finally {
                affinity.restoreProcess();
            }
            assertThat(readThreadCpus(writer)).isEqualTo(allCpus);
        }
    }

    @Test
    void shouldReadACpuMaskOfSeveralWords() throws IOException {
        List<String> status = List.of("Name:\tjava", "Cpus_allowed:\t1,0000000d", "Cpus_allowed_list:\t0,2-3,32");

        assertThat(CpuAffinity.parseAllowedCpus(status)).containsExactly(0, 2, 3, 32);
    }

    private static List<Integer> findTaskCpus() {
        List<Integer> cpus = new ArrayList<>();
        CpuAffinity.runAvoidingClaimedCpus(ONE_DEDICATED_CPU, () -> cpus.addAll(readThreadCpus()));
        return cpus;
    }

    private static Process startPinnedProcess() throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:-UsePerfData",
                        "-D" + LOCK_DIRECTORY_PROPERTY + "=" + System.getProperty(LOCK_DIRECTORY_PROPERTY),
                        "--class-path=" + System.getProperty("java.class.path"),
                        PinnedProcess.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    private static List<Integer> readThreadCpus(Executor executor) {
        return CompletableFuture.supplyAsync(CpuAffinityTest::readThreadCpus, executor)
                .join();
    }

    private static List<Integer> readThreadCpus() {
        try {
            return CpuAffinity.parseAllowedCpus(Files.readAllLines(Path.of("/proc/thread-self/status")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
