package com.wakefield.wex.transport.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueueDelayControllerTest {
    private static final long MILLISECOND_NS = MILLISECONDS.toNanos(1);

    private final QueueDelayController controller = new QueueDelayController();
    private long nowNs = 1;
    private long position;

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 140})
    void shouldBeOverdueFiveMillisecondsAfterTheUsualLatency(int latencyMs) {
        sendOncePerMs(10_000, latencyMs);

        assertThat(controller.isOverdue(nowNs + 5 * MILLISECOND_NS)).isFalse();
        assertThat(controller.isOverdue(nowNs + 7 * MILLISECOND_NS)).isTrue();
    }

    @Test
    void shouldJudgeByTheOldestWorkThatIsNotAcknowledged() {
        sendOncePerMs(1_000, 1);
        for (int count = 0; count < 10; count++) {
            nowNs += MILLISECOND_NS;
            controller.onSend(++position, nowNs);
        }
        assertThat(controller.isOverdue(nowNs)).isTrue();

        controller.onAcknowledge(position - 3, nowNs);
        assertThat(controller.getOldestAgeNs(nowNs)).isEqualTo(2 * MILLISECOND_NS);

        controller.onAcknowledge(position, nowNs);
        assertThat(controller.isOverdue(nowNs + 1_000 * MILLISECOND_NS)).isFalse();
    }

    @Test
    void shouldNotBeOverdueOnAPathThatHasBecomeSlowWhileIdle() {
        sendOncePerMs(1_000, 1);
        controller.onAcknowledge(position, nowNs);
        nowNs += 2_000 * MILLISECOND_NS;

        sendOncePerMs(1_000, 40);

        assertThat(controller.getEstimator().getBaseRoundTripNs()).isEqualTo(40 * MILLISECOND_NS);
    }

    @Test
    void shouldNotTakeOneLateSampleBetweenIdlePeriodsForTheUsualLatency() {
        QueueDelayController saves = new QueueDelayController(pathDelayNs -> pathDelayNs);
        for (int latencyMs : new int[] {1, 400}) {
            saves.onSend(++position, nowNs);
            nowNs += latencyMs * MILLISECOND_NS;
            saves.onAcknowledge(position, nowNs);
            nowNs += 2_000 * MILLISECOND_NS;
        }

        saves.onSend(++position, nowNs);

        assertThat(saves.isOverdue(nowNs + 10 * MILLISECOND_NS)).isTrue();
    }

    private void sendOncePerMs(int durationMs, int latencyMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            nowNs += MILLISECOND_NS;
            controller.onSend(++position, nowNs);
            controller.onAcknowledge(position - latencyMs, nowNs);
            assertThat(controller.isOverdue(nowNs)).isFalse();
        }
    }
}
