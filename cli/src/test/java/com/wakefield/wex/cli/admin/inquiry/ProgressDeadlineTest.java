package com.wakefield.wex.cli.admin.inquiry;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProgressDeadlineTest {
    private long nowNs;

    @Test
    void shouldRestartOnlyAtAPageBeyondAllEarlierOnes() {
        ProgressDeadline deadline = new ProgressDeadline(Duration.ofNanos(100), () -> nowNs);
        for (int index = 1; index <= 10; index++) {
            nowNs += 60;
            assertThat(deadline.hasPassed()).isFalse();
            deadline.recordProgress(index);
        }

        nowNs += 60;
        deadline.recordProgress(1);
        nowNs += 60;

        assertThat(deadline.hasPassed()).isTrue();
    }
}
