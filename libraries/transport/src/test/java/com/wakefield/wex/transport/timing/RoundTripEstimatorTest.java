package com.wakefield.wex.transport.timing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripEstimatorTest {
    private static final long MILLISECOND_NS = MILLISECONDS.toNanos(1);

    private final RoundTripEstimator estimator = new RoundTripEstimator();
    private long nowNs;

    @Test
    void shouldFollowThePathInBothDirections() {
        addSamples(1_000, 20 * MILLISECOND_NS, 0);
        addSamples(1, MILLISECOND_NS, 0);
        assertThat(estimator.getBaseRoundTripNs()).isEqualTo(MILLISECOND_NS);

        addSamples(82, 30 * MILLISECOND_NS, 0);
        assertThat(estimator.getBaseRoundTripNs()).isEqualTo(30 * MILLISECOND_NS);
    }

    @Test
    void shouldCoverTheJitterOfANetwork() {
        for (int count = 0; count < 50; count++) {
            addSamples(1, MILLISECOND_NS, 0);
            addSamples(1, 3 * MILLISECOND_NS, 0);
        }

        assertThat(estimator.getPathDelayNs()).isBetween(3 * MILLISECOND_NS, 7 * MILLISECOND_NS);
    }

    @Test
    void shouldNotTakeStallsForDistanceOrJitter() {
        addSamples(100, MICROSECONDS.toNanos(50), 0);
        for (int count = 0; count < 3; count++) {
            nowNs += 1_000 * MILLISECOND_NS;
            addSamples(1, 1_000 * MILLISECOND_NS, 0);
        }

        assertThat(estimator.getPathDelayNs()).isEqualTo(MICROSECONDS.toNanos(350));
        assertThat(estimator.getUpperBoundNs()).isGreaterThan(500 * MILLISECOND_NS);
    }

    @Test
    void shouldNotTakeAStandingQueueForDistance() {
        addSamples(100, MILLISECOND_NS, 0);
        addSamples(1_000, 9 * MILLISECOND_NS, 9 * MILLISECOND_NS);

        assertThat(estimator.getBaseRoundTripNs()).isEqualTo(MILLISECOND_NS);
    }

    private void addSamples(int sampleCount, long roundTripNs, long maxQueuedNs) {
        for (int count = 0; count < sampleCount; count++) {
            nowNs += 10 * MILLISECOND_NS;
            estimator.addSample(roundTripNs, maxQueuedNs, nowNs);
        }
    }
}
