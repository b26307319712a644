package com.wakefield.wex.checker;

import static com.wakefield.wex.checker.ScriptedRun.BUYER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.Violations;
import com.wakefield.wex.checker.history.FixDelivery;
import com.wakefield.wex.testsupport.ExpectedFailure;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each late order has {@code queuedUs} 0, as from an exchange that does not see the wait. */
class SequencingDelayTest {
    private static final long MAX_TRANSIT_NS = MILLISECONDS.toNanos(2);
    private static final int MAX_BACKLOG_COUNT = 1;

    private final ScriptedRun run = new ScriptedRun();

    @BeforeEach
    void enterPromptOrder() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
    }

    @Test
    void shouldCatchOnlyTheOrderThatIsSequencedTooLate() {
        processAfterMs(run.sendOrder(BUYER, 2, 100), 6);
        processAfterMs(run.sendOrder(BUYER, 3, 100), 8);
        processAfterMs(run.sendCancel(BUYER, 1), 1_000);

        assertThat(run.checkWithoutJournals().violations())
                .containsExactly(new Violations(
                        Promise.QUEUE_LIMIT,
                        1,
                        List.of("request 3 of session 1 was ACCEPTED at least 8000 us after it was sent")));
    }

    @Test
    void shouldNotBlameTheExchangeForAClientThatSendsLate() {
        ScriptedRun.Request order = run.sendOrder(BUYER, 2, 100);
        run.advanceMs(1_000);
        processAfterMs(order, 1);

        assertThat(run.checkWithJournals().violations()).isEmpty();
    }

    @Test
    void shouldAllowAsLongAsTheClientItselfWasPausedOnlyForASecond() {
        ScriptedRun.Request order = run.sendOrder(BUYER, 2, 100);
        run.advanceMs(20);
        processAfterMs(order, 0);
        processAfterMs(run.sendOrder(BUYER, 3, 100), 26);
        processAfterMs(run.sendOrder(BUYER, 4, 100), 28);
        run.advanceMs(1_000);
        processAfterMs(run.sendOrder(BUYER, 5, 100), 8);

        assertThat(run.checkWithoutJournals().violations())
                .flatExtracting(Violations::examples)
                .containsExactly(
                        "request 4 of session 1 was ACCEPTED at least 28000 us after it was sent",
                        "request 5 of session 1 was ACCEPTED at least 8000 us after it was sent");
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 101})
    void shouldNotPassManyLateOrdersBecauseTheGeneratorLags(int lateCount) {
        for (int index = 0; index < lateCount; index++) {
            ScriptedRun.Request order = run.sendOrder(BUYER, 2 + index, 100);
            run.advanceMs(200);
            processAfterMs(order, 100);
        }

        CheckResult result = run.checkWithJournals();
        assertThat(result.violations()).isEmpty();
        assertThat(result.toString())
                .contains("orders, of " + (lateCount + 1) + ", that took up to 100,000 us")
                .endsWith(lateCount > 100 ? "Result: INCONCLUSIVE, 1 of 17 promises undecided" : "Result: clean");
    }

    @Test
    void shouldCountAnOrderThatARetransmissionMayExplain() {
        run.getWriter().recordRetransmissionDelay(MILLISECONDS.toNanos(250), run.getNowNs());
        processAfterMs(run.sendOrder(BUYER, 2, 100), 7);
        processAfterMs(run.sendOrder(BUYER, 3, 100), 8);
        processAfterMs(run.sendOrder(BUYER, 4, 100), 255);
        processAfterMs(run.sendOrder(BUYER, 5, 100), 256);

        CheckResult result = run.checkWithJournals();
        assertThat(result.omissions()).anyMatch(line -> line.matches("orders, of 5, that took up to 255,000 us.*: 2"));
        assertThat(result.violations())
                .flatExtracting(Violations::examples)
                .containsExactly("request 5 of session 1 was ACCEPTED at least 256000 us after it was sent");
    }

    @Test
    @ExpectedFailure(bug = 22, message = "the undecided promises")
    void shouldGiveNoVerdictOnOneOrderThatWasLate() {
        run.getWriter().recordRetransmissionDelay(MILLISECONDS.toNanos(250), run.getNowNs());
        processAfterMs(run.sendOrder(BUYER, 2, 100), 200);

        assertThat(run.checkWithJournals().violations())
                .as("the undecided promises")
                .anyMatch(Violations::undecided);
    }

    @Test
    void shouldAllowAnOrderToWaitOutAStallOnceItIsSequenced() {
        ScriptedRun.Request order = run.sendOrder(BUYER, 2, 100);
        recordFlush();
        List<ScriptedRun.Report> reports = run.journalRequest(order);
        run.advanceMs(1_000);
        reports.forEach(run::deliverReport);

        assertThat(run.checkWithJournals().violations()).isEmpty();
    }

    @Test
    void shouldNotTimeAnOrderThatIsResentOnANewConnection() {
        ScriptedRun.Request order = run.sendOrder(BUYER, 2, 100);
        run.getWriter().recordSendInterrupted(BUYER, run.getNowNs());
        processAfterMs(order, 1_000);

        assertThat(run.checkWithJournals().violations()).isEmpty();
        assertThat(run.checkWithJournals().omissions())
                .contains("send times of orders that were behind a backlog or a disconnection: 1");
    }

    @Test
    void shouldNotTimeOrdersThatMayNotHaveLeftTheClientsHost() {
        List<ScriptedRun.Request> orders = LongStream.rangeClosed(2, 6)
                .mapToObj(orderId -> run.sendOrder(BUYER, orderId, 100))
                .toList();
        recordFlush();
        run.advanceMs(1_000);
        orders.forEach(run::processRequest);

        assertThat(run.checkWithJournals().violations())
                .extracting(Violations::count)
                .containsExactly(1L + MAX_BACKLOG_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {-8, 8})
    void shouldFollowAStepOfThePrimarysClock(int stepHours) {
        for (int delayMs : List.of(1, 20)) {
            ScriptedRun.Request order = run.sendOrder(BUYER, 1 + delayMs, 100);
            recordFlush();
            run.advanceMs(delayMs);
            ScriptedRun.Report answer = run.journalRequest(order).get(0);
            answer.getEncoder().timestampNs(answer.getDecoder().timestampNs() + TimeUnit.HOURS.toNanos(stepHours));
            run.deliverReport(answer);
        }

        assertThat(run.checkWithoutJournals().violations())
                .flatExtracting(Violations::examples)
                .containsExactly("request 3 of session 1 was ACCEPTED at least 19000 us after it was sent");
    }

    @Test
    void shouldTimeAFixOrderToTheMillisecond() {
        run.getWriter().recordFixMessage(BUYER, FixDelivery.LOGON, 1, 2, run.getNowNs());
        processAfterMs(run.sendOrder(BUYER, 2, 100), 7);
        processAfterMs(run.sendOrder(BUYER, 3, 100), 9);

        assertThat(run.checkWithoutJournals().violations())
                .flatExtracting(Violations::examples)
                .containsExactly("request 3 of session 1 was ACCEPTED at least 8000 us after it was sent");
    }

    private void processAfterMs(ScriptedRun.Request request, int delayMs) {
        recordFlush();
        run.advanceMs(delayMs);
        run.processRequest(request);
    }

    private void recordFlush() {
        run.getWriter().recordFlush(MAX_TRANSIT_NS, MAX_BACKLOG_COUNT, run.getNowNs());
    }
}
