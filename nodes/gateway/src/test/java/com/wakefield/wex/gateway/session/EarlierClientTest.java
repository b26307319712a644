package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.BUSY;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static com.wakefield.wex.protocol.codec.ReportType.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.testsupport.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A login of version 3 names no {@code highestSentOrderId}, and its client knows nothing of confirmations. */
class EarlierClientTest {
    private static final int VERSION = 3;
    private static final int EXPIRED_QUEUED_US = 6_000;

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TestMember dropCopy = exchange.logIn(TestExchange.DROP_COPY_SESSION, 1);

    @ParameterizedTest
    @CsvSource({"0, false", "1, true"})
    void shouldNotAcceptARefusedIdOnANewConnection(int gatewayIndex, boolean closesConnection) {
        PlainMember member = logIn(0, 1, 0);
        assertThat(member.waitForAnswer(member.sendOrder(ACME, EXPIRED_QUEUED_US))
                        .reportType())
                .isEqualTo(BUSY);
        if (closesConnection) {
            member.getConnection().close();
        }

        assertOnlyFirstIdIsUsed(logIn(gatewayIndex, 2, 0));
    }

    @Test
    void shouldNotAcceptAnIdThatWasRefusedByAGatewayThatThenFailed() {
        PlainMember member = logIn(0, 1, 0);
        long requestId = member.sendOrder(ACME, EXPIRED_QUEUED_US);
        exchange.waitUntil(() -> !member.getAnswers(requestId).isEmpty());

        exchange.getProcess(exchange.getGateway(0)).getHost().losePower();

        assertThat(member.getAnswers(requestId).get(0).reportType()).isEqualTo(BUSY);
        assertOnlyFirstIdIsUsed(logIn(1, 2, 0));
    }

    @ParameterizedTest
    @CsvSource({"0, 32", "2000, 7"})
    void shouldAnswerUnavailableIfTheRefusalCannotBeSaved(int outageMs, int timeoutMs) {
        PlainMember member = logIn(0, 1, 0);
        exchange.pauseNodes(exchange.getBackups(0));
        exchange.runForMs(outageMs);

        long requestId = member.sendOrder(ACME, EXPIRED_QUEUED_US);

        assertThat(member.waitForAnswer(requestId, timeoutMs).reportType()).isEqualTo(UNAVAILABLE);
    }

    @Test
    void shouldAnswerEachOrderOfALongOverloadWithBusy() {
        PlainMember member = logIn(0, 1, 0);

        for (int count = 0; count < 1_000; count++) {
            member.sendOrder(ACME, EXPIRED_QUEUED_US);
            exchange.getSimulation().runFor(Duration.ofNanos(100_000));
        }
        exchange.runForMs(5);

        assertThat(member.getReports()).hasSize(1_000).allMatch(report -> report.reportType() == BUSY);
    }

    @Test
    void shouldNotExpireHeldOrdersForAMark() {
        PlainMember member = logIn(0, 1, 0);
        PlainMember other = new PlainMember(exchange, 2);
        exchange.getReplicas(0)
                .forEach(replica ->
                        exchange.getProcess(replica).getHost().getDisk("data").stallSyncs(15_000_000));
        other.sendOrder(ACME);
        exchange.runForMs(8);
        long heldRequestId = other.sendOrder(ACME);
        exchange.runForMs(1);

        long refusedRequestId = member.sendOrder(ACME, EXPIRED_QUEUED_US);

        assertThat(other.waitForAnswer(heldRequestId).reportType()).isEqualTo(ACCEPTED);
        assertThat(member.waitForAnswer(refusedRequestId).reportType()).isEqualTo(BUSY);
    }

    @Test
    void shouldNotAnswerBusyForAnOrderThatALaterLoginHasEntered() {
        assertOlderConnectionIsNotToldBusy(320);
    }

    @Test
    void shouldNotAnswerBusyForAnOrderThatALaterLoginHasEnteredAtTheStartOfACut() {
        assertOlderConnectionIsNotToldBusy(0);
    }

    @Test
    void shouldNotTakeTheMarkOfALaterLoginForItsOwn() {
        PlainMember member = logIn(0, 1, 0);
        exchange.getReplicas(0)
                .forEach(replica ->
                        exchange.getLink(replica, exchange.getGateway(0)).setFixedDelayNs(10_000_000));
        exchange.getReplicas(1)
                .forEach(replica ->
                        exchange.getLink(replica, exchange.getGateway(0)).setFixedDelayNs(10_000_000));
        logIn(1, 2, 0).enterOrder(ACME);

        member.sendOrder(ACME, EXPIRED_QUEUED_US);
        exchange.runForMs(100);

        assertThat(member.getReports()).noneMatch(report -> report.reportType() == BUSY);
        assertThat(member.getConnection().getCloseText()).contains("SUPERSEDED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldApplyTheGracePeriodOfALoginThatClosedInAnOutage(boolean enablesCancel) {
        changeGracePeriodInAnOutage(enablesCancel);

        assertCanceledAfterTheOutage(enablesCancel);
    }

    @Test
    @ExpectedFailure(bug = 122, message = "the order is canceled")
    void shouldApplyTheGracePeriodOfALoginThatClosedInAnOutageAtAGatewayThatThenFailed() {
        changeGracePeriodInAnOutage(true);
        exchange.getProcess(exchange.getGateway(0)).crash();

        assertCanceledAfterTheOutage(true);
    }

    @Test
    void shouldNotEndAConnectedSuccessorForAClosedLogin() {
        exchange.pausePartition(0);
        exchange.pausePartition(1);
        logIn(0, 9, 0).getConnection().close();
        TestMember successor = exchange.logIn(1, 0);

        exchange.resumePartition(0);
        exchange.resumePartition(1);
        exchange.runForMs(5_000);

        assertThat(successor.getDisconnectCount()).isZero();
        assertThat(successor.getSession().isCaughtUp()).isTrue();
    }

    private PlainMember logIn(int gatewayIndex, int loginNumber, int gracePeriodMs) {
        return new PlainMember(
                exchange,
                1,
                gatewayIndex,
                VERSION,
                login -> login.loginNumber(loginNumber).cancelOnDisconnectMs(gracePeriodMs));
    }

    private static void assertOnlyFirstIdIsUsed(PlainMember nextLogin) {
        assertThat(nextLogin.waitForAnswer(nextLogin.sendOrder(ACME)).reportType())
                .as("the answer to a refused ID")
                .isEqualTo(BUSY);
        nextLogin.enterOrder(ACME);
    }

    private void assertOlderConnectionIsNotToldBusy(int cutDurationMs) {
        PlainMember member = logIn(0, 1, 0);
        exchange.cutLinks(exchange.getGateway(0), exchange.getConfig().nodes());
        logIn(1, 2, 0).enterOrder(ACME);
        exchange.runForMs(cutDurationMs);

        assertThat(member.waitForAnswer(member.sendOrder(ACME, EXPIRED_QUEUED_US))
                        .reportType())
                .as("the answer on the older connection")
                .isEqualTo(UNAVAILABLE);
    }

    private void changeGracePeriodInAnOutage(boolean enablesCancel) {
        logIn(0, 1, enablesCancel ? 0 : 3_000).enterOrder(ACME);
        exchange.pausePartition(0);
        logIn(0, 2, enablesCancel ? 1_000 : 0).getConnection().close();
        exchange.runForMs(100);
    }

    private void assertCanceledAfterTheOutage(boolean isCanceled) {
        exchange.resumePartition(0);
        exchange.runForMs(8_000);

        assertThat(dropCopy.getReportTypes().contains(CANCELED))
                .as("the order is canceled")
                .isEqualTo(isCanceled);
    }
}
