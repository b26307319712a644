package com.wakefield.wex.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.wakefield.wex.simulator.cluster.RunLog;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In these seeds, a second restore brings back a longer journal under a running gateway (bug 618). */
class RepeatedRestoreTest {
    @ParameterizedTest
    @ValueSource(longs = {16_340, 26_210})
    void shouldCallNoSurvivingReportVoid(long seed) {
        assertThatCode(() -> RestoreScenario.runSeed(seed, new RunLog(null))).doesNotThrowAnyException();
    }
}
