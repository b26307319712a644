package com.wakefield.wex.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SurgeDetectorTest {
    private final SurgeDetector detector = new SurgeDetector();
    private long nowNs;
    private long position;

    @Test
    void shouldNotCallANormalLoadASurge() {
        growJournal(9_000, 5_000);

        assertThat(detector.isSurging(nowNs)).isFalse();
    }

    @Test
    void shouldReportASurgeThroughAFailoverAndUntilTheLoadEases() {
        growJournal(45_000, 500);
        growJournal(0, 500);
        assertThat(detector.isSurging(nowNs)).isTrue();

        growJournal(4_500, 2_000);
        assertThat(detector.isSurging(nowNs)).isFalse();
    }

    private void growJournal(int bytesPerMs, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            nowNs += MILLISECONDS.toNanos(1);
            position += bytesPerMs;
            detector.recordPosition(nowNs, position);
        }
    }
}
