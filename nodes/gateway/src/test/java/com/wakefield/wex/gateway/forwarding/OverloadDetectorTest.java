package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadDetectorTest {
    private static final int COST_PER_MS = 500;

    private final OverloadDetector detector = new OverloadDetector();
    private long nowNs;

    @BeforeEach
    void reachSteadyLoad() {
        answerForMs(1_000, 0, false);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "15, false"})
    void shouldDetectAnOverloadAtOnceUnlessABurstMakesUpForASilence(int silenceMs, boolean isExpected) {
        nowNs += MILLISECONDS.toNanos(silenceMs);
        detector.onSend(15 * COST_PER_MS);
        answerForMs(1, 2, false);

        detector.onQueueGrowth(nowNs);

        assertThat(detector.isOverloaded()).isEqualTo(isExpected);
        assertThat(detector.mayBeBacklog(nowNs)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"10, 3", "200, 15"})
    void shouldDetectAnOverloadSoonerAfterARecentOne(int intervalMs, int expectedDelayMs) {
        answerForMs(15, 5, false);
        assertThat(detector.mayBeBacklog(nowNs)).isTrue();
        answerForMs(intervalMs, 0, false);

        answerForMs(expectedDelayMs - 1, 5, false);
        assertThat(detector.isOverloaded()).isFalse();
        answerForMs(1, 5, false);

        assertThat(detector.isOverloaded()).isTrue();
    }

    @Test
    void shouldEndAnOverloadWhenTheWindowIsFullOnlyHalfOfTheTime() {
        answerForMs(15, 5, false);
        answerForMs(200, 1, true);
        assertThat(detector.isOverloaded()).isTrue();

        for (int elapsedMs = 0; elapsedMs < 20; elapsedMs++) {
            answerForMs(1, 2, elapsedMs % 2 == 0);
        }

        assertThat(detector.isOverloaded()).isFalse();
    }

    private void answerForMs(int durationMs, int queuedMs, boolean isFull) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            nowNs += MILLISECONDS.toNanos(1);
            detector.onSend(COST_PER_MS);
            detector.onAnswer(MILLISECONDS.toNanos(queuedMs), false, isFull, nowNs);
        }
    }
}
