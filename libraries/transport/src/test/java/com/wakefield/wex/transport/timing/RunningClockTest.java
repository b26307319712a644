package com.wakefield.wex.transport.timing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RunningClockTest {
    private static final long MILLISECOND_NS = 1_000_000;

    private final RunningClock clock = new RunningClock(0);

    @Test
    void shouldCountAnyNumberOfShortStepsInFull() {
        for (int step = 1; step <= 100; step++) {
            clock.advanceTo(step * MILLISECOND_NS);
        }

        assertThat(clock.getNowNs()).isEqualTo(100 * MILLISECOND_NS);
        assertThat(clock.measureSinceNs(0)).isEqualTo(100 * MILLISECOND_NS);
    }

    @Test
    void shouldCountEachPauseAsOneStep() {
        clock.advanceTo(20 * MILLISECOND_NS);
        clock.advanceTo(50 * MILLISECOND_NS);
        clock.advanceTo(51 * MILLISECOND_NS);

        assertThat(clock.getNowNs()).isEqualTo(3 * MILLISECOND_NS);
        assertThat(clock.measureSinceNs(0)).isEqualTo(3 * MILLISECOND_NS);
        assertThat(clock.measureSinceNs(10 * MILLISECOND_NS)).isEqualTo(2 * MILLISECOND_NS);
        assertThat(clock.measureSinceNs(30 * MILLISECOND_NS)).isEqualTo(MILLISECOND_NS);
        assertThat(clock.measureSinceNs(60 * MILLISECOND_NS)).isZero();
    }

    @Test
    void shouldCountSleepButNotThePauseAfterIt() {
        clock.addSleepTime(10 * MILLISECOND_NS);
        clock.advanceTo(30 * MILLISECOND_NS);
        clock.advanceTo(60 * MILLISECOND_NS);

        assertThat(clock.measureSinceNs(0)).isEqualTo(12 * MILLISECOND_NS);
    }

    @Test
    void shouldOverstateAWaitThatSpansMorePausesThanItRemembers() {
        for (int step = 1; step <= 100; step++) {
            clock.advanceTo(step * 2 * MILLISECOND_NS);
        }

        assertThat(clock.measureSinceNs(0)).isBetween(100 * MILLISECOND_NS, 200 * MILLISECOND_NS);
    }
}
