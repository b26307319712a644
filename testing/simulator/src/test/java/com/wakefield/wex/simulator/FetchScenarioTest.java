package com.wakefield.wex.simulator;

import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunParameters;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each background fetch of an emptied node, with a power loss at either end of it. The final checks require the whole
 * journal on every replica, and the true books and ITCH messages.
 */
class FetchScenarioTest extends InterruptionScenario {
    private final ClusterNode backup = backups.get(0);
    private final ClusterNode publisher = cluster.getNodes(NodeKind.PUBLISHER).get(0);

    @BeforeEach
    void runALongDayOnSlowDisks() {
        while (cluster.getMonitor(0).getSavedPosition() < 6L * RunParameters.MIN_CACHE_LENGTH) {
            runLoad(Duration.ofMillis(10));
        }
        exchange.runFor(Duration.ofSeconds(1));
        replicas.forEach(replica ->
                replica.getDisk().setReadLatencyNs(Duration.ofMillis(2).toNanos()));
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldSurviveAPowerLossInTheDownloadOfASnapshot(Party party, int delayUs) {
        interruptFetch(backup, "downloading the snapshot", party, delayUs);
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldSurviveAPowerLossAfterTheInstallationOfASnapshot(Party party, int delayUs) {
        interruptFetch(backup, "installed the snapshot", party, delayUs);
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldSurviveAPowerLossInTheFetchOfJournalSegments(Party party, int delayUs) {
        interruptFetch(backup, "fetched the JOURNAL segment", party, delayUs);
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldSurviveAPowerLossInTheFetchOfOutputSegments(Party party, int delayUs) {
        interruptFetch(backup, "fetched the OUTPUT segment", party, delayUs);
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldSurviveAPowerLossInTheCopyOfSingleRecords(Party party, int delayUs) {
        interruptFetch(backup, "JOURNAL log is missing or damaged", party, delayUs);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 20_000})
    void shouldSurviveAPowerLossWhileAPublisherReplaysBehindItsInterimBooks(int delayUs) {
        interruptFetch(publisher, "loaded a replica's snapshot", Party.TARGET, delayUs);
    }

    private void interruptFetch(ClusterNode target, String logText, Party party, int delayUs) {
        target.crash();
        target.removeAllData();
        target.markDamaged();
        target.start();

        interruptAfterLogLine(target.getName() + " .*" + logText, party == Party.SOURCE ? primary : target, delayUs);
    }
}
