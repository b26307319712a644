package com.wakefield.wex.partition.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MatcherQueueTest {
    private static final long STEP_NS = 100_000;

    private long matcherCpuNs = MILLISECONDS.toNanos(1_000);
    private final MatcherQueue queue = new MatcherQueue(() -> matcherCpuNs);

    @ParameterizedTest
    @CsvSource({"100, 15", "50, 8", "0, 1"})
    void shouldCountATimeWithoutProgressAsFarAsTheMatchersThreadRuns(int cpuPercent, int expectedAgeMs) {
        queue.update(100, 0, 0);

        for (long nowNs = STEP_NS; nowNs <= MILLISECONDS.toNanos(15); nowNs += STEP_NS) {
            matcherCpuNs += STEP_NS * cpuPercent / 100;
            queue.update(100, 0, nowNs);
        }

        long expectedAgeNs = MILLISECONDS.toNanos(expectedAgeMs);
        assertThat(queue.getAgeNs()).isBetween(expectedAgeNs - STEP_NS, expectedAgeNs);
    }
}
