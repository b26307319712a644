package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.DROP_COPY_SESSION;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.LoginFlags;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A tool can log in without ending a member's login or changing its cancel on disconnect. */
class SessionInUseTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldRejectTheLoginWhileAnotherClientIsConnected(int ownerGatewayIndex) {
        PlainMember owner = new PlainMember(exchange, 1, 1, 0, ownerGatewayIndex);

        TestMember tool = connectTool(LoginFlags.REJECT_IF_IN_USE);
        exchange.runForMs(1_000);

        assertThat(tool.getTerminationCause()).endsWith(TradingSession.SESSION_IN_USE_CAUSE);
        owner.enterOrder(ACME);
    }

    @Test
    void shouldWaitUntilANewPrimaryKnowsTheLoginsOfAllGateways() {
        PlainMember owner = new PlainMember(exchange, 1, 1, 0, 1);
        exchange.getProcess(exchange.getGateway(1)).pause();
        exchange.getProcess(exchange.getPrimary(0)).crash();
        exchange.getProcess(exchange.getPrimary(1)).crash();
        exchange.runForMs(300);

        TestMember tool = connectTool(LoginFlags.REJECT_IF_IN_USE);
        exchange.runForMs(1_000);
        assertThat(tool.getTerminationCause()).isEmpty();
        exchange.getProcess(exchange.getGateway(1)).resume();
        exchange.runForMs(5_000);

        assertThat(tool.getTerminationCause()).endsWith(TradingSession.SESSION_IN_USE_CAUSE);
        owner.enterOrder(ACME);
    }

    @Test
    void shouldNotTakeItsOwnLostConnectionForAnotherClient() {
        exchange.runForMs(500);
        TestMember tool = connectTool(LoginFlags.REJECT_IF_IN_USE);
        exchange.waitUntil(tool.getSession()::isCaughtUp);

        exchange.getProcess(exchange.getGateway(0)).pause();
        exchange.runForMs(5_000);

        assertThat(tool.getDisconnectCount()).isOne();
        assertThat(tool.getSession().isCaughtUp()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"2, true", "0, false"})
    void shouldKeepThePreviousGracePeriodOnlyOnRequest(int loginFlags, boolean isCanceled) {
        TestMember dropCopy = exchange.logIn(DROP_COPY_SESSION);
        new PlainMember(exchange, 1, 1, 1_000).enterOrder(ACME);

        TestMember tool = connectTool(loginFlags);
        exchange.waitUntil(tool.getSession()::isCaughtUp);
        exchange.runForMs(3_000);
        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED);
        tool.getProcess().crash();
        exchange.runForMs(3_000);

        assertThat(dropCopy.getReportTypes().contains(CANCELED)).isEqualTo(isCanceled);
    }

    private TestMember connectTool(int loginFlags) {
        return exchange.connect(exchange.createOptions(1).withLoginFlags(loginFlags));
    }
}
