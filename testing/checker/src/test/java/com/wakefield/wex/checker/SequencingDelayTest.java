package com.wakefield.wex.checker;

import static com.wakefield.wex.checker.ScriptedRun.BUYER;
import static com.wakefield.wex.checker.ScriptedRun.SELLER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.Violations;
import com.wakefield.wex.checker.history.FixDelivery;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each late order has {@code queuedUs} 0, as from an exchange that does not see the wait. Clock drift takes a few us
 * off.
 */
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
                        Promise.DEADLINE,
                        1,
                        List.of("request 3 of session 1 was ACCEPTED at least 7997 us after it was sent")));
    }

    @Test
    void shouldNotBlameTheExchangeForAClientThatSendsLate() {
        ScriptedRun.Request order = run.sendOrder(BUYER, 2, 100);
        run.advanceMs(1_000);
        processAfterMs(order, 1);

        assertThat(run.checkWithJournals().violations()).isEmpty();
    }

    @Test
    void shouldNotExcuseOneLateOrderBecauseTheGeneratorLags() {
        ScriptedRun.Request order = run.sendOrder(BUYER, 2, 100);
        run.advanceMs(200);

        processAfterMs(order, 8);

        assertThat(run.checkWithJournals().toString().lines())
                .endsWith(
                        "Safety: clean",
                        "Timing: FAILED, 1 of 5 promises violated",
                        "Result: FAILED, 1 of " + Promise.values().length + " promises violated");
    }

    @Test
    void shouldJudgeAnOrderByTheDeadlineThatItStatesEvenBehindABacklog() {
        recordMaxOrderDelayMs(30);
        List<ScriptedRun.Request> orders = LongStream.rangeClosed(2, 6)
                .mapToObj(orderId -> run.sendOrder(BUYER, orderId, 100))
                .toList();
        recordFlush();

        run.advanceMs(30);
        orders.subList(0, 4).forEach(run::processRequest);
        run.advanceMs(1);
        run.processRequest(orders.get(4));

        CheckResult result = run.checkWithJournals();
        assertThat(result.violations())
                .flatExtracting(Violations::examples)
                .singleElement()
                .asString()
                .startsWith("request 6 ");
        assertThat(result.omissions()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"30, 0", "31, 1"})
    void shouldTimeAnOrderThatWaitedForALoginFromThatLogin(int delayMs, int violationCount) {
        recordMaxOrderDelayMs(0);
        ScriptedRun.Request order = run.sendOrder(BUYER, 2, 100);
        recordFlush();
        run.advanceMs(500);
        recordMaxOrderDelayMs(30);

        processAfterMs(order, delayMs);

        assertThat(run.checkWithJournals().violations()).hasSize(violationCount);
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
                .contains("deadlines of orders whose arrival at the exchange is unknown: 1");
        assertThat(run.checkWithJournals().toString()).contains("Timing: clean, but some deadlines are unchecked");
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
                .containsExactly("request 3 of session 1 was ACCEPTED at least 18996 us after it was sent");
    }

    /** The answer is too slow to contradict the offset of the previous primary. */
    @ParameterizedTest
    @CsvSource({"30, 0", "31, 1"})
    void shouldTimeAnOrderByTheClockOfANewPrimaryThatIsAhead(int delayMs, int violationCount) {
        recordMaxOrderDelayMs(30);
        run.advanceMs(100);
        processAfterMs(run.sendOrder(BUYER, 2, 100), 1);
        run.changePrimary(10);

        deliverAfterMs(journalAfterMs(run.sendOrder(BUYER, 3, 100), delayMs), 100);
        processAfterMs(run.sendOrder(BUYER, 4, 100), 0);

        CheckResult result = run.checkWithJournals();
        assertThat(result.violations()).hasSize(violationCount);
        assertThat(result.omissions()).isEmpty();
    }

    /** The answer arrives after one from a new primary whose clock is behind, and which repeats the last timestamp. */
    @ParameterizedTest
    @CsvSource({"30, 0", "31, 1"})
    void shouldTimeAnOrderByTheClockOfThePreviousPrimary(int delayMs, int violationCount) {
        recordMaxOrderDelayMs(30);
        run.advanceMs(100);
        List<ScriptedRun.Report> reports = journalAfterMs(run.sendOrder(BUYER, 2, 100), delayMs);
        run.changePrimary(-20);
        run.advanceMs(10);
        processAfterMs(run.sendCancel(SELLER, 1), 0);

        deliverAfterMs(reports, 100);

        CheckResult result = run.checkWithJournals();
        assertThat(result.violations()).hasSize(violationCount);
        assertThat(result.omissions()).isEmpty();
    }

    @Test
    void shouldCountAnOrderWhosePrimaryHasNoKnownClockOffset() {
        run.advanceMs(1);
        run.changePrimary(10);

        deliverAfterMs(journalAfterMs(run.sendOrder(BUYER, 2, 100), 1), 100);

        CheckResult result = run.checkWithJournals();
        assertThat(result.violations()).isEmpty();
        assertThat(result.omissions())
                .containsExactly("deadlines of orders whose primary has no known clock offset: 1");
    }

    @Test
    void shouldTimeAFixOrderToTheMillisecond() {
        run.getWriter().recordFixMessage(BUYER, FixDelivery.LOGON, 1, 2, run.getNowNs());
        processAfterMs(run.sendOrder(BUYER, 2, 100), 7);
        processAfterMs(run.sendOrder(BUYER, 3, 100), 9);

        assertThat(run.checkWithoutJournals().violations())
                .flatExtracting(Violations::examples)
                .containsExactly("request 3 of session 1 was ACCEPTED at least 7996 us after it was sent");
    }

    private void processAfterMs(ScriptedRun.Request request, int delayMs) {
        deliverAfterMs(journalAfterMs(request, delayMs), 0);
    }

    private List<ScriptedRun.Report> journalAfterMs(ScriptedRun.Request request, int delayMs) {
        recordFlush();
        run.advanceMs(delayMs);
        return run.journalRequest(request);
    }

    private void deliverAfterMs(List<ScriptedRun.Report> reports, int delayMs) {
        run.advanceMs(delayMs);
        reports.forEach(run::deliverReport);
    }

    private void recordMaxOrderDelayMs(int delayMs) {
        run.getWriter().recordMaxOrderDelay(BUYER, MILLISECONDS.toNanos(delayMs), run.getNowNs());
    }

    private void recordFlush() {
        run.getWriter().recordFlush(MAX_TRANSIT_NS, MAX_BACKLOG_COUNT, run.getNowNs());
    }
}
