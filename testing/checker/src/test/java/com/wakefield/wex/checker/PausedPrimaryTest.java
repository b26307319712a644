package com.wakefield.wex.checker;

import static com.wakefield.wex.checker.ScriptedRun.ACME;
import static com.wakefield.wex.checker.ScriptedRun.BUYER;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.ScriptedRun.Report;
import com.wakefield.wex.checker.ScriptedRun.Request;
import com.wakefield.wex.checker.history.HistoryWriter;
import com.wakefield.wex.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class PausedPrimaryTest {
    private static final int SUBSCRIBER = 1;
    private static final int DEPTH = 10;

    private final ScriptedRun run = new ScriptedRun();

    /** The order's entry is saved only after the pause, so no feed may show it earlier. */
    @Test
    @ExpectedFailure(bug = 1223, message = "the violations of a right feed")
    void shouldPassAFeedThatCatchesUpWhenAPausedPartitionResumesInItsEpoch() {
        HistoryWriter writer = run.getWriter();
        writer.recordSubscription(SUBSCRIBER, ACME, 0);
        List<Report> reports = run.journalRequest(run.sendOrder(BUYER, 1, 100));
        long digest = run.getBook().computeDigest(DEPTH);
        run.advanceMs(10);
        writer.recordLoadEased(run.getNowNs());
        Request cancel = run.sendCancel(BUYER, 1);

        run.advanceMs(3_000);
        reports.forEach(run::deliverReport);
        writer.recordBook(SUBSCRIBER, ACME, 1, DEPTH, digest, run.getNowNs());
        run.processRequest(cancel);

        assertThat(run.checkWithJournals().violations())
                .as("the violations of a right feed")
                .isEmpty();
    }
}
