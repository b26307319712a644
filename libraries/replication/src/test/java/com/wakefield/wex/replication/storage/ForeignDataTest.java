package com.wakefield.wex.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.TestStateMachine;
import com.wakefield.wex.replication.consensus.ReplicaState;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.OutputEpochs;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.recovery.JournalSummary;
import com.wakefield.wex.replication.segment.SegmentHeader;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ForeignDataTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.NO_SNAPSHOTS);

    private final List<TestReplica> replicas = replicaSet.getReplicas();
    private final List<TestReplica> intactReplicas = replicas.subList(0, 2);
    private final TestReplica lastReplica = replicas.get(2);

    @ParameterizedTest
    @CsvSource({"8, 1, 20270108", "8, 0, 20270107", "7, 2, 20270111", "7, 1, 20270111"})
    void shouldRefuseAnotherClusterALaterDayOrAnEditedDateByName(long clusterId, int dayCounter, int tradingDay) {
        ClusterDay foreignDay = new ClusterDay(clusterId, dayCounter, tradingDay);
        installOnLastReplica(createForeignImage(foreignDay));

        replicas.forEach(TestReplica::start);

        assertThat(replicaSet.waitForFailure(lastReplica)).hasMessageContaining("belongs to test of " + foreignDay);
        assertSetResumesOnceTheLastDiskIsEmptied();
    }

    @ParameterizedTest
    @ValueSource(strings = {"journal-.*log", "journal-.*zst", "output-.*log"})
    void shouldRefuseASingleForeignSegment(String fileRegex) {
        SimulatedDisk foreignDisk = replicaSet.getSimulation().getHost("other").getDisk("data");
        foreignDisk.restoreImage(createForeignImage(new ClusterDay(8, 1, 2027_01_08)));
        String name = foreignDisk.listFiles().stream()
                .filter(file -> file.matches(fileRegex))
                .findFirst()
                .orElseThrow();
        foreignDisk.tryLink(name, lastReplica.getDisk());
        assertThat(lastReplica.findDamagedSubjects()).contains(name);

        replicas.forEach(TestReplica::start);

        assertThat(replicaSet.waitForFailure(lastReplica)).hasMessageContainingAll(name, "cluster 0000000000000008");
        assertSetResumesOnceTheLastDiskIsEmptied();
    }

    @Test
    void shouldRefuseAForeignSnapshot() {
        DataIdentity foreign = new DataIdentity(TestReplicaSet.FIRST_DAY, "other-set");
        lastReplica.crash();
        new SnapshotStore<>(lastReplica.getDisk(), foreign, TestStateMachine::new)
                .save(new Snapshot<>(new JournalIndex(), 0, OutputEpochs.INITIAL, new TestStateMachine()));

        lastReplica.start();

        assertThat(replicaSet.waitForFailure(lastReplica)).hasMessageContainingAll("snapshot-", "belongs to other-set");
    }

    @Test
    void shouldRepairADamagedIdentityFileAndHeaderWithoutLosingEntries() {
        replicaSet.saveInputs(5);
        replicas.forEach(TestReplica::crash);
        for (TestReplica replica : replicas) {
            replica.getDisk().flipBit(IdentityFile.NAME, 30, 0);
            replica.getDisk().flipBit(replica.listFiles("journal-.*log").get(0), 30, 0);
        }

        replicas.forEach(TestReplica::start);

        replicaSet.assertConvergence();
        assertThat(lastReplica.findDamagedSubjects()).isEmpty();
    }

    @Test
    void shouldNotBeginTheDayAgainOnThreeEmptyDisks() {
        replicaSet.saveInputs(1);
        replicas.forEach(replica -> replica.getRecordDisk().loseUnsyncedWrites(1));
        replicas.forEach(TestReplica::losePower);
        List<SimulatedDisk.Image> images = replicaSet.createImages();
        replicas.forEach(replica -> replica.getDisk().wipe());

        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicas)
                .noneMatch(TestReplica::isServing)
                .anySatisfy(replica -> assertThat(replica.getFailure()).hasMessageContaining("recover-partition"));
        replicas.forEach(TestReplica::crash);
        replicas.forEach(replica -> replica.getDisk().restoreImage(images.get(replicas.indexOf(replica))));
        replicas.forEach(TestReplica::start);
        replicaSet.assertConvergence();
    }

    @Test
    void shouldServeNothingUntilTheStartOfTheDayIsRecorded() {
        replicas.forEach(replica ->
                replica.getRecordDisk().setSyncLatencyNs(Duration.ofSeconds(3).toNanos()));
        replicaSet.setDay(TestReplicaSet.FIRST_DAY.createNextDay(2027_01_11));

        replicas.forEach(TestReplica::enterCurrentDay);
        replicaSet.getSimulation().runFor(Duration.ofSeconds(2));

        assertThat(replicas)
                .allMatch(replica -> replica.getReplica().getSavedPosition() > 0)
                .noneMatch(TestReplica::isServing);
        replicaSet.assertConvergence();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void shouldElectNoPrimaryWhoseJournalEndsBeforeARecordedSavedPosition(
            boolean restoresOldDisk, boolean restoresMachine) {
        SimulatedDisk.Image image = replicas.get(0).getDisk().createImage();
        replicaSet.saveInputs(2);
        lastReplica.crash();
        replicaSet.saveInputs(5);
        replicaSet.finishBackgroundWork();
        replicas.forEach(TestReplica::crash);
        replicas.get(0).getDisk().wipe();
        if (restoresMachine) {
            replicas.get(0).restoreMachine(image);
        } else if (restoresOldDisk) {
            replicas.get(0).getDisk().restoreImage(image);
        }
        replicas.get(1)
                .getDisk()
                .flipBit(replicas.get(1).listFiles("journal-.*log").get(0), SegmentHeader.LENGTH + 700, 0);

        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicas).noneMatch(TestReplica::isServing);
    }

    @Test
    void shouldNotFollowACopyThatHasTheSameEpochWithOtherEntries() {
        List<SimulatedDisk.Image> copiedImages = replicaSet.createImages();
        replicaSet.restartAll();
        replicaSet.saveInputs(3);
        installOnLastReplica(replicaSet.runOnCopy(copiedImages, () -> {
            replicaSet.restartAll();
            replicaSet.saveInputs(9);
            replicaSet.finishBackgroundWork();
        }));

        assertIntactReplicasStop("starts epoch 2 with another entry");
    }

    @Test
    void shouldNotTruncateBelowTheRecordedSavedPositionForACopy() {
        List<SimulatedDisk.Image> copiedImages = replicaSet.createImages();
        replicaSet.saveInputs(3);
        replicaSet.finishBackgroundWork();
        installOnLastReplica(replicaSet.runOnCopy(copiedImages, () -> {
            replicaSet.restartAll();
            replicaSet.saveInputs(9);
        }));

        assertIntactReplicasStop("lacks the saved entries from position");
    }

    @Test
    void shouldNotTruncateAnEpochWithInputsAlthoughNothingIsRecorded() {
        List<SimulatedDisk.Image> copiedImages = replicaSet.createImages();
        replicaSet.restartAll();
        replicaSet.saveInputs(3);
        installOnLastReplica(replicaSet.runOnCopy(copiedImages, () -> {
            for (TestReplica replica : replicas) {
                try (ValueFile epochFile = new ValueFile(replica.getDisk(), ReplicaState.FILE_NAME)) {
                    epochFile.write(5, 1, 1, 1);
                }
            }
            replicaSet.restartAll();
        }));
        replicas.forEach(replica -> replica.getDisk().delete(SavedEndRecord.FILE_NAME));

        assertIntactReplicasStop("lacks the saved entries of epoch 2");
    }

    @Test
    void shouldNotElectACopyWhoseEpochFileIsOfAnEarlierRelease() {
        installOnLastReplica(replicaSet.runOnCopy(replicaSet.createImages(), () -> {
            replicaSet.restartAll();
            replicaSet.saveInputs(9);
            replicaSet.finishBackgroundWork();
        }));
        try (ValueFile epochFile = new ValueFile(lastReplica.getDisk(), ReplicaState.FILE_NAME)) {
            epochFile.write(2, 1, 1, 1);
        }

        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicas).as("replicas that serve the copy's journal").noneMatch(TestReplica::isServing);
    }

    @Test
    void shouldNotElectABlockLevelCloneThatHasKeptTheDirectoryId() {
        replicaSet.finishBackgroundWork();
        installOnLastReplica(replicaSet.runOnCopy(replicaSet.createImages(), () -> {
            replicaSet.restartAll();
            replicaSet.saveInputs(9);
            replicaSet.finishBackgroundWork();
        }));
        lastReplica.keepDirectoryId();
        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();
        replicas.forEach(TestReplica::crash);

        replicas.forEach(TestReplica::start);

        assertSetResumesOnceTheLastDiskIsEmptied();
    }

    @Test
    void shouldNotElectACloneOfAWholeMachine() {
        List<SimulatedDisk.Image> recordImages = new ArrayList<>();
        installOnLastReplica(replicaSet.runOnCopy(replicaSet.createImages(), () -> {
            replicaSet.restartAll();
            replicaSet.saveInputs(9);
            replicaSet.finishBackgroundWork();
            recordImages.add(lastReplica.getRecordDisk().createImage());
        }));
        lastReplica.getRecordDisk().restoreImage(recordImages.get(0));
        lastReplica.keepDirectoryId();

        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicas).as("replicas that serve the copy's journal").noneMatch(TestReplica::isServing);
    }

    @Test
    void shouldNotElectACopyWithTheEpochNumberOfOnePeerWhileTheOtherLags() {
        List<SimulatedDisk.Image> copiedImages = replicaSet.createImages();
        replicaSet.restartAll();
        replicaSet.saveInputs(3);
        installOnLastReplica(replicaSet.runOnCopy(copiedImages, () -> {
            replicaSet.restartAll();
            replicaSet.saveInputs(9);
            replicaSet.finishBackgroundWork();
        }));
        SimulatedDisk.Image currentImage = replicas.get(1).getDisk().createImage();
        replicas.get(1).restoreMachine(copiedImages.get(1));

        replicas.forEach(TestReplica::start);

        replicaSet.finishBackgroundWork();
        assertThat(replicas).noneMatch(TestReplica::isServing);
        replicas.get(1).crash();
        replicas.get(1).getDisk().restoreImage(currentImage);
        replicas.get(1).start();
        assertSetResumesOnceTheLastDiskIsEmptied();
    }

    @Test
    void shouldNotElectACopyWhileAPeerHasAnUnsavedTail() {
        TestReplica oldPrimary = replicaSet.waitForPrimary();
        List<SimulatedDisk.Image> copiedImages = replicaSet.createImages();
        replicaSet.getBackups().forEach(TestReplica::crash);
        replicaSet.appendInput(oldPrimary.getReplica());
        replicaSet.finishBackgroundWork();
        installOnLastReplica(replicaSet.runOnCopy(copiedImages, () -> {
            replicaSet.restartAll();
            replicaSet.saveInputs(9);
            replicaSet.finishBackgroundWork();
        }));
        assertThat(oldPrimary.readInputIds(LogKind.JOURNAL)).hasSize(1);

        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicas).noneMatch(TestReplica::isServing);
    }

    @Test
    void shouldElectACopiedJournalWhoseLastEpochADamagedPeerOnceHad() {
        SimulatedDisk.Image laggingImage = replicas.get(1).getDisk().createImage();
        replicaSet.saveInputs(3);
        replicaSet.restartAll();
        replicaSet.saveInputs(3);
        replicaSet.finishBackgroundWork();
        replicas.forEach(TestReplica::crash);
        replicas.get(0).getDisk().flipBit("journal-0000000000000000.log", SegmentHeader.LENGTH + 700, 0);
        replicas.get(1).restoreMachine(laggingImage);
        installOnLastReplica(lastReplica.getDisk().createImage());

        replicas.forEach(TestReplica::start);

        replicaSet.assertConvergence();
    }

    @Test
    void shouldNotElectACopyThatContinuesTheJournalOfBothPeers() {
        replicaSet.saveInputs(3);
        replicaSet.finishBackgroundWork();
        installOnLastReplica(replicaSet.runOnCopy(replicaSet.createImages(), () -> {
            replicaSet.restartAll();
            replicaSet.saveInputs(9);
            replicaSet.finishBackgroundWork();
        }));
        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();
        replicas.forEach(TestReplica::crash);

        replicas.forEach(TestReplica::start);

        assertSetResumesOnceTheLastDiskIsEmptied();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldElectTheOnlyJournalWithAHistoryOnlyOnceAPeerHasItToo(boolean isPeerEmptied) {
        List<SimulatedDisk.Image> oldImages = replicaSet.createImages();
        replicaSet.restartAll();
        replicaSet.saveInputs(3);
        replicaSet.finishBackgroundWork();
        replicas.forEach(TestReplica::crash);
        replicas.get(0).getDisk().restoreImage(oldImages.get(0));
        replicas.get(1).restoreMachine(oldImages.get(1));
        if (isPeerEmptied) {
            replicas.get(0).getDisk().wipe();
        }

        replicas.forEach(TestReplica::start);
        replicaSet.finishBackgroundWork();

        assertThat(replicas).noneMatch(TestReplica::isServing);
        assertThat(lastReplica.getReplica().findElectionRefusal().orElseThrow())
                .contains("neither peer has recorded history");
        replicas.forEach(TestReplica::crash);
        replicas.get(0).getDisk().restoreImage(lastReplica.getDisk().createImage());
        replicas.forEach(TestReplica::start);
        replicaSet.assertConvergence();
    }

    @Test
    void shouldElectAJournalWhoseLastHistoryThePeersKnowOnlyFromTheirVotes() {
        replicaSet.saveInputs(3);
        long oldHistoryId = replicaSet.waitForPrimary().getLastEntry().getHistoryId();
        TestReplica winner = restartUntilElectionIsWon();
        long historyId = winner.getLastEntry().getHistoryId();
        replicas.stream().filter(replica -> replica != winner).forEach(TestReplica::losePower);
        replicaSet.finishBackgroundWork();

        replicaSet.restartAll();

        replicaSet.assertConvergence();
        assertThat(winner.getLastEntry().historyIds()).hasSize(3).startsWith(oldHistoryId, historyId);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 10})
    void shouldElectAJournalWhoseLastHistoryPrecedesSeveralInterruptedColdStarts(int interruptedCount) {
        replicaSet.saveInputs(3);
        replicaSet.finishBackgroundWork();
        TestReplica winner = restartUntilElectionIsWon();
        List<TestReplica> voters =
                replicas.stream().filter(replica -> replica != winner).toList();
        voters.get(0).losePower();
        replicaSet.saveInputs(1);
        replicaSet.finishBackgroundWork();
        for (int count = 0; count < interruptedCount; count++) {
            assertThat(restartUntilElectionIsWon()).isSameAs(winner);
            voters.forEach(TestReplica::losePower);
            replicaSet.finishBackgroundWork();
        }
        winner.crash();
        winner.getDisk().wipe();

        replicaSet.restartAll();

        replicaSet.assertConvergence();
    }

    @Test
    void shouldKeepTheUnsavedEntriesThatItRemoves() {
        TestReplica oldPrimary = replicaSet.waitForPrimary();
        replicaSet
                .getBackups()
                .forEach(backup -> replicaSet
                        .getSimulation()
                        .getNetwork()
                        .partition(
                                oldPrimary.getProcess().getHost().getName(),
                                backup.getProcess().getHost().getName()));
        long inputId = replicaSet.appendInput(oldPrimary.getReplica());
        replicaSet.finishBackgroundWork();

        replicaSet.getSimulation().getNetwork().heal();

        replicaSet.assertConvergence();
        try (DiskFile file =
                oldPrimary.getDisk().open(oldPrimary.listFiles("removed-.*").get(0))) {
            ByteBuffer input = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
            file.read(input, LogRecord.HEADER_LENGTH);
            assertThat(input.getLong(0)).isEqualTo(inputId);
        }
    }

    /** Saves inputs, and returns a disk of {@code foreignDay} with a higher epoch. */
    private SimulatedDisk.Image createForeignImage(ClusterDay foreignDay) {
        replicaSet.saveInputs(5);
        return replicaSet.runOnCopy(replicaSet.createImages(), () -> {
            replicas.forEach(replica -> replica.getDisk().wipe());
            replicas.forEach(replica -> replica.getRecordDisk().wipe());
            replicaSet.setDay(foreignDay);
            replicaSet.restartAll();
            replicaSet.restartAll();
            replicaSet.saveInputs(20);
            replicaSet.finishBackgroundWork();
        });
    }

    private TestReplica restartUntilElectionIsWon() {
        replicas.forEach(TestReplica::crash);
        replicas.forEach(TestReplica::start);
        replicaSet.waitUntil(() -> replicas.stream().anyMatch(ForeignDataTest::hasWonElection));
        return replicas.stream()
                .filter(ForeignDataTest::hasWonElection)
                .findFirst()
                .orElseThrow();
    }

    private static boolean hasWonElection(TestReplica replica) {
        return replica.getReplica() != null && replica.getReplica().getRole() == ReplicaRole.PRIMARY;
    }

    private void installOnLastReplica(SimulatedDisk.Image image) {
        lastReplica.getDisk().restoreImage(image);
    }

    /** The truncation guard is behind the election's check, and alone protects data of a release without histories. */
    private void assertIntactReplicasStop(String expectedDifference) {
        long copyHistoryId = JournalSummary.read(lastReplica.getDisk(), TestReplicaSet.LOG_SIZES)
                .intactEntries()
                .getHistoryChain()
                .getLastId();
        intactReplicas.forEach(replica -> replica.recordVote(copyHistoryId));
        replicas.forEach(TestReplica::start);

        replicaSet.waitUntil(() -> intactReplicas.stream().anyMatch(replica -> replica.getFailure() != null));
        replicaSet.finishBackgroundWork();
        assertThat(intactReplicas)
                .anySatisfy(replica -> assertThat(replica.getFailure())
                        .hasMessageContainingAll("replica 2, the primary, disagrees", expectedDifference));
        assertSetResumesOnceTheLastDiskIsEmptied();
    }

    private void assertSetResumesOnceTheLastDiskIsEmptied() {
        replicaSet.finishBackgroundWork();
        assertThat(replicas).noneMatch(TestReplica::isServing);
        replicas.forEach(TestReplica::crash);
        lastReplica.getDisk().wipe();
        replicas.forEach(TestReplica::start);
        replicaSet.assertConvergence();
    }
}
