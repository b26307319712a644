package com.wakefield.wex.checker;

import static com.wakefield.wex.checker.ResultAssertions.assertClean;
import static com.wakefield.wex.checker.ResultAssertions.assertViolates;
import static com.wakefield.wex.checker.ScriptedRun.BUYER;
import static com.wakefield.wex.checker.ScriptedRun.SELLER;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.ScriptedRun.Input;
import com.wakefield.wex.checker.ScriptedRun.Request;
import com.wakefield.wex.checker.digest.Digest;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JournalPromisesTest {
    private final ScriptedRun run = new ScriptedRun();
    private List<Input> lagging;
    private List<Input> saved;

    @BeforeEach
    void acknowledgeATrade() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        lagging = run.copyJournal();
        run.processRequest(run.sendOrder(SELLER, 1, 50));
        saved = run.copyJournal();
    }

    @Test
    void shouldAllowOneLaggingBackup() {
        assertClean(checkJournals(List.of(lagging, saved, saved)));
    }

    @Test
    void shouldCatchAnAcknowledgementFromOneCopy() {
        assertViolates(checkJournals(List.of(lagging, saved, lagging)), Promise.DURABILITY);
    }

    @Test
    void shouldCatchAnInventedCancelOfAnEarlierLoginsOrder() {
        run.startHistory();
        Request invented = new Request(BUYER, new UnsafeBuffer(new byte[RequestEncoder.ENCODED_LENGTH]));
        invented.getEncoder()
                .requestId(99)
                .action(Action.CANCEL)
                .symbol(ScriptedRun.ACME)
                .firstOrderId(1);

        run.processRequest(invented);

        assertViolates(run.checkWithJournals(), Promise.REQUEST_INTEGRITY);
        assertThat(run.checkWithoutJournals().toString())
                .containsPattern("Not checked: answers to cancels .*: 1")
                .contains("Safety: clean, but durability is unchecked");
    }

    @Test
    void shouldCatchATradeThatIsInNoJournal() {
        assertViolates(checkJournals(List.of(lagging, lagging, lagging)), Promise.DURABILITY);
        assertViolates(checkJournals(List.of(List.of(), List.of(), List.of())), Promise.DURABILITY);
    }

    @Test
    void shouldCatchOnlyARecoveryThatVoidsAReceivedReport() {
        Input recovery = new Input(
                Recoveries.moveCounter(2, 1), run.getNowNs(), new UnsafeBuffer(ControlInputs.encodeRecovery(1)));
        lagging.add(recovery);
        saved.add(recovery);

        assertViolates(checkJournals(List.of(lagging, lagging, lagging)), Promise.RECOVERY_LOSS);
        assertViolates(checkOnSeparateHosts(List.of(lagging, lagging, lagging)), Promise.RECOVERY_LOSS);
        assertClean(checkJournals(List.of(saved, saved, saved)));
        assertClean(checkOnSeparateHosts(List.of(saved, saved, saved)));
    }

    @Test
    void shouldCatchANewPrimaryThatLacksASavedEntry() {
        lagging.add(Input.createEpochStart(2));

        assertViolates(checkJournals(List.of(saved, saved, lagging)), Promise.DURABILITY);
    }

    @Test
    void shouldAllowAnUnsavedTailOnADeposedPrimary() {
        Request unsaved = run.sendOrder(SELLER, 2, 50);
        run.journalRequest(unsaved);
        run.refuseRequest(unsaved, ReportType.BUSY);
        saved.add(Input.createEpochStart(2));

        assertClean(checkJournals(List.of(run.copyJournal(), saved, saved)));
    }

    @Test
    void shouldAllowACopyToBeMissingWipedOrBackfilling() {
        List<ReplicaJournal> replicas = new ArrayList<>(ScriptedRun.createReplicas(List.of(saved, lagging)));
        replicas.add(new ReplicaJournal(
                "rejoined", 0, ScriptedRun.encodeEntries(saved).subList(3, saved.size())::forEach));

        CheckResult backfilling = Checker.check(run.finishHistories(), replicas, Runnable::run);

        assertClean(checkJournals(List.of(saved, lagging)));
        assertClean(checkJournals(List.of(saved, lagging, List.of())));
        assertClean(backfilling);
        assertThat(backfilling.omissions())
                .containsExactly("the journal of rejoined, which lacks the entry at position 0");
    }

    @Test
    void shouldCatchReplicasWithDifferentEntriesBeforeACommonEpoch() {
        List<Input> diverged = run.copyJournal();
        diverged.addAll(List.of(Input.createEpochStart(2), Input.createEpochStart(4)));
        saved.addAll(List.of(Input.createEpochStart(3), Input.createEpochStart(4)));

        assertViolates(checkJournals(List.of(saved, saved, diverged)), Promise.REPLICA_AGREEMENT);
    }

    @Test
    void shouldCompareDigestsThatHostsComputedIndependently() {
        CheckResult result = checkOnSeparateHosts(List.of(saved, saved, lagging));

        assertClean(result);
        assertThat(result.omissions()).isEmpty();
        assertViolates(checkOnSeparateHosts(List.of(saved, lagging, lagging)), Promise.DURABILITY);
    }

    private CheckResult checkJournals(List<List<Input>> journals) {
        return Checker.check(run.finishHistories(), ScriptedRun.createReplicas(journals), Runnable::run);
    }

    private CheckResult checkOnSeparateHosts(List<List<Input>> journals) {
        Digest digest = Checker.computeDigest(Digest.EMPTY, run.finishHistories(), List.of(), 0, Runnable::run);
        for (ReplicaJournal replica : ScriptedRun.createReplicas(journals)) {
            Digest replicaDigest = Checker.computeDigest(Digest.EMPTY, List.of(), List.of(replica), 0, Runnable::run);
            // A digest that is given twice must not count as two copies.
            digest = digest.merge(replicaDigest).merge(replicaDigest);
        }
        return Checker.check(digest, List.of(), List.of(), 0, Runnable::run);
    }
}
