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
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Version 1 of the rules, which trades between the steps of a mass cancel, serves as a broken matcher. */
class CancelFinalityTest {
    private static final int ORDER_COUNT = MarketRules.MASS_CANCEL_STEP_SIZE + 2;

    private final ScriptedRun run = new ScriptedRun();

    @Test
    void shouldCatchAnOrderThatIsResentAndFillsAfterItsCancelWasAnswered() {
        run.processRequest(run.sendOrder(SELLER, 1, 100));
        Request order = run.sendOrder(BUYER, 1, 100);
        run.processRequest(run.sendCancel(BUYER, 1));

        run.processRequest(order);

        assertViolates(run.checkWithoutJournals(), Promise.CANCEL_FINALITY);
    }

    @Test
    void shouldCatchARetryOfAnOrderThatWasFirstSentBeforeAMassCancel() {
        run.refuseRequest(run.sendOrder(BUYER, 5, 100), ReportType.UNAVAILABLE);
        run.processRequest(sendMassCancel(run, 1, ACME));

        run.processRequest(run.sendOrder(BUYER, 5, 100));

        assertViolates(run.checkWithoutJournals(), Promise.CANCEL_FINALITY);
    }

    @Test
    void shouldCatchAnOrderThatIsAcceptedAfterAGatewayRejectedItsCancel() {
        Request order = run.sendOrder(BUYER, 1, 100);
        run.refuseRequest(run.sendCancel(BUYER, 1), ReportType.REJECTED);

        run.processRequest(order);

        assertViolates(run.checkWithoutJournals(), Promise.CANCEL_FINALITY);
    }

    @Test
    void shouldPassAResentOrderThatTheCancelHasMadeADuplicate() {
        Request order = run.sendOrder(BUYER, 1, 100);
        run.startRequest(run.sendCancel(BUYER, 1), input -> input.highestSentOrderId(1))
                .forEach(run::deliverReport);

        run.processRequest(order);
        run.processRequest(run.sendOrder(BUYER, 2, 100));

        assertClean(run.checkWithoutJournals());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCatchATradeBetweenTheStepsOfAMassCancel(boolean namesSymbol) {
        ScriptedRun brokenRun = new ScriptedRun(1);

        tradeDuringMassCancel(brokenRun, namesSymbol ? ACME : Symbols.ALL);

        assertViolates(brokenRun.checkWithoutJournals(), Promise.CANCEL_FINALITY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldAllowAnAuctionsFillOnlyBeforeTheMassCancelsAnswer(boolean followsAnswer) {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        List<Report> reports = run.journalRequest(sendMassCancel(run, 2, Symbols.ALL));
        Report fill = reports.get(0);
        Report answer = reports.get(1);
        fill.getEncoder().reportType(ReportType.FILLED).reason(Reason.NONE).liquidity(Liquidity.AUCTION);
        if (followsAnswer) {
            long fillSequence = fill.getDecoder().reportSequence();
            fill.getEncoder().reportSequence(fillSequence + 1);
            answer.getEncoder().reportSequence(fillSequence);
        }

        (followsAnswer ? List.of(answer, fill) : reports).forEach(run::deliverReport);

        assertThat(run.checkWithoutJournals().violations())
                .filteredOn(violations -> violations.promise() == Promise.CANCEL_FINALITY)
                .hasSize(followsAnswer ? 1 : 0);
    }

    @Test
    void shouldPassCoveredOrdersThatAnIncomingOrderRemoves() {
        tradeDuringMassCancel(run, Symbols.ALL);

        assertThat(run.getBook().getTradeCount()).isZero();
        assertClean(run.checkWithJournals());
        CheckResult withoutJournals = run.checkWithoutJournals();
        assertClean(withoutJournals);
        assertThat(withoutJournals.omissions()).noneMatch(omission -> omission.contains("matching"));
    }

    @Test
    void shouldPassATradeBeforeAMassCancelThatIsSentButNotSequenced() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        run.processRequest(run.sendOrder(BUYER, 2, 100));
        Request firstMassCancel = sendMassCancel(run, 3, Symbols.ALL);
        Request order = run.sendOrder(BUYER, 4, 100);
        Request secondMassCancel = sendMassCancel(run, 5, Symbols.ALL);

        run.processRequest(run.sendOrder(SELLER, 1, 100));
        run.processRequest(firstMassCancel);
        run.processRequest(order);
        run.processRequest(run.sendOrder(SELLER, 2, 100));
        run.processRequest(secondMassCancel);

        assertThat(run.getBook().getTradeCount()).isEqualTo(2);
        assertClean(run.checkWithJournals());
    }

    @Test
    void shouldPassATradeAfterAMassCancelThatWasADuplicate() {
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        run.processRequest(run.sendOrder(BUYER, 3, 100));
        run.processRequest(sendMassCancel(run, 2, ACME));

        run.processRequest(run.sendOrder(SELLER, 1, 100));

        assertClean(run.checkWithJournals());
    }

    @Test
    void shouldCatchATradeDuringCancelOnDisconnect() {
        ScriptedRun brokenRun = new ScriptedRun(1);
        long otherSymbol = brokenRun.listSymbol("BOLT");
        brokenRun.processRequest(brokenRun.sendRequest(
                BUYER,
                request -> request.action(Action.ENTER)
                        .orderId(1)
                        .symbol(otherSymbol)
                        .side(Side.BUY)
                        .quantity(1)
                        .price(PRICE)));
        restBuys(brokenRun, 2);

        brokenRun.journalDisconnect(BUYER).forEach(brokenRun::deliverReport);
        brokenRun.processRequest(brokenRun.sendRequest(
                SELLER,
                request -> request.action(Action.ENTER)
                        .orderId(1)
                        .symbol(otherSymbol)
                        .side(Side.SELL)
                        .quantity(1)
                        .price(PRICE)));

        assertViolates(brokenRun.checkWithoutJournals(), Promise.CANCEL_FINALITY);
    }

    private static void tradeDuringMassCancel(ScriptedRun target, long symbol) {
        restBuys(target, 1);
        target.startRequest(sendMassCancel(target, 1_000, symbol), input -> {}).forEach(target::deliverReport);
        target.processRequest(target.sendOrder(SELLER, 1, 100));
    }

    private static void restBuys(ScriptedRun target, int firstOrderId) {
        for (int index = 0; index < ORDER_COUNT; index++) {
            target.processRequest(target.sendOrder(BUYER, firstOrderId + index, 100));
        }
    }

    private static Request sendMassCancel(ScriptedRun target, long orderId, long symbol) {
        return target.sendRequest(
                BUYER,
                request -> request.action(Action.MASS_CANCEL).orderId(orderId).symbol(symbol));
    }
}
