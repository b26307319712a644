package com.wakefield.wex.replication;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import org.junit.jupiter.api.Test;

class EntryClockTest {
    private final SimulatedProcess process = new Simulation(1).startProcess("host");
    private final EntryClock clock = new EntryClock(process.getLoop());
    private final long wallClockNs = process.getLoop().getClock().getWallClockNs();

    @Test
    void shouldBeCurrentAgainOnceAClockThatWasHoursAheadIsCorrected() {
        process.getHost().adjustWallClock(HOURS.toNanos(8));
        long futureTimestampNs = clock.getTimestampNs(0, wallClockNs);
        process.getHost().adjustWallClock(-HOURS.toNanos(8));

        assertThat(futureTimestampNs).isEqualTo(wallClockNs + HOURS.toNanos(8));
        assertThat(clock.getTimestampNs(0, futureTimestampNs)).isEqualTo(wallClockNs);
    }

    @Test
    void shouldNotInheritTheWrongTimeOfAnEarlierPrimary() {
        assertThat(clock.getTimestampNs(0, wallClockNs + HOURS.toNanos(8))).isEqualTo(wallClockNs);
    }

    @Test
    void shouldHideTheSkewBetweenSynchronizedClocks() {
        long previousTimestampNs = wallClockNs + EntryClock.MAX_HIDDEN_STEP_NS;

        assertThat(clock.getTimestampNs(0, previousTimestampNs)).isEqualTo(previousTimestampNs);
    }
}
