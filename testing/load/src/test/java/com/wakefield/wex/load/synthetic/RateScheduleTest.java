package com.wakefield.wex.load.synthetic;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.load.measurement.TimeRange;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class RateScheduleTest {
    @Test
    void shouldSurgeFromATenthThroughARampToThePeakAndBack() {
        RateSchedule schedule = RateSchedule.of(Profile.SURGE, 1_000, 30, 0);

        assertThat(DoubleStream.of(0, 2.9, 4.5, 6, 26.9, 27)
                        .mapToLong(second -> Math.round(schedule.getRate(second * 1e9))))
                .containsExactly(100L, 100L, 550L, 1_000L, 1_000L, 100L);
        assertThat(schedule.getPeak()).isEqualTo(new TimeRange(6_000_000_000L, 27_000_000_000L));
    }

    @Test
    void shouldStartTheProfileAfterThePreload() {
        RateSchedule schedule = RateSchedule.of(Profile.STEADY, 1_000, 5, 2_000);

        assertThat(schedule.getPeak()).isEqualTo(new TimeRange(2_000_000_000L, 7_000_000_000L));
    }
}
