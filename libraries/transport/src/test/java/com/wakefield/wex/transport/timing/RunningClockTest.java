package com.wakefield.wex.transport.timing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RunningClockTest {
    private static final long MILLISECOND_NS = 1_000_000;

    private final RunningClock clock = new RunningClock(0);
    private long nowNs;
    private long cpuNs = 1_000 * MILLISECOND_NS;
    private int cpuReadCount;

    @BeforeEach
    void setCpuClock() {
        clock.setCpuClock(this::readCpuNs);
    }

    @Test
    void shouldCountAnyNumberOfShortStepsInFull() {
        for (int step = 1; step <= 100; step++) {
            clock.advanceTo(step * MILLISECOND_NS);
        }

        assertThat(clock.getNowNs()).isEqualTo(100 * MILLISECOND_NS);
        assertThat(clock.measureSinceNs(0)).isEqualTo(100 * MILLISECOND_NS);
    }

    @Test
    void shouldCountOnlyTheCpuTimeOfALongStep() {
        runStep(20, 0);
        runStep(30, 2);
        runStep(1, 1);

        assertThat(clock.getNowNs()).isEqualTo(3 * MILLISECOND_NS);
        assertThat(clock.measureSinceNs(0)).isEqualTo(3 * MILLISECOND_NS);
        assertThat(clock.measureSinceNs(30 * MILLISECOND_NS)).isEqualTo(3 * MILLISECOND_NS);
        assertThat(clock.measureSinceNs(49 * MILLISECOND_NS)).isEqualTo(2 * MILLISECOND_NS);
        assertThat(clock.measureSinceNs(60 * MILLISECOND_NS)).isZero();
    }

    @Test
    void shouldCountALongStepOfWorkInFull() {
        runStep(15, 15);

        assertThat(clock.measureSinceNs(0)).isEqualTo(15 * MILLISECOND_NS);
    }

    @Test
    void shouldNotTakeTheCpuTimeOfEarlierStepsForALongSteps() {
        for (int step = 0; step < 101; step++) {
            runStep(1, 1);
        }
        runStep(20, 0);

        assertThat(clock.measureSinceNs(0)).isEqualTo(101 * MILLISECOND_NS);
    }

    @Test
    void shouldNotLetEarlierPreemptionsHideALongStepOfWork() {
        for (int step = 0; step < 100; step++) {
            runStep(1, 0);
        }
        runStep(15, 15);

        assertThat(clock.measureSinceNs(100 * MILLISECOND_NS)).isEqualTo(15 * MILLISECOND_NS);
    }

    @Test
    void shouldReadTheCpuClockAtMostOncePerMillisecond() {
        cpuReadCount = 0;
        for (int step = 1; step <= 10_000; step++) {
            clock.advanceTo(step * MILLISECOND_NS / 100);
        }

        assertThat(cpuReadCount).isBetween(90, 100);
    }

    @Test
    void shouldCountSleepButNotThePauseAfterIt() {
        clock.addSleepTime(10 * MILLISECOND_NS);
        runStep(30, 0);
        runStep(30, 0);

        assertThat(clock.measureSinceNs(0)).isEqualTo(10 * MILLISECOND_NS);
    }

    @Test
    void shouldOverstateAWaitThatSpansMorePausesThanItRemembers() {
        for (int step = 0; step < 100; step++) {
            runStep(2, 1);
        }

        assertThat(clock.measureSinceNs(0)).isBetween(100 * MILLISECOND_NS, 200 * MILLISECOND_NS);
    }

    private void runStep(int durationMs, int cpuMs) {
        nowNs += durationMs * MILLISECOND_NS;
        cpuNs += cpuMs * MILLISECOND_NS;
        clock.advanceTo(nowNs);
    }

    private long readCpuNs() {
        cpuReadCount++;
        return cpuNs;
    }
}
