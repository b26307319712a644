package com.wakefield.wex.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.admin.ObservedEntry;
import com.wakefield.wex.testsupport.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrimaryLocatorTest {
    private static final List<Long> LOST_HISTORY = List.of(10L, 11L);
    private static final List<Long> RESTORED_HISTORY = List.of(10L, 12L);

    /** The observed entry needs neither the links nor the listener. */
    @Test
    @SuppressWarnings("NullAway")
    void shouldKeepItsObservedEntryUntilAPrimaryHasConfirmedAnotherHistory() {
        try (Simulation simulation = new Simulation(1)) {
            PrimaryLocator locator =
                    new PrimaryLocator(simulation.startProcess("gateway").getLoop(), null, null);
            locator.advanceObservedEntry(2, 100, LOST_HISTORY, LOST_HISTORY);

            locator.advanceObservedEntry(2, 200, RESTORED_HISTORY, LOST_HISTORY);
            assertThat(locator.getObservedEntry()).isEqualTo(new ObservedEntry(2, 100, LOST_HISTORY));

            locator.advanceObservedEntry(2, 200, RESTORED_HISTORY, RESTORED_HISTORY);
            assertThat(locator.getObservedEntry()).isEqualTo(new ObservedEntry(2, 200, RESTORED_HISTORY));
        }
    }
}
