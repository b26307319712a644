package com.wakefield.wex.system.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChaosIT extends SystemTestBase {
    /** {@code CatchUpScenarioTest} and {@code ClientScenarioTest} assert the speed limits in simulated time. */
    private static final String CHAOS =
            "chaos --no-speed-limits --work-dir work --seed 1 --rate 4000 --subscribers 20 " + SMALL_CLUSTER;

    @Test
    void shouldKeepEveryPromiseUnderRandomFaults() {
        assertThat(runWithoutViolation(CHAOS + allocatePorts() + " --seconds 25 --faults 10"))
                .containsPattern("Result: clean; \\d\\d+ faults");
    }

    @Test
    void shouldKeepEveryPromiseWhileFixGatewaysFailOver() {
        String chaos = CHAOS.replace("--fix-shards 0", "--fix-shards 1 --fix-sessions 20");

        assertThat(runWithoutViolation(chaos + allocatePorts() + " --seconds 20 --scenario fix-failover"))
                .contains("fix-gateway wipe-disk")
                .containsPattern("Result: clean; 6 faults");
    }

    @ParameterizedTest
    @ValueSource(strings = {"hot-symbol-failover", "lagging-subscribers", "retry-storm", "replica-set-kill"})
    void shouldKeepEveryPromiseInANamedScenario(String scenario) {
        assertThat(runWithoutViolation(CHAOS + allocatePorts() + " --seconds 10 --scenario " + scenario))
                .containsPattern("Result: clean; [1-9] faults");
    }

    private String runWithoutViolation(String commandLine) {
        WexProcess chaos = startWex(commandLine);
        assertThat(chaos.waitForExit()).as(chaos::toString).isZero();
        return chaos.readOutput();
    }
}
