package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.TEN_DOLLARS;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.TestMember.Received;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.testsupport.SimulatedProcess;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OrderEntryTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TestMember buyer = exchange.logIn(1);
    private final TestMember seller = exchange.logIn(2);

    @Test
    void shouldReportATradeToBothMembersAndTheDropCopy() {
        TestMember dropCopy = exchange.logIn(TestExchange.DROP_COPY_SESSION);
        buyer.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(buyer);
        seller.getSession().enterMarket(1, ACME, Side.SELL, 130, TimeInForce.IOC);
        exchange.waitForAnswers(seller);

        assertThat(buyer.getReportTypes()).containsExactly(ReportType.ACCEPTED, ReportType.FILLED);
        assertThat(seller.getReportTypes())
                .containsExactly(ReportType.ACCEPTED, ReportType.FILLED, ReportType.CANCELED);
        assertThat(dropCopy.getReports()).isEqualTo(buyer.getReports());
    }

    @Test
    void shouldRejectRequestsThatNoPartitionCanTake() {
        TestMember dropCopy = exchange.logIn(TestExchange.DROP_COPY_SESSION);
        dropCopy.enter(1, ACME, Side.BUY, 100);
        buyer.enter(0, ACME, Side.BUY, 100);
        buyer.enter(1, Symbols.encode("NONE"), Side.BUY, 100);
        exchange.waitForAnswers(buyer);

        assertThat(dropCopy.getReports()).extracting(Received::reason).containsExactly(Reason.READ_ONLY_SESSION);
        assertThat(buyer.getReports())
                .extracting(Received::reason)
                .containsExactly(Reason.INVALID_ORDER_ID, Reason.UNKNOWN_SYMBOL);
    }

    @Test
    void shouldAnswerDuplicateToAnIdThatDoesNotIncreaseEvenInAnotherPartition() {
        buyer.enter(7, ACME, Side.BUY, 100);
        exchange.waitForAnswers(buyer);
        buyer.enter(7, ACME, Side.BUY, 100);
        buyer.enter(7, ZETA, Side.BUY, 100);
        exchange.waitForAnswers(buyer);

        assertThat(buyer.getReportTypes())
                .containsExactly(ReportType.ACCEPTED, ReportType.DUPLICATE, ReportType.DUPLICATE);
    }

    @Test
    void shouldNotLetAMemberCancelAnotherMembersOrder() {
        buyer.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(buyer);
        seller.getSession().cancel(1, ACME);
        seller.getSession().massCancel(2, ACME);
        exchange.waitForAnswers(seller);

        assertThat(seller.getReportTypes()).containsExactly(ReportType.NOT_OPEN, ReportType.MASS_CANCELED);
        assertThat(buyer.getReportTypes()).containsExactly(ReportType.ACCEPTED);
    }

    @Test
    void shouldFinishALargeMassCancelInEveryPartition() {
        for (int orderId = 1; orderId <= 3_000; orderId++) {
            buyer.enter(orderId, orderId % 10 == 0 ? ZETA : ACME, Side.BUY, 1);
        }
        buyer.getSession().massCancel(3_001, Symbols.ALL);
        exchange.waitForAnswers(buyer);

        assertThat(buyer.getReports())
                .filteredOn(report -> report.type() == ReportType.MASS_CANCELED)
                .extracting(Received::quantity)
                .containsExactlyInAnyOrder(300, 2_700);
    }

    @Test
    void shouldAnswerInFlightOrdersOnceWhenThePrimaryDies() {
        SimulatedProcess primary = exchange.getProcess(exchange.getPrimary(0));
        primary.pause();
        buyer.enter(1, ACME, Side.BUY, 100);
        exchange.runForMs(2);
        primary.crash();
        exchange.waitForAnswers(buyer);

        assertThat(buyer.getReportTypes()).containsExactly(ReportType.ACCEPTED);
    }

    @Test
    void shouldNotLetAResentPartialCancelUndoALaterReplace() {
        buyer.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(buyer);
        exchange.getSimulation()
                .getNetwork()
                .getLink(exchange.getGateway(0).host(), "member")
                .setBlocked(true);
        buyer.getSession().reduce(1, ACME, 50);
        buyer.getSession().replace(2, 1, ACME, 200, TEN_DOLLARS);
        exchange.runForMs(50);
        exchange.getProcess(exchange.getGateway(0)).crash();
        exchange.waitForAnswers(buyer);
        buyer.getReports().clear();

        buyer.getSession().cancel(1, ACME);
        exchange.waitForAnswers(buyer);

        assertThat(buyer.getReports()).extracting(Received::quantity).containsExactly(200);
    }
}
