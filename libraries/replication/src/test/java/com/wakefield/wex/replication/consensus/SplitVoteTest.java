package com.wakefield.wex.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.testsupport.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SplitVoteTest {
    /** A round trip outlasts the interval between two pre-votes, so both candidates pass theirs before either votes. */
    private static final long LINK_DELAY_NS = MILLISECONDS.toNanos(200);

    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(TestReplicaSet.NO_SNAPSHOTS);

    @Test
    void shouldVoteForOnlyOneOfTwoCandidatesOfAnEpoch() {
        TestReplica primary = replicaSet.waitForPrimary();
        TestReplica voter = replicaSet.getBackups().get(0);
        List<TestReplica> candidates = List.of(primary, replicaSet.getBackups().get(1));
        Simulation simulation = replicaSet.getSimulation();
        SimulatedNetwork network = simulation.getNetwork();
        long nextEpoch = primary.getReplica().getEpoch() + 1;

        // The voter's journal becomes the shortest, and then the primary steps down for lack of a backup.
        candidates.forEach(candidate -> network.partition(getHostName(candidate), getHostName(voter)));
        simulation.runFor(Duration.ofSeconds(10));
        replicaSet.saveInputs(1);
        simulation.runFor(Duration.ofMillis(100));
        network.partition(getHostName(primary), getHostName(candidates.get(1)));
        simulation.runFor(Duration.ofSeconds(10));

        for (TestReplica candidate : candidates) {
            for (SimulatedLink link : List.of(
                    network.getLink(getHostName(candidate), getHostName(voter)),
                    network.getLink(getHostName(voter), getHostName(candidate)))) {
                link.setBlocked(false);
                link.setFixedDelayNs(LINK_DELAY_NS);
            }
        }

        replicaSet.waitUntil(() ->
                candidates.stream().allMatch(candidate -> candidate.getReplica().getEpoch() == nextEpoch));
        for (int elapsedMs = 0; elapsedMs < 2_000; elapsedMs++) {
            simulation.runFor(Duration.ofMillis(1));
            assertThat(candidates)
                    .filteredOn(candidate -> candidate.getReplica().getRole() == ReplicaRole.PRIMARY)
                    .hasSizeLessThan(2);
        }
        assertThat(replicaSet.waitForPrimary().getReplica().getEpoch()).isEqualTo(nextEpoch);
    }

    private static String getHostName(TestReplica replica) {
        return replica.getProcess().getHost().getName();
    }
}
