package com.wakefield.wex.transport.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import org.agrona.concurrent.NanoClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SystemClockTest {
    private static final long OFFSET_NS = 1_800_000_000_000_000_000L;
    private static final long PREEMPTION_NS = 5_000_000;

    private long monotonicNs;
    private int readingCount;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void shouldMeasureTheExactOffsetDespiteOnePreemption(int preemptedReadingIndex) {
        assertThat(measureOffsetNs(index -> index == preemptedReadingIndex)).isEqualTo(OFFSET_NS);
    }

    @Test
    void shouldErrTowardsThePastWhenEveryReadingIsPreempted() {
        assertThat(measureOffsetNs(index -> true)).isEqualTo(OFFSET_NS - PREEMPTION_NS);
    }

    private long measureOffsetNs(IntPredicate isPreemptedBeforeReading) {
        NanoClock monotonicClock = () -> {
            monotonicNs += isPreemptedBeforeReading.test(readingCount++) ? PREEMPTION_NS : 0;
            return monotonicNs;
        };
        return SystemClock.measureOffsetNs(monotonicClock, () -> monotonicClock.nanoTime() + OFFSET_NS);
    }
}
