package com.wakefield.wex.server.cpu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ThreadSchedulerTest {
    private final ThreadScheduler scheduler = new ThreadScheduler();
    private final ExecutorService writer = createExecutor("journal-writer");
    private final ExecutorService compressor = createExecutor("compressor");

    @AfterEach
    void stopThreads() {
        ThreadScheduler.restoreDefaults();
        writer.shutdown();
        compressor.shutdown();
    }

    @Test
    void shouldShortenOnlyTheSlicesOfTheOrderPathUntilTheyAreRestored()
            throws ExecutionException, InterruptedException {
        long defaultSliceNs = readSliceNs(compressor);
        assumeThat(defaultSliceNs)
                .as("the slice, which Linux reports from 6.12")
                .isPositive();
        assertThat(readSliceNs(writer)).isEqualTo(defaultSliceNs);

        ThreadScheduler.prioritizeOrderPath();

        assertThat(scheduler.getSliceNs(0)).isEqualTo(ThreadScheduler.SLICE_NS);
        assertThat(readSliceNs(writer)).isEqualTo(ThreadScheduler.SLICE_NS);
        assertThat(readSliceNs(compressor)).isEqualTo(defaultSliceNs);

        ThreadScheduler.restoreDefaults();

        assertThat(scheduler.getSliceNs(0)).isEqualTo(defaultSliceNs);
        assertThat(readSliceNs(writer)).isEqualTo(defaultSliceNs);
    }

    private long readSliceNs(ExecutorService executor) throws ExecutionException, InterruptedException {
        return executor.submit(() -> scheduler.getSliceNs(0)).get();
    }

    private static ExecutorService createExecutor(String threadName) {
        return Executors.newSingleThreadExecutor(task -> new Thread(task, threadName));
    }
}
