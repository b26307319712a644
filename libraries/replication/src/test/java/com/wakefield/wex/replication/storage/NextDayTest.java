package com.wakefield.wex.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.TestStateMachine;
import com.wakefield.wex.replication.consensus.ReplicaState;
import com.wakefield.wex.replication.log.DerivedOutput;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.FirstRecoveryFile;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.search.StoredState;
import com.wakefield.wex.replication.segment.SegmentDirectory;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NextDayTest {
    private static final ClusterDay SECOND_DAY = TestReplicaSet.FIRST_DAY.createNextDay(2027_01_11);

    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.NO_SNAPSHOTS);

    private final List<TestReplica> replicas = replicaSet.getReplicas();
    private final TestReplica absentReplica = replicas.get(0);
    private final List<TestReplica> runningReplicas = replicas.subList(1, 3);

    @Test
    void shouldOpenDaysWithTwoReplicasAndLetTheThirdJoinDaysLater() {
        replicaSet.saveInputs(20);
        absentReplica.crash();

        for (ClusterDay day : List.of(SECOND_DAY, SECOND_DAY.createNextDay(2027_01_12))) {
            replicaSet.setDay(day);
            runningReplicas.forEach(TestReplica::enterCurrentDay);
            replicaSet.saveInputs(5);
        }
        absentReplica.start();

        replicaSet.assertConvergence();
        assertThat(absentReplica.getDataRoot().listEntries()).containsExactly("20270108");
    }

    @Test
    void shouldResumeADayOfTwoReplicasAfterDamageToTheJournalAndTheVoteOfOne() {
        absentReplica.crash();
        replicaSet.setDay(SECOND_DAY);
        runningReplicas.forEach(TestReplica::enterCurrentDay);
        replicaSet.saveInputs(5);
        replicaSet.finishBackgroundWork();
        runningReplicas.forEach(TestReplica::crash);
        TestReplica damagedReplica = runningReplicas.get(0);
        damagedReplica.listFiles("journal-.*").forEach(damagedReplica.getDisk()::delete);
        damagedReplica.getDisk().flipBit(ReplicaState.FILE_NAME, 0, 0);

        replicas.forEach(TestReplica::start);

        replicaSet.assertConvergence();
    }

    @Test
    void shouldMakeTheFirstReplicaThePrimaryOfANewDay() {
        replicaSet.setDay(SECOND_DAY);

        runningReplicas.forEach(TestReplica::enterCurrentDay);
        replicaSet.getSimulation().runFor(Duration.ofMillis(50));
        replicas.get(0).enterCurrentDay();

        assertThat(replicaSet.waitForPrimary()).isSameAs(replicas.get(0));
    }

    @Test
    void shouldNotOpenADayWithAReplicaThatWasRecovering() {
        absentReplica.crash();
        replicas.get(1).crash();
        replicas.get(1).start();
        replicaSet.finishBackgroundWork();
        replicaSet.setDay(SECOND_DAY);

        runningReplicas.forEach(TestReplica::enterCurrentDay);

        assertOnlyAllThreeReplicasOpenTheDay();
    }

    @Test
    void shouldNotStayRecoveredAsAnotherGeneration() {
        absentReplica.crash();
        replicas.get(1).setGeneration(2);
        replicaSet.setDay(SECOND_DAY);

        runningReplicas.forEach(TestReplica::enterCurrentDay);

        assertOnlyAllThreeReplicasOpenTheDay();
    }

    @Test
    void shouldNotStayRecoveredWhenItStartsTheSameDayAgain() {
        replicaSet.saveInputs(5);
        absentReplica.crash();
        replicas.get(1).getProcess().pause();
        replicas.get(1).getDisk().wipe();

        replicas.get(1).enterCurrentDay();

        assertOnlyAllThreeReplicasOpenTheDay();
    }

    @Test
    void shouldSetAsideYesterdaysDiskInAColdStartAndKeepBothCopiesOfThatDay() {
        replicaSet.restartAll();
        replicaSet.saveInputs(20);
        SimulatedDisk.Image backup = absentReplica.getDisk().createImage();
        replicaSet.setDay(SECOND_DAY);
        replicas.forEach(TestReplica::enterCurrentDay);
        replicaSet.saveInputs(5);
        replicas.forEach(TestReplica::crash);
        absentReplica.getDisk().restoreImage(backup);

        replicas.forEach(TestReplica::start);

        replicaSet.assertConvergence();
        assertThat(absentReplica.getDataRoot().openSubdirectory("20270108").listEntries())
                .containsExactly("replica", "replica.2");
    }

    @Test
    void shouldGiveTheDirectoryOfARedatedDayToTheLaterDayOfThatDate() {
        ClusterDay day = TestReplicaSet.FIRST_DAY;
        for (int tradingDay : List.of(2027_01_12, 2027_01_11, 2027_01_12, 2027_01_13)) {
            day = day.createNextDay(tradingDay);
            replicaSet.setDay(day);
            replicas.forEach(TestReplica::enterCurrentDay);
            replicaSet.assertConvergence();
        }

        assertThat(IdentityFile.read(getPastDisk(2027_01_12))
                        .orElseThrow()
                        .day()
                        .dayCounter())
                .isEqualTo(4);
    }

    @Test
    void shouldGiveTheDirectoryOfAVoidHistoryToTheRestoredDayThatEndsAgain() {
        replicaSet.saveInputs(5);
        replicaSet.finishBackgroundWork();
        List<SimulatedDisk.Image> backup = replicaSet.createImages();
        replicaSet.saveInputs(20);
        enterSecondDay();
        for (TestReplica replica : replicas) {
            replica.crash();
            replica.getDisk().restoreImage(backup.get(replicas.indexOf(replica)));
            replica.getRecordDisk().wipe();
        }
        replicaSet.setDay(TestReplicaSet.FIRST_DAY);
        DataDirectory.startOperatorHistory(
                replicas.get(0).getDisk(), TestReplicaSet.LOG_SIZES, 1, 0, new UnsafeBuffer(new byte[0]));
        replicas.forEach(TestReplica::start);
        replicaSet.saveInputs(1);
        replicaSet.finishBackgroundWork();
        long expectedCount = countEntries(absentReplica.getDisk());

        enterSecondDay();

        assertThat(countEntries(getPastDisk(2027_01_08)))
                .isEqualTo(expectedCount)
                .isLessThan(20);
    }

    @Test
    void shouldGiveTheDirectoryOfALostDayToTheSameDateThatBeginsAndEndsAgain() {
        replicaSet.saveInputs(25);
        replicaSet.finishBackgroundWork();
        enterSecondDay();
        for (TestReplica replica : replicas) {
            replica.crash();
            replica.getDisk().wipe();
            replica.getRecordDisk().wipe();
            FirstRecoveryFile.writeNumber(replica.getDisk(), 2);
        }
        replicaSet.setDay(TestReplicaSet.FIRST_DAY);
        replicas.forEach(TestReplica::start);
        replicaSet.saveInputs(1);
        replicaSet.finishBackgroundWork();
        long expectedCount = countEntries(absentReplica.getDisk());

        enterSecondDay();

        assertThat(countEntries(getPastDisk(2027_01_08)))
                .as("the entries of the kept day")
                .isEqualTo(expectedCount);
    }

    @Test
    void shouldGiveTheDirectoryOfALostDayWithAHigherCounterToTheSameDate() {
        replicaSet.setDay(SECOND_DAY.createNextDay(2027_01_12));
        replicas.forEach(TestReplica::enterCurrentDay);
        replicaSet.saveInputs(5);
        enterDay(new ClusterDay(SECOND_DAY.clusterId(), 4, 2027_01_13));
        for (TestReplica replica : replicas) {
            replica.crash();
            replica.getDisk().wipe();
            replica.getRecordDisk().wipe();
            FirstRecoveryFile.writeNumber(replica.getDisk(), 2);
        }
        ClusterDay validDay = TestReplicaSet.FIRST_DAY.createNextDay(2027_01_12);
        replicaSet.setDay(validDay);
        replicas.forEach(TestReplica::start);
        replicaSet.saveInputs(1);

        enterDay(validDay.createNextDay(2027_01_13));

        assertThat(IdentityFile.read(getPastDisk(2027_01_12)).orElseThrow().day())
                .isEqualTo(validDay);
    }

    @Test
    void shouldGiveTheDirectoryOfAVoidHistoryToCopiedFilesThatEndTheDayAgain() {
        replicaSet.saveInputs(5);
        replicaSet.finishBackgroundWork();
        List<SimulatedDisk.Image> backup = replicaSet.createImages();
        List<SimulatedDisk.Image> records = replicas.stream()
                .map(replica -> replica.getRecordDisk().createImage())
                .toList();
        replicaSet.saveInputs(20);
        enterSecondDay();
        for (TestReplica replica : replicas) {
            replica.crash();
            replica.getDisk().restoreImage(backup.get(replicas.indexOf(replica)));
            replica.getRecordDisk().restoreImage(records.get(replicas.indexOf(replica)));
        }
        replicaSet.setDay(TestReplicaSet.FIRST_DAY);
        replicas.forEach(TestReplica::start);
        replicaSet.saveInputs(1);

        enterSecondDay();

        assertThat(countEntries(getPastDisk(2027_01_08))).isLessThan(20);
    }

    @ParameterizedTest
    @CsvSource({"false, 0, false", "false, 1, true", "true, 0, true"})
    void shouldGiveTheDirectoryOfAnEndedItchSessionOnlyToAnotherHistory(
            boolean hasEnded, int recoveryNumber, boolean expectsName) {
        absentReplica.crash();
        SimulatedDisk disk = absentReplica.getDisk();
        disk.wipe();
        DataDirectory directory =
                new DataDirectory(disk, absentReplica.getDataRoot(), "replica", TestReplicaSet.LOG_SIZES);
        DataIdentity identity = new DataIdentity(TestReplicaSet.FIRST_DAY, "publisher");
        directory.prepareForDerivedData(identity);
        disk.open(DataDirectory.ITCH_END_FILE_NAME).close();
        directory.moveEarlierDay(SECOND_DAY);
        directory.prepareForDerivedData(identity);
        FirstRecoveryFile.writeNumber(disk, recoveryNumber);
        disk.open(hasEnded ? DataDirectory.ITCH_END_FILE_NAME : "itch.log").close();

        directory.moveEarlierDay(SECOND_DAY);

        assertThat(FirstRecoveryFile.readNumber(getPastDisk(2027_01_08)).isPresent())
                .isEqualTo(expectsName);
    }

    @Test
    void shouldDeriveTheOutputThatWasUnwrittenAtTheEndOfTheDay() {
        replicaSet.saveInputs(100);
        replicaSet.finishBackgroundWork();
        absentReplica.crash();
        SimulatedDisk disk = absentReplica.getDisk();
        long snapshotPosition = SnapshotStore.readHeaders(disk)
                .mapToLong(SnapshotStore.Header::outputPosition)
                .max()
                .orElse(0);
        long endPosition = absentReplica.getReplica().getOutputLog().getEndPosition();
        SegmentDirectory directory = SegmentDirectory.scanFiles(disk, LogKind.OUTPUT, TestReplicaSet.LOG_SIZES);
        directory.truncate((snapshotPosition + endPosition) / 2);
        assertThat(absentReplica.readInputIds(LogKind.OUTPUT)).hasSizeLessThan(100);

        try (DerivedOutput output = StoredState.loadState(disk, TestReplicaSet.LOG_SIZES, new TestStateMachine());
                SegmentFiles files = output.openFiles()) {
            assertThat(TestReplica.readInputIds(files)).isEqualTo(absentReplica.readInputIds(LogKind.JOURNAL));
        }
    }

    @Test
    void shouldRefuseAClusterFileOfADayThatItsSetHasLeft() {
        replicaSet.setDay(SECOND_DAY);
        replicas.forEach(TestReplica::enterCurrentDay);
        replicaSet.assertConvergence();
        absentReplica.crash();
        absentReplica.getDisk().wipe();
        replicaSet.setDay(TestReplicaSet.FIRST_DAY);

        absentReplica.start();

        assertThat(replicaSet.waitForFailure(absentReplica)).hasMessageContaining("has begun " + SECOND_DAY);
    }

    @Test
    void shouldKeepThePreviousDayThroughAPowerLossAtEachStepOfARolloverByLinks() {
        assertRolloverSurvivesPowerLosses();
    }

    @Test
    void shouldKeepThePreviousDayThroughAPowerLossAtEachStepOfARolloverToAnotherDevice() {
        absentReplica.getDisk().disableLinks();

        assertRolloverSurvivesPowerLosses();
    }

    @Test
    void shouldKeepThePreviousDayOnItsOwnDeviceIfTheDataRootIsFull() {
        replicaSet.saveInputs(20);
        absentReplica.getDataRoot().setCapacityBytes(0);
        replicaSet.setDay(SECOND_DAY);

        replicas.forEach(TestReplica::enterCurrentDay);

        replicaSet.assertConvergence();
        assertThat(countEntries(absentReplica
                        .getDisk()
                        .openSubdirectory("past-days")
                        .openSubdirectory("20270108")
                        .openSubdirectory("replica")))
                .isGreaterThan(10);
    }

    @Test
    void shouldReplaceDataThroughAPowerLossAtEachStep() {
        replicaSet.saveInputs(20);
        replicaSet.finishBackgroundWork();
        SimulatedDisk disk = absentReplica.getDisk();
        SimulatedDisk root = absentReplica.getDataRoot();
        SimulatedDisk.Image replacement = disk.createImage();
        replicaSet.saveInputs(5);
        replicaSet.finishBackgroundWork();
        replicas.forEach(TestReplica::crash);
        SimulatedDisk.Image original = disk.createImage();
        long entryCount = countEntries(disk);
        DataDirectory directory = new DataDirectory(disk, root, "replica", TestReplicaSet.LOG_SIZES);

        for (int callCount = 1; callCount < 100; callCount++) {
            root.listEntries().forEach(root::deleteTree);
            root.openSubdirectory("new").restoreImage(replacement);
            disk.restoreImage(original);
            SimulatedProcess process = absentReplica.getProcess().getHost().startProcess();
            process.crashAtSystemCall(callCount);
            process.execute(() -> directory.replaceData("new", "kept", false));
            replicaSet.getSimulation().runFor(Duration.ofMillis(1));
            absentReplica.losePower();
            if (root.findSubdirectory("new").isPresent()) {
                assertThat(disk.exists(HaltMarker.FILE_NAME) || countEntries(disk) == entryCount)
                        .isTrue();
                directory.replaceData("new", "kept", false);
            }

            assertThat(countEntries(disk))
                    .as("power loss at call %d", callCount)
                    .isEqualTo(entryCount - 5);
            assertThat(countEntries(root.openSubdirectory("kept"))).isEqualTo(entryCount);
        }
    }

    private void assertRolloverSurvivesPowerLosses() {
        replicaSet.saveInputs(20);
        replicaSet.finishBackgroundWork();
        absentReplica.crash();
        long entryCount = countEntries(absentReplica.getDisk());
        SimulatedDisk.Image yesterday = absentReplica.getDisk().createImage();
        replicaSet.setDay(SECOND_DAY);
        runningReplicas.forEach(TestReplica::enterCurrentDay);
        replicaSet.saveInputs(5);

        for (int callCount = 1; callCount < 150; callCount++) {
            absentReplica.getDisk().restoreImage(yesterday);
            absentReplica.getDataRoot().deleteTree("20270108");
            absentReplica.startAndLosePowerAt(callCount, replicaSet.getSimulation());
            absentReplica.start();
            replicaSet.waitUntil(absentReplica::isServing);
            absentReplica.losePower();

            assertThat(countEntries(getPastDisk(2027_01_08)))
                    .as("power loss at call %d", callCount)
                    .isEqualTo(entryCount);
        }
    }

    private void enterSecondDay() {
        enterDay(SECOND_DAY);
    }

    private void enterDay(ClusterDay day) {
        replicaSet.setDay(day);
        replicas.forEach(TestReplica::enterCurrentDay);
        replicaSet.assertConvergence();
    }

    private void assertOnlyAllThreeReplicasOpenTheDay() {
        replicaSet.finishBackgroundWork();
        assertThat(replicas).noneMatch(TestReplica::isServing);
        absentReplica.start();
        replicaSet.assertConvergence();
    }

    private SimulatedDisk getPastDisk(int tradingDay) {
        return absentReplica
                .getDataRoot()
                .openSubdirectory(Integer.toString(tradingDay))
                .openSubdirectory("replica");
    }

    private static long countEntries(SimulatedDisk disk) {
        return LogVerifier.verifyJournal(disk, TestReplicaSet.LOG_SIZES, Long.MAX_VALUE, entry -> {})
                .recordCount();
    }
}
