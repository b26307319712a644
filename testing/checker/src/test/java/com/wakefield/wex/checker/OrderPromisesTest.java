package com.wakefield.wex.checker;

import static com.wakefield.wex.checker.ResultAssertions.assertClean;
import static com.wakefield.wex.checker.ResultAssertions.assertViolates;
import static com.wakefield.wex.checker.ScriptedRun.ACME;
import static com.wakefield.wex.checker.ScriptedRun.BUYER;
import static com.wakefield.wex.checker.ScriptedRun.PRICE;
import static com.wakefield.wex.checker.ScriptedRun.SELLER;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.ScriptedRun.Report;
import com.wakefield.wex.checker.ScriptedRun.Request;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.Violations;
import com.wakefield.wex.checker.history.MemoryHistory;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class OrderPromisesTest {
    private static final int DROP_COPY = 9;

    private final ScriptedRun run = new ScriptedRun();

    @Test
    void shouldPassRandomTradingAndLeaveNothingUnchecked() {
        Random random = new Random(1);
        for (int orderId = 1; orderId <= 20_000; orderId++) {
            int session = random.nextBoolean() ? BUYER : SELLER;
            for (Report report : run.journalRequest(run.sendRequest(session, drawRequest(random, orderId)))) {
                run.deliverReport(report);
                run.getWriter().recordReport(DROP_COPY, report.getDecoder(), 0);
            }
            run.getWriter()
                    .recordBook(
                            1,
                            ACME,
                            run.getBook().getSymbolSequence(),
                            10,
                            run.getBook().computeDigest(10),
                            0);
        }

        CheckResult withJournals = run.checkWithJournals();
        CheckResult alone = run.checkWithoutJournals();

        assertThat(run.getBook().getTradeCount()).isGreaterThan(1_000);
        assertClean(withJournals);
        assertThat(withJournals.omissions()).isEmpty();
        assertClean(alone);
        assertThat(alone.omissions()).singleElement().asString().contains("need the journals");
    }

    @Test
    void shouldCatchADropCopyThatGetsTheEventsOfTwoSessionsOutOfOrder() {
        Report bid = run.journalRequest(run.sendOrder(BUYER, 1, 100)).get(0);
        List<Report> trade = run.journalRequest(run.sendOrder(SELLER, 1, 100));
        run.deliverReport(bid);
        trade.forEach(run::deliverReport);

        for (Report report : List.of(trade.get(0), bid, trade.get(1), trade.get(2))) {
            run.getWriter().recordReport(DROP_COPY, report.getDecoder(), 0);
        }

        assertViolates(run.checkWithJournals(), Promise.EVENT_SEQUENCE);
    }

    @Test
    void shouldCatchAnAnswerWithAttributesThatItsOrderLacks() {
        Report acceptance = run.journalRequest(run.sendOrder(BUYER, 1, 100)).get(0);

        Attributes.NONE.withAccount("A").setAsPayload(acceptance.getEncoder());
        run.deliverReport(acceptance);

        assertViolates(run.checkWithoutJournals(), Promise.REQUEST_INTEGRITY);
    }

    @Test
    void shouldCatchAFillThatNamesAnotherContraMemberThanTheJournal() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        List<Report> reports = run.journalRequest(run.sendOrder(SELLER, 1, 100));

        Attributes.NONE
                .with(Attribute.CONTRA_MEMBER, "other")
                .setAsPayload(reports.get(1).getEncoder());
        reports.forEach(run::deliverReport);

        assertThat(run.checkWithJournals().toString()).contains("contra_member=other");
        assertThat(run.checkWithJournals().isClean()).isFalse();
    }

    @Test
    void shouldPassTheOrderOfAStandbyThatHeldTheSessionBetweenTwoLogins() {
        Request standbyOrder = new Request(BUYER, new UnsafeBuffer(new byte[RequestEncoder.ENCODED_LENGTH]));
        standbyOrder
                .getEncoder()
                .requestId(1_000)
                .action(Action.ENTER)
                .orderId(1)
                .symbol(ACME)
                .side(Side.BUY)
                .quantity(100)
                .price(PRICE);
        List<Report> reports = run.journalRequest(standbyOrder);

        run.openStream(BUYER, 0);
        reports.forEach(run::deliverReport);
        run.processRequest(run.sendOrder(BUYER, 2, 100));

        assertClean(run.checkWithJournals());
    }

    @Test
    void shouldLeaveSelfTradePreventionToTheCheckWithJournals() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        run.processRequest(run.sendSelfTrade(2));

        assertClean(run.checkWithJournals());
        assertClean(run.checkWithoutJournals());
        assertThat(run.checkWithoutJournals().omissions()).anyMatch(omission -> omission.contains("self-trade"));
    }

    @Test
    void shouldCatchARetryThatTakesEffectTwice() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        Report answer = run.journalRequest(run.sendOrder(BUYER, 1, 100)).get(0);
        answer.getEncoder().reportType(ReportType.ACCEPTED);
        run.deliverReport(answer);

        assertViolates(run.checkWithoutJournals(), Promise.SINGLE_EFFECT);
    }

    @Test
    void shouldCatchABusyOrderThatTakesEffect() {
        Request order = run.sendOrder(BUYER, 1, 100);
        run.refuseRequest(order, ReportType.BUSY);
        run.processRequest(order);

        assertViolates(run.checkWithJournals(), Promise.FINAL_REFUSAL);
    }

    @Test
    void shouldCatchABusyOrderThatTakesEffectAfterItsRequestWasEvicted() {
        Request order = run.sendOrder(BUYER, 1, 100);
        run.refuseRequest(order, ReportType.BUSY);
        for (int orderId = 1; orderId <= RequestTracker.MAX_SETTLED_REQUEST_COUNT; orderId++) {
            run.refuseRequest(run.sendOrder(SELLER, orderId, 100), ReportType.BUSY);
        }
        run.processRequest(order);

        assertViolates(run.checkWithJournals(), Promise.FINAL_REFUSAL);
    }

    @Test
    void shouldCatchBusyForARetryOfAnAcceptedOrder() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        run.refuseRequest(run.sendOrder(BUYER, 1, 100), ReportType.BUSY);

        assertViolates(run.checkWithJournals(), Promise.FINAL_REFUSAL);
    }

    @Test
    void shouldAllowTheApplicationToSendABusyOrderAgain() {
        run.refuseRequest(run.sendOrder(BUYER, 1, 100), ReportType.BUSY);
        run.processRequest(run.sendOrder(BUYER, 1, 100));

        assertClean(run.checkWithJournals());
    }

    @Test
    void shouldAllowAnEarlierCopyOfAnUnavailableOrderToTakeEffect() {
        Request order = run.sendOrder(BUYER, 1, 100);
        run.refuseRequest(order, ReportType.UNAVAILABLE);
        run.processRequest(order);

        assertClean(run.checkWithJournals());
    }

    @Test
    void shouldCatchAnOrderThatNobodySent() {
        Request order = run.sendOrder(BUYER, 1, 100);
        run.processRequest(order);
        order.getEncoder().requestId(2).orderId(2);
        run.processRequest(order);

        assertViolates(run.checkWithJournals(), Promise.REQUEST_INTEGRITY);
    }

    @Test
    void shouldCatchAnOrderThatChangedBeforeItWasJournaled() {
        Request order = run.sendOrder(BUYER, 1, 100);
        order.getEncoder().timeInForce(TimeInForce.IOC);
        run.processRequest(order);

        assertViolates(run.checkWithJournals(), Promise.REQUEST_INTEGRITY);
        assertViolates(run.checkWithoutJournals(), Promise.EVENT_SEQUENCE);
    }

    @Test
    void shouldCatchACancelThatOvertakesItsOrder() {
        Request order = run.sendOrder(BUYER, 1, 100);
        run.processRequest(run.sendCancel(BUYER, 1));
        run.processRequest(order);

        assertViolates(run.checkWithJournals(), Promise.REQUEST_INTEGRITY, Promise.CANCEL_FINALITY);
    }

    @Test
    void shouldCatchAMissingReport() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        List<Report> reports = run.journalRequest(run.sendOrder(SELLER, 1, 50));
        reports.stream()
                .filter(report -> report.getDecoder().session() == SELLER)
                .forEach(run::deliverReport);
        run.processRequest(run.sendCancel(BUYER, 1));

        assertViolates(run.checkWithJournals(), Promise.REPORT_SEQUENCE);
    }

    @Test
    void shouldCatchAReportDeliveredTwice() {
        Report accepted = run.journalRequest(run.sendOrder(BUYER, 1, 100)).get(0);
        run.deliverReport(accepted);
        run.deliverReport(accepted);

        assertViolates(run.checkWithJournals(), Promise.REPORT_SEQUENCE);
    }

    @Test
    void shouldCatchADropCopyThatDiffersFromTheTrader() {
        Report accepted = run.journalRequest(run.sendOrder(BUYER, 1, 100)).get(0);
        run.deliverReport(accepted);
        accepted.getEncoder().symbolSequence(2);
        run.getWriter().recordReport(DROP_COPY, accepted.getDecoder(), 0);

        assertViolates(run.checkWithoutJournals(), Promise.EVENT_SEQUENCE);
    }

    @Test
    void shouldCatchTwoEventsWithOneSymbolSequence() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        Report accepted = run.journalRequest(run.sendOrder(BUYER, 2, 100)).get(0);
        accepted.getEncoder().symbolSequence(1);
        run.deliverReport(accepted);

        assertViolates(run.checkWithoutJournals(), Promise.EVENT_SEQUENCE);
    }

    @Test
    void shouldCatchAFillThatIgnoresTimePriority() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        run.processRequest(run.sendOrder(BUYER, 2, 100));
        List<Report> reports = run.journalRequest(run.sendOrder(SELLER, 1, 100));
        reports.get(1).getEncoder().orderId(2).firstOrderId(2);
        reports.forEach(run::deliverReport);

        assertViolates(run.checkWithoutJournals(), Promise.EVENT_SEQUENCE);
        assertThat(run.checkWithJournals().toString())
                .containsPattern("received ACME .*FILLED.*\\|orderId=2")
                .containsPattern("expected ACME .*FILLED.*\\|orderId=1");
    }

    @Test
    void shouldCatchSidesOfATradeThatDisagree() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        List<Report> reports = run.journalRequest(run.sendOrder(SELLER, 1, 100));
        reports.get(2).getEncoder().matchId(7);
        reports.forEach(run::deliverReport);

        assertViolates(run.checkWithoutJournals(), Promise.FILL_AGREEMENT);
        assertViolates(run.checkWithJournals(), Promise.DURABILITY);
    }

    @Test
    void shouldCatchOnlyTheOrderQueuedPastTheLimit() {
        run.journalRequest(run.sendOrder(BUYER, 1, 100), 5_000).forEach(run::deliverReport);
        run.journalRequest(run.sendOrder(BUYER, 2, 100), 5_001).forEach(run::deliverReport);
        run.journalRequest(run.sendCancel(BUYER, 1), 60_000).forEach(run::deliverReport);

        assertThat(run.checkWithJournals().violations())
                .containsExactly(new Violations(
                        Promise.QUEUE_LIMIT,
                        1,
                        List.of("request 2 of session 1 (ENTER ACME, order ID 2) was ACCEPTED with queuedUs 5001")));
    }

    @Test
    void shouldCatchARefusedCancel() {
        run.refuseRequest(run.sendCancel(BUYER, 1), ReportType.BUSY);

        assertViolates(run.checkWithJournals(), Promise.CANCEL_ADMISSION);
    }

    @Test
    void shouldCountUnansweredRequestsAndListTheFirstFew() {
        for (int orderId = 1; orderId <= 20; orderId++) {
            run.sendOrder(BUYER, orderId, 100);
        }

        CheckResult result = run.checkWithJournals();

        assertViolates(result, Promise.ANSWERS);
        assertThat(result.toString()).contains("count 20", "request 5 of").doesNotContain("request 6 of");
    }

    @Test
    void shouldCatchAMassCancelThatOnePartitionNeverAnswers() {
        run.openStream(BUYER, 1);
        run.processRequest(run.sendRequest(
                BUYER, request -> request.action(Action.MASS_CANCEL).orderId(1).symbol(Symbols.ALL)));

        assertViolates(run.checkWithJournals(), Promise.ANSWERS);
    }

    @Test
    void shouldCheckConsecutiveRunsTogetherOrAlone() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        run.startHistory();
        run.processRequest(run.sendOrder(SELLER, 1, 100));
        List<MemoryHistory> secondRun = run.finishHistories().subList(1, 2);

        CheckResult withoutJournals = Checker.check(secondRun, List.of(), Runnable::run);

        assertClean(run.checkWithJournals());
        assertClean(run.checkWithoutJournals());
        assertClean(Checker.check(secondRun, run.createReplicas(), Runnable::run));
        assertClean(withoutJournals);
        assertThat(withoutJournals.omissions())
                .contains("matching of reports that follow an event outside these histories: 3");
    }

    private static Consumer<RequestEncoder> drawRequest(Random random, long orderId) {
        int price = PRICE + 100 * random.nextInt(15);
        int quantity = random.nextInt(300);
        long target = orderId - random.nextInt(20);
        int percentile = random.nextInt(100);
        if (percentile < 50) {
            return request -> request.action(Action.ENTER)
                    .orderId(orderId)
                    .quantity(quantity)
                    .price(price)
                    .side(random.nextBoolean() ? Side.BUY : Side.SELL)
                    .timeInForce(TimeInForce.get((short) (percentile < 10 ? percentile % 3 : 0)));
        }
        if (percentile < 70) {
            return request -> request.action(Action.REPLACE)
                    .orderId(orderId)
                    .firstOrderId(target)
                    .quantity(quantity)
                    .price(price);
        }
        if (percentile < 99) {
            return request -> request.action(Action.CANCEL).firstOrderId(target).quantity(percentile % 2 * quantity);
        }
        return request -> request.action(Action.MASS_CANCEL).orderId(orderId).symbol(Symbols.ALL);
    }
}
