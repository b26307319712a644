package com.wakefield.wex.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.testsupport.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One replica restarts while the other two cannot elect a primary by themselves. */
class RestartAvailabilityTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.NO_SNAPSHOTS);

    private final TestReplica primary = replicaSet.waitForPrimary();
    private final TestReplica firstBackup = replicaSet.getBackups().get(0);
    private final TestReplica secondBackup = replicaSet.getBackups().get(1);

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void shouldResumeWithEverySavedEntryWhenItsPeersCannotReachEachOther(boolean restartsPrimary, boolean losesDisk) {
        TestReplica restarted = restartsPrimary ? primary : secondBackup;
        TestReplica current = restartsPrimary ? secondBackup : primary;
        setLinkBlocked(current, firstBackup, true);
        setLinkBlocked(restarted, firstBackup, true);
        replicaSet.saveInputs(5);
        restarted.losePower();
        if (losesDisk) {
            restarted.getDisk().wipe();
        }
        replicaSet.finishBackgroundWork();
        setLinkBlocked(restarted, firstBackup, false);

        restarted.start();
        replicaSet.saveInputs(1);

        assertThat(replicaSet.waitForPrimary().getStateMachine().getInputCount())
                .isEqualTo(6);
        setLinkBlocked(current, firstBackup, false);
        replicaSet.assertConvergence();
    }

    @Test
    void shouldNotVoteAsAProxyForAJournalThatIsBehindTheOtherPeers() {
        setLinkBlocked(primary, firstBackup, true);
        setLinkBlocked(secondBackup, firstBackup, true);
        replicaSet.saveInputs(5);
        secondBackup.crash();
        secondBackup.getDisk().wipe();
        secondBackup.start();
        // The primary has answered by now, and the restarted replica has none of its entries.
        replicaSet.waitUntil(() ->
                secondBackup.getReplica() != null && secondBackup.getReplica().getEpoch() > 0);

        primary.getProcess().pause();
        setLinkBlocked(secondBackup, firstBackup, false);
        replicaSet.finishBackgroundWork();

        assertThat(firstBackup.getReplica().getEpoch())
                .isEqualTo(primary.getReplica().getEpoch());
        primary.getProcess().resume();
        setLinkBlocked(primary, firstBackup, false);
        replicaSet.assertConvergence();
    }

    @Test
    void shouldElectAnotherPrimaryWhileTheStartRecordOfTheFirstStalls() {
        firstBackup.crash();
        secondBackup.crash();
        // The longest journal wins the next election.
        primary.getReplica().sealEntry();
        replicaSet.finishBackgroundWork();
        primary.crash();
        primary.getRecordDisk().stallWrites(Duration.ofHours(1).toNanos());

        replicaSet.getReplicas().forEach(TestReplica::start);
        replicaSet.saveInputs(1);

        assertThat(replicaSet.waitForPrimary()).isNotSameAs(primary);
    }

    @Test
    @ExpectedFailure(bug = 4, message = "a primary of two running replicas")
    void shouldResumeWithAnIntactDiskWhileAnotherReplicaIsDown() {
        firstBackup.crash();
        replicaSet.saveInputs(5);
        secondBackup.crash();
        replicaSet.finishBackgroundWork();

        secondBackup.start();
        replicaSet.getSimulation().runFor(Duration.ofSeconds(30));

        assertThat(replicaSet.getReplicas())
                .as("a primary of two running replicas")
                .anyMatch(TestReplica::isPrimary);
    }

    private void setLinkBlocked(TestReplica first, TestReplica second, boolean blocked) {
        String firstHost = first.getProcess().getHost().getName();
        String secondHost = second.getProcess().getHost().getName();
        replicaSet.getSimulation().getNetwork().getLink(firstHost, secondHost).setBlocked(blocked);
        replicaSet.getSimulation().getNetwork().getLink(secondHost, firstHost).setBlocked(blocked);
    }
}
