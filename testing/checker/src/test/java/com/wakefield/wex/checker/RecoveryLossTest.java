package com.wakefield.wex.checker;

import static com.wakefield.wex.checker.ResultAssertions.assertViolates;
import static com.wakefield.wex.checker.ScriptedRun.ACME;
import static com.wakefield.wex.checker.ScriptedRun.BUYER;

import com.wakefield.wex.checker.ScriptedRun.Input;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A promotion voids the last order. What it has kept must still be checked, and told apart from that loss. */
class RecoveryLossTest {
    private static final int DEPTH = 10;

    /** The reports between two checkpoints of a digest. */
    private static final int KEPT_ORDER_COUNT = 4_096;

    private final ScriptedRun run = new ScriptedRun();

    @Test
    void shouldReportOnlyTheLossOfAVoidReportAndBook() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        receiveBook(run.getBook().computeDigest(DEPTH));

        assertViolates(checkAfterAVoidOrder(2), Promise.RECOVERY_LOSS);
    }

    @Test
    void shouldCatchAWrongBookBeforeTheLoss() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        receiveBook(1);

        assertViolates(checkAfterAVoidOrder(2), Promise.RECOVERY_LOSS, Promise.FEED_BOOKS);
    }

    @Test
    void shouldCatchAWrongReportBeforeTheLoss() {
        for (int orderId = 1; orderId < KEPT_ORDER_COUNT; orderId++) {
            run.processRequest(run.sendOrder(BUYER, orderId, 100));
        }
        ScriptedRun.Report report =
                run.journalRequest(run.sendOrder(BUYER, KEPT_ORDER_COUNT, 100)).get(0);
        report.getEncoder().leavesQuantity(1);
        run.deliverReport(report);

        assertViolates(checkAfterAVoidOrder(KEPT_ORDER_COUNT + 1), Promise.DURABILITY, Promise.RECOVERY_LOSS);
    }

    private CheckResult checkAfterAVoidOrder(long orderId) {
        List<Input> journal = run.copyJournal();
        run.processRequest(run.sendOrder(BUYER, orderId, 100));
        receiveBook(run.getBook().computeDigest(DEPTH));
        DirectBuffer halt = ControlInputs.encodeHalt(Symbols.ALL, true);
        DirectBuffer recovery = ControlInputs.encodeRecovery(1);
        UnsafeBuffer inputs = new UnsafeBuffer(new byte[halt.capacity() + recovery.capacity()]);
        inputs.putBytes(0, halt, 0, halt.capacity());
        inputs.putBytes(halt.capacity(), recovery, 0, recovery.capacity());
        journal.add(new Input(Recoveries.moveCounter(2, 1), run.getNowNs(), inputs));
        return Checker.check(
                run.finishHistories(), ScriptedRun.createReplicas(List.of(journal, journal, journal)), Runnable::run);
    }

    private void receiveBook(long digest) {
        run.getWriter().recordBook(1, ACME, run.getBook().getSymbolSequence(), DEPTH, digest, run.getNowNs());
    }
}
