package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.DROP_COPY_SESSION;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.transport.Endpoint;
import java.util.ArrayList;
import java.util.List;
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
    void shouldAcceptOneOfTwoSimultaneousLogins() {
        exchange.runForMs(500);

        List<TestMember> tools = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            // Each partition gets another login first.
            exchange.getLink(exchange.getGateway(index), exchange.getPrimary(index))
                    .setFixedDelayNs(5_000_000);
            List<Endpoint> gateway = List.of(exchange.getGatewayEndpoints().get(index));
            tools.add(exchange.connect(new SessionOptions(gateway, exchange.getCredentials(1), TestExchange.TRADING_DAY)
                    .withLoginFlags(LoginFlags.REJECT_IF_IN_USE)));
        }
        exchange.runForMs(5_000);

        assertThat(tools).filteredOn(tool -> tool.getSession().isCaughtUp()).hasSize(1);
        assertThat(tools)
                .filteredOn(tool -> tool.getTerminationCause().endsWith(TradingSession.SESSION_IN_USE_CAUSE))
                .hasSize(1);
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

    @Test
    void shouldRejectASecondClientOfADropCopy() {
        TestMember owner = exchange.logIn(DROP_COPY_SESSION);
        exchange.runForMs(500);

        TestMember tool = connectExclusiveDropCopy();
        exchange.runForMs(1_000);

        assertThat(tool.getTerminationCause()).endsWith(TradingSession.SESSION_IN_USE_CAUSE);
        assertThat(owner.isTerminated()).isFalse();
    }

    @Test
    void shouldDeliverAllStreamsOfADropCopyThatLogsInWhileANewPrimaryAwaitsAGateway() {
        TestMember dropCopy = connectExclusiveDropCopy();
        exchange.waitUntil(dropCopy.getSession()::isCaughtUp);
        PlainMember trader = new PlainMember(exchange, 1, 1, 0, 1);

        exchange.getProcess(exchange.getPrimary(0)).crash();
        exchange.getProcess(exchange.getGateway(0)).crash();
        exchange.runForMs(1_000);
        trader.enterOrder(ACME);
        exchange.runForMs(5_000);

        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED);
    }

    @Test
    void shouldApplyARejectedLoginInNoPartition() {
        TestMember owner = exchange.logIn(1, 1);
        exchange.cutLinks(exchange.getGateway(1), exchange.getReplicas(1));
        exchange.runForMs(5_000);
        exchange.waitUntil(owner.getSession()::isLoggedIn);

        TestMember tool = connectTool(LoginFlags.REJECT_IF_IN_USE);
        exchange.runForMs(1_000);
        exchange.getSimulation().getNetwork().heal();
        exchange.runForMs(5_000);

        assertThat(tool.getTerminationCause()).endsWith(TradingSession.SESSION_IN_USE_CAUSE);
        assertThat(owner.getTerminationCause()).isEmpty();
        assertThat(owner.getSession().isCaughtUp()).isTrue();
    }

    /** The partition is down at the login. Its next primary refuses that, and fails before the gateway hears of it. */
    @Test
    void shouldEndALoginWhoseRefusalIsLost() {
        exchange.runForMs(500);
        exchange.pausePartition(0);
        TestMember tool = connectTool(LoginFlags.REJECT_IF_IN_USE);
        exchange.waitUntil(tool.getSession()::isLoggedIn);
        exchange.resumePartition(0);
        exchange.waitUntil(exchange.getNode(exchange.getGateway(0))::isReady);
        NodeConfig primary = exchange.getPrimary(0);
        exchange.getLink(primary, exchange.getGateway(0)).setBlocked(true);
        exchange.runForMs(15);
        exchange.getProcess(primary).getHost().losePower();
        exchange.runForMs(10_000);

        assertThat(tool.getSession().isCaughtUp()).isTrue();
    }

    private TestMember connectExclusiveDropCopy() {
        return exchange.connect(exchange.createOptions(DROP_COPY_SESSION).withLoginFlags(LoginFlags.REJECT_IF_IN_USE));
    }

    private TestMember connectTool(int loginFlags) {
        return exchange.connect(exchange.createOptions(1).withLoginFlags(loginFlags));
    }
}
