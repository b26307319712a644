package com.wakefield.wex.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.TestStateMachine;
import com.wakefield.wex.replication.backup.FencedJournal;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.replication.segment.JournalEpochs;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedHost;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.disk.Disk;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyTest {
    private static final List<String> ACTIVE_HOSTS = List.of("a", "b", "c");

    private final TestReplicaSet set = new TestReplicaSet(1, true, TestReplicaSet.SNAPSHOT_INTERVAL_BYTES);
    private final Simulation simulation = set.getSimulation();
    private final SimulatedHost host = simulation.getHost("standby");
    private final SimulatedDisk disk = host.getDisk("data");
    private SimulatedProcess process;
    private StandbyReplica<TestStateMachine> standby;

    @BeforeEach
    void delayLinks() {
        for (String activeHost : ACTIVE_HOSTS) {
            simulation.getNetwork().getLink(activeHost, "standby").setFixedDelayNs(MILLISECONDS.toNanos(20));
            simulation.getNetwork().getLink("standby", activeHost).setFixedDelayNs(MILLISECONDS.toNanos(20));
        }
    }

    @AfterEach
    void closeSet() {
        set.close();
    }

    @Test
    void shouldLagLittleMoreThanTheDistanceAndFollowThroughAFailover() {
        startStandby();
        waitUntilEqual();
        // The lag is sampled, and still shows the catch-up.
        simulation.runFor(Duration.ofMillis(50));

        for (int count = 0; count < 300; count++) {
            set.saveInputs(1);
            simulation.runFor(Duration.ofMillis(1));
            assertThat(standby.getLagNs()).isLessThan(MILLISECONDS.toNanos(100));
        }
        set.waitForPrimary().crash();
        set.saveInputs(100);

        waitUntilEqual();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(standby.getLagNs()).isLessThan(MILLISECONDS.toNanos(100));
    }

    @Test
    void shouldShowItsLagWhileCutOffAndCatchUpThroughAStalledDisk() {
        startStandby();
        waitUntilEqual();
        ACTIVE_HOSTS.forEach(activeHost -> simulation.getNetwork().partition(activeHost, "standby"));

        set.saveInputs(3000);
        simulation.runFor(Duration.ofSeconds(60));
        assertThat(standby.getLagNs()).isGreaterThan(SECONDS.toNanos(59));
        assertThat(standby.isCurrent()).isFalse();
        simulation.getNetwork().heal();
        disk.stallWrites(SECONDS.toNanos(10));

        waitUntilEqual();
    }

    @Test
    void shouldContinueFromItsSnapshotAfterAPowerLossAtAnyTime() {
        for (int round = 0; round < 20; round++) {
            startStandby();
            set.saveInputs(50);
            simulation.runFor(Duration.ofMillis(150 + 17L * round));
            host.losePower();
        }
        startStandby();

        waitUntilEqual();
        assertThat(standby.getStateMachine().getRestoredInputCount()).isPositive();
        assertThat(host.getDisk("data-root").listEntries()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 100})
    void shouldSetAsideEntriesThatARecoveryOfTheActiveSiteHasVoided(int laterInputCount) {
        set.saveInputs(10);
        set.finishBackgroundWork();
        List<SimulatedDisk.Image> images = set.createImages();
        set.saveInputs(10);
        startStandby();
        waitUntilEqual();
        process.pause();

        for (TestReplica replica : set.getReplicas()) {
            replica.crash();
            replica.restoreMachine(images.get(set.getReplicas().indexOf(replica)));
        }
        DataDirectory.startOperatorHistory(
                set.getReplicas().get(0).getDisk(), TestReplicaSet.LOG_SIZES, 1, 0, new UnsafeBuffer(new byte[0]));
        set.getReplicas().forEach(TestReplica::start);
        set.saveInputs(laterInputCount);
        process.resume();

        set.waitUntil(() -> !host.getDisk("data-root").listEntries().isEmpty());
        waitUntilEqual();
        assertThat(standby.getStateMachine().getInputCount()).isEqualTo(10 + laterInputCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void shouldHaltARestoredActiveSetThatLacksEntriesOfARestartedStandby(int laterInputCount) {
        set.saveInputs(10);
        set.finishBackgroundWork();
        List<SimulatedDisk.Image> images = set.createImages();
        set.saveInputs(10);
        startStandby();
        waitUntilEqual();
        set.finishBackgroundWork();
        JournalEnd savedEnd = set.waitForPrimary().getReplica().getJournalEnd();
        host.losePower();
        for (TestReplica replica : set.getReplicas()) {
            replica.crash();
            replica.restoreMachine(images.get(set.getReplicas().indexOf(replica)));
        }
        set.getReplicas().forEach(TestReplica::start);
        set.saveInputs(laterInputCount);
        TestReplica primary = set.waitForPrimary();

        startStandby();
        set.finishBackgroundWork();

        assertThat(host.getDisk("data-root").listEntries()).isEmpty();
        assertThat(primary.getFailure()).hasMessageContaining("ends at position " + savedEnd.position());
    }

    @Test
    void shouldSetAsideAFormerPrimarysUnsavedEntryWithoutAHalt() {
        set.saveInputs(10);
        set.finishBackgroundWork();
        TestReplica primary = set.waitForPrimary();
        disk.restoreImage(set.failOverWithUnsavedInputs(1));
        primary.start();
        set.saveInputs(10);

        startStandby();

        waitUntilEqual();
        assertThat(host.getDisk("data-root").listEntries()).isNotEmpty();
        set.assertConvergence();
    }

    @ParameterizedTest
    @ValueSource(strings = {"journal-", "output-"})
    void shouldRepairItsLogsFromTheActiveSite(String namePrefix) {
        startStandby();
        set.saveInputs(600);
        waitUntilEqual();
        simulation.runFor(Duration.ofSeconds(5));
        process.crash();
        List<String> names = disk.listFiles().stream()
                .filter(name -> name.startsWith(namePrefix))
                .toList();
        disk.delete(names.get(0));
        disk.flipBit(names.get(1), 100, 0);

        startStandby();

        simulation.runUntil(() -> standby != null && standby.isCurrent(), Duration.ofSeconds(10));
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(LogVerifier.verifyJournal(disk, TestReplicaSet.LOG_SIZES, Long.MAX_VALUE, entry -> {})
                        .isDamaged())
                .isFalse();
        assertThat(LogVerifier.verifyOutputLog(disk, TestReplicaSet.LOG_SIZES, JournalEpochs.UNKNOWN)
                        .isDamaged())
                .isFalse();
        assertThat(host.getDisk("data-root").listEntries()).isEmpty();
    }

    @Test
    void shouldCompleteItsJournalFromAFencedReplicaInBatches() {
        startStandby();
        set.saveInputs(20);
        waitUntilEqual();
        process.crash();
        set.saveInputs(600);
        TestReplica primary = set.waitForPrimary();
        set.finishBackgroundWork();
        set.getReplicas().forEach(TestReplica::crash);
        FencedJournal old = openFenced(primary.getDisk());
        byte[] firstBatch = old.readEntries(openFenced(disk).readCut().endPosition(), Long.MAX_VALUE);

        while (old.readCut().toJournalEnd().isAfter(openFenced(disk).readCut().toJournalEnd())) {
            FencedJournal journal = openFenced(disk);
            journal.appendEntries(old.readEntries(journal.readCut().endPosition(), Long.MAX_VALUE));
            journal.appendEntries(firstBatch);
            host.losePower();
        }

        assertThat(openFenced(disk).readCut()).isEqualTo(old.readCut());
    }

    private FencedJournal openFenced(Disk dataDisk) {
        return new FencedJournal(
                dataDisk, TestReplicaSet.LOG_SIZES, createOptions().getDataIdentity());
    }

    private ReplicaOptions createOptions() {
        List<Endpoint> endpoints = Collections.nCopies(3, new Endpoint("standby", 9000));
        return new ReplicaOptions(
                set.getDay(),
                TestReplicaSet.SET_NAME,
                endpoints,
                0,
                List.of(1, 1, 1),
                "secret",
                true,
                TestReplicaSet.SNAPSHOT_INTERVAL_BYTES,
                TestReplicaSet.LOG_SIZES,
                0);
    }

    private void startStandby() {
        standby = null;
        process = host.startProcess();
        process.setFailureHandler(failure -> {
            assertThat(failure).isInstanceOf(DataDeletedException.class);
            simulation.schedule(0, this::startStandby);
        });
        process.execute(() -> {
            DataDirectory directory =
                    new DataDirectory(disk, host.getDisk("data-root"), "standby", TestReplicaSet.LOG_SIZES);
            StandbyReplica.moveVoidData(directory);
            standby = new StandbyReplica<>(
                    process.getLoop(),
                    disk,
                    host.getDisk("records"),
                    createOptions(),
                    set.createFollowerOptions(),
                    TestStateMachine::new);
            process.getLoop().addAgent(standby);
            process.addExitHook(standby::close);
        });
    }

    private void waitUntilEqual() {
        TestStateMachine active = set.waitForPrimary().getStateMachine();
        set.waitUntil(() -> standby != null
                && standby.isCurrent()
                && standby.getStateMachine().getStateHash() == active.getStateHash());
    }
}
