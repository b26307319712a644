package com.wakefield.wex.checker;

import static com.wakefield.wex.checker.ScriptedRun.BUYER;
import static com.wakefield.wex.checker.ScriptedRun.SELLER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.ScriptedRun.Input;
import com.wakefield.wex.checker.digest.Digest;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.Violations;
import com.wakefield.wex.checker.history.Format4History;
import com.wakefield.wex.checker.history.History;
import com.wakefield.wex.protocol.attribute.Attributes;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The third release's generator records format 4, also against a cluster with attributes and a transit allowance. */
class EarlierHistoryTest {
    private static final long TRANSIT_ALLOWANCE_NS = MILLISECONDS.toNanos(25);
    private static final long MAX_TRANSIT_NS = MILLISECONDS.toNanos(5);

    private final ScriptedRun run = new ScriptedRun();

    @BeforeEach
    void enterBid() {
        run.journalMemberName(BUYER, "buyer");
        run.processRequest(run.sendOrder(BUYER, 1, 100));
    }

    @Test
    void shouldAcceptFillsWithoutTheirContraMember() {
        run.processRequest(run.sendOrder(SELLER, 1, 100));

        assertThat(checkHistory(createFormat4History())).isEmpty();
    }

    @Test
    void shouldRejectAWrongFixedField() {
        List<ScriptedRun.Report> reports = run.journalRequest(run.sendOrder(SELLER, 1, 100));
        reports.get(reports.size() - 1).getEncoder().price(1);
        reports.forEach(run::deliverReport);

        assertThat(checkHistory(createFormat4History()))
                .extracting(Violations::promise)
                .contains(Promise.DURABILITY);
    }

    @Test
    void shouldRejectMissingAttributesInTheCurrentFormat() {
        List<ScriptedRun.Report> reports = run.journalRequest(run.sendOrder(SELLER, 1, 100));
        reports.forEach(report -> Attributes.NONE.setAsPayload(report.getEncoder()));
        reports.forEach(run::deliverReport);

        assertThat(checkHistory(run.finishHistories().get(0)))
                .extracting(Violations::promise)
                .contains(Promise.DURABILITY);
    }

    @Test
    void shouldAddTheTransitAllowanceOnlyToAHistoryThatLacksIt() {
        processOrderAfterMs(2, 34);
        processOrderAfterMs(3, 36);
        History history = run.finishHistories().get(0);

        assertThat(checkHistory(new Format4History(history)))
                .containsExactly(new Violations(
                        Promise.DEADLINE,
                        1,
                        List.of("request 3 of session 1 was ACCEPTED at least 35986 us after it was sent")));
        assertThat(checkHistory(history)).extracting(Violations::count).containsExactly(2L);
    }

    @Test
    void shouldAddNoAllowanceBeforeTheUpgrade() {
        processOrderAfterMs(2, 9);
        processOrderAfterMs(3, 11);
        int earlierInputCount = run.copyJournal().size();
        processOrderAfterMs(4, 34);
        List<Input> journal = run.copyJournal();
        journal.subList(0, earlierInputCount)
                .replaceAll(input -> new Input(input.epoch(), input.timestampNs(), input.frame(), 3));

        assertThat(checkHistory(createFormat4History(), ScriptedRun.createReplicas(List.of(journal, journal, journal))))
                .filteredOn(violations -> violations.promise() == Promise.DEADLINE)
                .singleElement()
                .satisfies(late ->
                        assertThat(late.examples()).singleElement().asString().startsWith("request 3 "));
    }

    private void processOrderAfterMs(long orderId, int delayMs) {
        ScriptedRun.Request order = run.sendOrder(BUYER, orderId, 100);
        run.getWriter().recordFlush(MAX_TRANSIT_NS, 1, run.getNowNs());
        run.advanceMs(delayMs);
        run.processRequest(order);
    }

    private History createFormat4History() {
        return new Format4History(run.finishHistories().get(0));
    }

    private List<Violations> checkHistory(History history) {
        return checkHistory(history, run.createReplicas());
    }

    private static List<Violations> checkHistory(History history, List<ReplicaJournal> journals) {
        return Checker.check(Digest.EMPTY, List.of(history), journals, TRANSIT_ALLOWANCE_NS, Runnable::run)
                .violations();
    }
}
