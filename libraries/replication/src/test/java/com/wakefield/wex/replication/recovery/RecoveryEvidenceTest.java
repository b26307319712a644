package com.wakefield.wex.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.consensus.ReplicaState;
import com.wakefield.wex.replication.storage.LastRecovery;
import com.wakefield.wex.replication.storage.SavedEndRecord;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The primary dies with unsaved entries, its successor saves others, and only the old primary's disk survives. */
class RecoveryEvidenceTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.NO_SNAPSHOTS);

    private final TestReplica oldPrimary = replicaSet.waitForPrimary();
    private final List<TestReplica> backups = replicaSet.getBackups();
    private long savedPosition;
    private SavedEntry observedEntry;

    @BeforeEach
    void replacePrimaryThatHasUnsavedEntries() {
        replicaSet.saveInputs(5);
        replicaSet.getSimulation().runFor(Duration.ofSeconds(1));
        savedPosition = oldPrimary.getReplica().getEndPosition();
        backups.forEach(backup -> replicaSet
                .getSimulation()
                .getNetwork()
                .getLink(
                        oldPrimary.getProcess().getHost().getName(),
                        backup.getProcess().getHost().getName())
                .setBlocked(true));
        replicaSet.appendInput(oldPrimary.getReplica());
        replicaSet.getSimulation().runFor(Duration.ofMillis(30));
        oldPrimary.losePower();
        replicaSet.saveInputs(3);
        observedEntry = replicaSet.waitForPrimary().getLastEntry();
        backups.forEach(TestReplica::crash);
        assertThat(readJournal(oldPrimary).getIntactPosition()).isGreaterThan(savedPosition);
    }

    @Test
    void shouldKeepExactlyTheSavedEntriesWithOrWithoutAConsumer() {
        assertThat(findSavedPosition(List.of(oldPrimary))).isEqualTo(savedPosition);
        assertThat(findSavedPosition(List.of(oldPrimary), observedEntry)).isEqualTo(savedPosition);
    }

    @Test
    void shouldNotKeepEntriesThatOnlyEmptiedReplicasHaveSaved() {
        backups.forEach(backup -> backup.getDisk().wipe());
        backups.forEach(backup -> backup.getRecordDisk().wipe());
        oldPrimary.crash();
        oldPrimary.getDisk().delete(ReplicaState.FILE_NAME);
        replicaSet.getSimulation().getNetwork().heal();
        replicaSet.restartAll();
        replicaSet.saveInputs(10);
        replicaSet.finishBackgroundWork();

        oldPrimary.getProcess().execute(() -> oldPrimary.getReplica().verifyObservedEntry(observedEntry));
        replicaSet.waitForFailure(oldPrimary);

        assertThat(findSavedPosition(List.of(oldPrimary))).isEqualTo(savedPosition);
    }

    @Test
    void shouldOfferWhatARestoredSetHasSavedButNoUnsavedEntry() {
        JournalSummary unsavedTail = readJournal(oldPrimary);
        backups.forEach(backup -> backup.restoreMachine(oldPrimary.getDisk().createImage()));
        replicaSet.getSimulation().getNetwork().heal();
        replicaSet.restartAll();
        replicaSet.saveInputs(10);
        replicaSet.finishBackgroundWork();
        JournalSummary fork = readJournal(oldPrimary);

        RecoveryEvidence evidence = new RecoveryEvidence(List.of(fork), List.of(observedEntry), LastRecovery.NONE);

        assertThat(evidence.findSavedPosition(fork)).isEqualTo(savedPosition);
        assertThat(evidence.findTailEndPosition(fork)).isEqualTo(fork.getIntactPosition());
        assertThat(new RecoveryEvidence(List.of(unsavedTail), List.of(observedEntry), LastRecovery.NONE)
                        .findTailEndPosition(unsavedTail))
                .isEqualTo(savedPosition);
    }

    @Test
    void shouldKeepTheEntriesAfterTheRecordThatAConsumerOrASecondJournalConfirms() {
        assertThat(findSavedPosition(backups.subList(0, 1)))
                .isLessThan(observedEntry.end().position());
        assertThat(findSavedPosition(backups.subList(0, 1), observedEntry))
                .isEqualTo(observedEntry.end().position());
        assertThat(findSavedPosition(backups)).isEqualTo(observedEntry.end().position());
    }

    @Test
    void shouldOfferEverySavedEntryOfTheOnlyJournalAsItsTail() {
        JournalSummary journal = readJournal(backups.get(0));
        RecoveryEvidence evidence = new RecoveryEvidence(List.of(journal), List.of(), LastRecovery.NONE);

        assertThat(evidence.findTailEndPosition(journal))
                .isEqualTo(observedEntry.end().position())
                .isGreaterThan(evidence.findSavedPosition(journal));
    }

    @Test
    void shouldShowALaterEpochOnlyWithEvidenceOfIt() {
        JournalSummary journal = readJournal(oldPrimary);

        assertThat(new RecoveryEvidence(List.of(journal), List.of(), LastRecovery.NONE).showsLaterEpoch(journal))
                .isFalse();
        assertThat(new RecoveryEvidence(List.of(journal), List.of(observedEntry), LastRecovery.NONE)
                        .showsLaterEpoch(journal))
                .isTrue();
    }

    @Test
    void shouldKeepNothingThatALaterRecoveryMayHaveVoided() {
        JournalSummary journal = readJournal(backups.get(0));
        SavedEntry laterEntry = new SavedEntry(Recoveries.moveCounter(3, 1), savedPosition, List.of());

        assertThat(new RecoveryEvidence(
                                List.of(journal),
                                List.of(observedEntry),
                                LastRecovery.findInJournal(
                                        1, readJournal(oldPrimary).intactEntries()))
                        .findSavedPosition(journal))
                .isEqualTo(savedPosition);
        assertThat(findSavedPosition(backups, laterEntry)).isZero();
        assertThat(findSavedPosition(backups, new SavedEntry(laterEntry.end().lastEpoch(), 0, List.of())))
                .isEqualTo(observedEntry.end().position());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 25})
    void shouldKeepOnlyWhatAJournalSharesWithTheForkThatARecoveryKept(int forkEpochCount) {
        JournalSummary voidJournal = readJournal(backups.get(0));
        backups.forEach(backup -> backup.restoreMachine(oldPrimary.getDisk().createImage()));
        replicaSet.getSimulation().getNetwork().heal();
        IntStream.range(0, forkEpochCount).forEach(index -> replicaSet.restartAll());
        replicaSet.saveInputs(10);
        replicaSet.finishBackgroundWork();
        long[] values = LastRecovery.findInJournal(1, readJournal(oldPrimary).intactEntries())
                .encodeEntries()
                .toArray();

        RecoveryEvidence evidence =
                new RecoveryEvidence(List.of(voidJournal), List.of(), LastRecovery.decodeEntries(1, values, 0));

        assertThat(values).hasSizeLessThanOrEqualTo(LastRecovery.MAX_VALUE_COUNT);
        assertThat(evidence.findSavedPosition(voidJournal)).isEqualTo(savedPosition);
        assertThat(evidence.findValidPosition(voidJournal)).isEqualTo(savedPosition);
    }

    @Test
    void shouldNotTakeAMissingRecordForPositionZero() {
        backups.get(0).getDisk().delete(SavedEndRecord.FILE_NAME);

        assertThat(findSavedPosition(backups.subList(0, 1)))
                .isEqualTo(observedEntry.end().position());
    }

    /** Returns the position for the first of {@code replicas}. */
    private static long findSavedPosition(List<TestReplica> replicas, SavedEntry... seenEntries) {
        List<JournalSummary> journals =
                replicas.stream().map(RecoveryEvidenceTest::readJournal).toList();
        return new RecoveryEvidence(journals, List.of(seenEntries), LastRecovery.NONE)
                .findSavedPosition(journals.get(0));
    }

    private static JournalSummary readJournal(TestReplica replica) {
        return JournalSummary.read(replica.getDisk(), TestReplicaSet.LOG_SIZES);
    }
}
