package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.protocol.codec.ReportType.BUSY;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static com.wakefield.wex.protocol.codec.ReportType.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.testsupport.ExpectedFailure;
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
    void shouldNotAcceptAnIdThatWasRefusedInAnOutage() {
        refuseFirstIdInAnOutage();
        exchange.resumePartition(0);
        exchange.runForMs(2_000);

        assertOnlyFirstIdIsUsed(logIn(1, 2, 0));
    }

    @Test
    @ExpectedFailure(bug = 14, message = "the answer to a refused ID")
    void shouldNotAcceptAnIdThatWasRefusedInAnOutageByAGatewayThatThenFailed() {
        refuseFirstIdInAnOutage();
        exchange.getProcess(exchange.getGateway(0)).crash();
        exchange.resumePartition(0);
        exchange.runForMs(2_000);

        assertOnlyFirstIdIsUsed(logIn(1, 2, 0));
    }

    @Test
    void shouldNotAnswerBusyForAnOrderThatALaterLoginHasEntered() {
        assertOlderConnectionIsNotToldBusy(320);
    }

    @Test
    @ExpectedFailure(bug = 62, message = "the answer on the older connection")
    void shouldNotAnswerBusyForAnOrderThatALaterLoginHasEnteredAtTheStartOfACut() {
        assertOlderConnectionIsNotToldBusy(0);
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

    private void refuseFirstIdInAnOutage() {
        PlainMember member = logIn(0, 1, 0);
        exchange.pausePartition(0);
        assertThat(member.waitForAnswer(member.sendOrder(ACME)).reportType()).isEqualTo(BUSY);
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
