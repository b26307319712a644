package com.wakefield.wex.replication.consensus;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EntryClockTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.startProcess("host");
    private final EntryClock clock = new EntryClock(process.getLoop());
    private final long wallClockNs = process.getLoop().getClock().getWallClockNs();

    @Test
    void shouldBeCurrentAgainOnceAClockThatWasHoursAheadIsCorrected() {
        process.getHost().adjustWallClock(HOURS.toNanos(8));
        long futureTimestampNs = clock.getTimestampNs(wallClockNs);
        process.getHost().adjustWallClock(-HOURS.toNanos(8));

        assertThat(futureTimestampNs).isEqualTo(wallClockNs + HOURS.toNanos(8));
        assertThat(clock.getTimestampNs(futureTimestampNs)).isEqualTo(wallClockNs);
    }

    @Test
    void shouldNotDateAnEntryLaterBecauseOfAPauseSinceItsInputsWereAdmitted() {
        process.pause();
        simulation.runFor(Duration.ofMillis(20));

        assertThat(clock.getTimestampNs(0)).isEqualTo(wallClockNs);
    }

    @Test
    void shouldNotInheritTheWrongTimeOfAnEarlierPrimary() {
        assertThat(clock.getTimestampNs(wallClockNs + HOURS.toNanos(8))).isEqualTo(wallClockNs);
    }

    @Test
    void shouldHideTheSkewBetweenSynchronizedClocks() {
        long previousTimestampNs = wallClockNs + EntryClock.MAX_HIDDEN_STEP_NS;

        assertThat(clock.getTimestampNs(previousTimestampNs)).isEqualTo(previousTimestampNs);
    }
}
