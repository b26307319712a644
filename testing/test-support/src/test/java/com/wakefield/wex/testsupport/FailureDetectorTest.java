package com.wakefield.wex.testsupport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.liveness.FailureDetector;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.startProcess("host");
    private final EventLoop loop = process.getLoop();
    private long lastInputNs = Long.MIN_VALUE;
    private int timeoutCount;
    private final FailureDetector detector =
            new FailureDetector(loop, MILLISECONDS.toNanos(40), () -> lastInputNs, () -> timeoutCount++);

    @Test
    void shouldTimeOutOnceAfterTheLastInput() {
        detector.start();
        runForMs(30);
        process.execute(() -> lastInputNs = loop.getNowNs());

        runForMs(39);
        assertThat(timeoutCount).isZero();
        runForMs(2);
        assertThat(timeoutCount).isOne();
        assertThat(detector.isAlive(loop.getNowNs())).isFalse();
        runForMs(1_000);
        assertThat(timeoutCount).isOne();
    }

    @Test
    void shouldLengthenTheTimeoutAfterADelayForAboutASecond() {
        detector.recordDelay(MILLISECONDS.toNanos(20));
        assertThat(detector.getTimeoutNs()).isEqualTo(MILLISECONDS.toNanos(100));

        for (int count = 0; count < 90; count++) {
            process.execute(() -> detector.recordDelay(0));
            runForMs(10);
        }

        assertThat(detector.getTimeoutNs()).isBetween(MILLISECONDS.toNanos(68), MILLISECONDS.toNanos(72));
    }

    @Test
    void shouldExtendOnlyOnceATimeoutThatEndsDuringItsOwnPause() {
        detector.start();
        pauseForMs(500);
        runForMs(10);
        assertThat(timeoutCount).isZero();
        assertThat(detector.isAlive(loop.getNowNs())).isTrue();

        pauseForMs(500);
        runForMs(1);

        assertThat(timeoutCount).isOne();
    }

    private void pauseForMs(long durationMs) {
        process.pause();
        runForMs(durationMs);
        process.resume();
    }

    private void runForMs(long durationMs) {
        simulation.runFor(Duration.ofMillis(durationMs));
    }
}
