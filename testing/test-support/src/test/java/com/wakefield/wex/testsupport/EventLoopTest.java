package com.wakefield.wex.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class EventLoopTest {
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.startProcess("host");
    private final EventLoop loop = process.getLoop();
    private final List<Long> expiryTimesMs = new ArrayList<>();
    private final Timer timer = loop.createTimer(() -> expiryTimesMs.add(simulation.getNowNs() / NANOS_PER_MILLI));

    @Test
    void shouldRunAPostponedTimerOnlyAtItsNewDeadline() {
        timer.schedule(10 * NANOS_PER_MILLI);
        timer.schedule(30 * NANOS_PER_MILLI);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(expiryTimesMs).containsExactly(30L);
        assertThat(timer.isScheduled()).isFalse();
    }

    @Test
    void shouldReplaceARepeatingScheduleWithAnEarlierSingleOne() {
        timer.scheduleRepeating(30 * NANOS_PER_MILLI);
        timer.schedule(10 * NANOS_PER_MILLI);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(expiryTimesMs).containsExactly(10L);
    }

    @Test
    void shouldRunAgentsBetweenManyTimersThatAreDueTogether() {
        List<Integer> expiredCounts = new ArrayList<>();
        AtomicInteger expiredCount = new AtomicInteger();
        for (int index = 0; index < 100; index++) {
            loop.createTimer(expiredCount::incrementAndGet).schedule(NANOS_PER_MILLI);
        }
        loop.addAgent(nowNs -> {
            expiredCounts.add(expiredCount.get());
            return 0;
        });

        simulation.runFor(Duration.ofMillis(2));

        assertThat(expiredCounts).endsWith(32, 64, 96, 100);
    }

    @Test
    void shouldRepeatATimerUntilItIsCanceled() {
        timer.scheduleRepeating(10 * NANOS_PER_MILLI);
        loop.createTimer(timer::cancel).schedule(35 * NANOS_PER_MILLI);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(expiryTimesMs).containsExactly(10L, 20L, 30L);
    }

    @Test
    void shouldSkipTheIntervalsThatARepeatingTimerMissedDuringAPause() {
        timer.scheduleRepeating(10 * NANOS_PER_MILLI);
        process.pause();
        simulation.runFor(Duration.ofMillis(100));
        process.resume();
        simulation.runFor(Duration.ofMillis(15));

        assertThat(expiryTimesMs).containsExactly(100L, 110L);
    }

    @Test
    void shouldRunAnAgentUntilItHasNoWork() {
        AtomicInteger remainingCount = new AtomicInteger(50);
        loop.addAgent(nowNs -> remainingCount.decrementAndGet());
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(remainingCount).hasValue(0);
    }

    @Test
    void shouldCompleteWorkerTasksInOrder() {
        Worker worker = loop.createWorker("worker");
        List<Integer> results = new ArrayList<>();
        List.of(1, 2, 3, 4).forEach(value -> worker.submit(() -> value * value, results::add));
        assertThat(results).isEmpty();

        simulation.runFor(Duration.ofSeconds(1));

        assertThat(results).containsExactly(1, 4, 9, 16);
    }

    @Test
    void shouldStopWithTheExceptionOfAWorkerTask() {
        IllegalStateException failure = new IllegalStateException("task failed");
        loop.createWorker("worker").execute(() -> {
            throw failure;
        });

        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(1))).isSameAs(failure);
        assertThat(process.isAlive()).isFalse();
    }
}
