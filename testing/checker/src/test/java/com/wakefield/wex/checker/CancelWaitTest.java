package com.wakefield.wex.checker;

import static com.wakefield.wex.checker.ResultAssertions.assertClean;
import static com.wakefield.wex.checker.ResultAssertions.assertViolates;
import static com.wakefield.wex.checker.ScriptedRun.BUYER;
import static com.wakefield.wex.checker.ScriptedRun.SELLER;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.ScriptedRun.Request;
import com.wakefield.wex.checker.digest.Promise;
import org.junit.jupiter.api.Test;

class CancelWaitTest {
    private final ScriptedRun run = new ScriptedRun();

    @Test
    void shouldCatchACancelThatWaitsWhileItsPartitionAnswersOthers() {
        delayCancel(5, 0);

        assertViolates(run.checkWithJournals(), Promise.CANCEL_WAIT);
    }

    @Test
    void shouldPassACancelThatWaitsWithinTheLimit() {
        delayCancel(3, 0);

        CheckResult result = run.checkWithJournals();
        assertClean(result);
        assertThat(result.omissions()).isEmpty();
    }

    @Test
    void shouldCountAWaitDuringWhichThePartitionWasSilent() {
        delayCancel(4, 60);

        CheckResult result = run.checkWithJournals();
        assertClean(result);
        assertThat(result.omissions()).singleElement().asString().matches("waits of cancels over 5 s.*: 1");
    }

    private void delayCancel(int answeringSeconds, int silentSeconds) {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        Request cancel = run.sendCancel(BUYER, 1);
        for (int second = 0; second < answeringSeconds; second++) {
            run.advanceMs(1_000);
            run.processRequest(run.sendCancel(SELLER, 1));
        }
        run.advanceMs(1_000 * (1 + silentSeconds));
        run.processRequest(cancel);
    }
}
