package com.wakefield.wex.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.time.Duration;
import java.util.List;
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
    void shouldElectTheCurrentReplicaAtOnceIfOnlyOneThatStillReplaysHasTheLastEntry() {
        replicaSet.saveInputsAtRate(1, 2_000);
        replicaSet.finishBackgroundWork();
        firstBackup.crash();
        firstBackup.start();
        replicaSet.waitUntil(() -> firstBackup.getReplica() != null);
        firstBackup.getDisk().setReadLatencyNs(Duration.ofSeconds(1).toNanos());
        replicaSet.waitUntil(() -> firstBackup.getReplica().getRole() == ReplicaRole.BACKUP);
        setLinkBlocked(primary, secondBackup, true);
        replicaSet.saveInputs(1);

        primary.crash();
        replicaSet.getSimulation().runFor(Duration.ofSeconds(2));

        assertThat(firstBackup.isServing()).isFalse();
        assertThat(secondBackup.isPrimary()).isTrue();
        replicaSet.saveInputs(1);
        assertThat(secondBackup.getStateMachine().getInputCount()).isEqualTo(2_002);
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

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void shouldResumeAfterCleanStopsWhileAnotherReplicaIsDown(boolean stopsPrimaryFirst, boolean losesEpochFile) {
        firstBackup.crash();
        for (TestReplica replica :
                stopsPrimaryFirst ? List.of(primary, secondBackup) : List.of(secondBackup, primary)) {
            replicaSet.saveInputs(5);
            stopCleanly(replica);
            if (losesEpochFile) {
                replica.getDisk().delete(ReplicaState.FILE_NAME);
            }
            replicaSet.finishBackgroundWork();
            replica.start();
        }

        replicaSet.saveInputs(1);

        firstBackup.start();
        replicaSet.assertConvergence();
    }

    @Test
    void shouldResumeAfterACleanStopWhileACutLinkKeepsAnotherReplicaFromRecovering() {
        setLinkBlocked(primary, firstBackup, true);
        replicaSet.saveInputs(5);
        firstBackup.crash();
        firstBackup.start();
        replicaSet.finishBackgroundWork();
        assertThat(firstBackup.getReplica().getRole()).isEqualTo(ReplicaRole.RECOVERING);

        stopCleanly(secondBackup);
        // With this entry, only the primary could win a cold election.
        primary.getProcess().execute(primary.getReplica()::sealEntry);
        replicaSet.finishBackgroundWork();
        assertThat(primary.getReplica().getEndPosition())
                .isGreaterThan(secondBackup.getReplica().getEndPosition());
        secondBackup.start();

        replicaSet.saveInputs(1);
        setLinkBlocked(primary, firstBackup, false);
        replicaSet.assertConvergence();
    }

    @Test
    void shouldResumeAfterACleanStopDuringAPauseOfTheRemainingPeer() {
        firstBackup.crash();
        replicaSet.saveInputs(5);
        primary.getProcess().pause();
        replicaSet.getSimulation().schedule(Duration.ofMillis(400).toNanos(), primary.getProcess()::resume);
        replicaSet.getSimulation().runFor(Duration.ofMillis(300));

        stopCleanly(secondBackup);
        secondBackup.start();
        replicaSet.finishBackgroundWork();

        assertThat(secondBackup.isServing()).isTrue();
        firstBackup.start();
        replicaSet.assertConvergence();
    }

    @Test
    void shouldNotResumeAfterACleanStopWithAnOldDisk() {
        firstBackup.crash();
        SimulatedDisk.Image image = secondBackup.getDisk().createImage();
        replicaSet.saveInputs(5);
        stopCleanly(secondBackup);

        secondBackup.getDisk().restoreImage(image);
        secondBackup.start();
        replicaSet.finishBackgroundWork();

        assertThat(secondBackup.getReplica().getRole()).isEqualTo(ReplicaRole.RECOVERING);
        firstBackup.start();
        replicaSet.assertConvergence();
    }

    @Test
    void shouldNotResumeTwiceFromTheImageOfOneCleanStop() {
        setLinkBlocked(primary, firstBackup, true);
        setLinkBlocked(secondBackup, firstBackup, true);
        replicaSet.saveInputs(5);
        replicaSet.finishBackgroundWork();
        stopCleanly(secondBackup);
        SimulatedDisk.Image image = secondBackup.getDisk().createImage();
        secondBackup.start();
        replicaSet.waitUntil(secondBackup::isServing);
        setLinkBlocked(primary, secondBackup, true);
        setLinkBlocked(secondBackup, firstBackup, false);
        replicaSet.finishBackgroundWork();
        replicaSet.saveInputs(5);

        firstBackup.crash();
        secondBackup.crash();
        secondBackup.getDisk().restoreImage(image);
        replicaSet.getSimulation().getNetwork().heal();
        secondBackup.start();
        replicaSet.finishBackgroundWork();

        assertThat(replicaSet.getReplicas()).noneMatch(TestReplica::isPrimary);
        firstBackup.start();
        replicaSet.assertConvergence();
    }

    @Test
    void shouldWaitForTheThirdReplicaAfterACrashWhileItIsDown() {
        firstBackup.crash();
        replicaSet.saveInputs(5);
        secondBackup.crash();
        replicaSet.finishBackgroundWork();

        secondBackup.start();
        replicaSet.getSimulation().runFor(Duration.ofSeconds(30));

        assertThat(replicaSet.getReplicas()).noneMatch(TestReplica::isPrimary);

        firstBackup.start();
        replicaSet.getSimulation().runFor(Duration.ofSeconds(1));

        assertThat(replicaSet.getReplicas()).anyMatch(TestReplica::isPrimary);
        replicaSet.assertConvergence();
    }

    private void stopCleanly(TestReplica stopping) {
        Replica<?> replica = stopping.getReplica();
        stopping.getProcess().execute(replica::prepareStop);
        replicaSet.getSimulation().runFor(Duration.ofMillis(1));
        replicaSet.waitUntil(() -> !replica.isStopPending());
        stopping.losePower();
    }

    private void setLinkBlocked(TestReplica first, TestReplica second, boolean blocked) {
        String firstHost = first.getProcess().getHost().getName();
        String secondHost = second.getProcess().getHost().getName();
        replicaSet.getSimulation().getNetwork().getLink(firstHost, secondHost).setBlocked(blocked);
        replicaSet.getSimulation().getNetwork().getLink(secondHost, firstHost).setBlocked(blocked);
    }
}
