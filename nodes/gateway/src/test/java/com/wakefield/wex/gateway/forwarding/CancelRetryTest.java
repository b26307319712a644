package com.wakefield.wex.gateway.forwarding;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.TEN_DOLLARS;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.FILLED;
import static com.wakefield.wex.protocol.codec.ReportType.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.gateway.TestMember.Received;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.LoginEncoder;
import com.wakefield.wex.protocol.codec.OrderRequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancel that the library sends or resends after a login covers what the application meant, and nothing else. */
class CancelRetryTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void shouldMassCancelTheOrdersOfAnEarlierProcessFromAnUnconfirmedLogin(int reconnectionCount) {
        enterOrderAndExit(ACME);
        exchange.pausePartition(0);
        exchange.pausePartition(1);
        TestMember member = restartMember();
        exchange.waitUntil(member.getSession()::isLoggedIn);

        member.getSession().massCancel(Symbols.ALL);
        for (int count = 0; count < reconnectionCount; count++) {
            reconnect(member);
        }
        exchange.resumePartition(0);
        exchange.resumePartition(1);
        exchange.waitForAnswers(member);

        assertThat(sellAndCountShares(ACME)).isZero();
    }

    @Test
    void shouldKeepLaterOrdersWhenAnotherPartitionRefusesTheLoginOfAMassCancel() {
        exchange.pausePartition(1);
        enterOrderAndExit(ACME);
        exchange.getProcess(exchange.getGateway(0)).crash();
        exchange.start(exchange.getGateway(0));
        exchange.resumePartition(1);
        exchange.pausePartition(0);
        TestMember member = restartMember();
        exchange.waitUntil(member.getSession()::isLoggedIn);

        member.getSession().massCancel(Symbols.ALL);
        member.enter(600, ZETA, Side.BUY, 7);
        exchange.runForMs(100);
        exchange.resumePartition(0);
        exchange.waitForAnswers(member);

        assertThat(sellAndCountShares(ACME)).isZero();
        assertThat(sellAndCountShares(ZETA)).isEqualTo(7);
    }

    @Test
    void shouldKeepLaterOrdersWhenAnotherClientRetriesAMassCancel() {
        var massCancel = Frames.encode(
                new OrderRequestEncoder(),
                message -> message.firstLoginNumber(1)
                        .request()
                        .requestId(1)
                        .action(Action.MASS_CANCEL)
                        .orderId(1));
        RawConnection firstRun = logInWithNewClientId(1);
        firstRun.send(massCancel);
        firstRun.send(Frames.encode(
                new OrderRequestEncoder(),
                message -> message.request()
                        .requestId(2)
                        .action(Action.ENTER)
                        .orderId(2)
                        .symbol(ACME)
                        .side(Side.BUY)
                        .quantity(7)
                        .price(TEN_DOLLARS)));
        exchange.runForMs(50);

        logInWithNewClientId(2).send(massCancel);

        assertThat(sellAndCountShares(ACME)).isEqualTo(7);
    }

    @Test
    void shouldNotUndoAReplaceWhoseResentCopyWasUnavailable() {
        TestMember member = exchange.logIn(1);
        member.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(member);
        exchange.getSimulation()
                .getNetwork()
                .getLink(exchange.getGateway(0).host(), "member")
                .setBlocked(true);
        member.getSession().reduce(1, ACME, 50);
        member.getSession().replace(2, 1, ACME, 500, TEN_DOLLARS);
        // The library would otherwise leave the silent gateway by itself.
        exchange.getSimulation().getNetwork().partition(exchange.getGateway(1).host(), "member");
        exchange.runForMs(100);
        exchange.pauseNodes(exchange.getBackups(0));

        member.getProcess().resetConnections(1);
        exchange.getSimulation().getNetwork().heal();
        exchange.waitUntil(() -> member.getReportTypes().contains(UNAVAILABLE));
        reconnect(member);
        exchange.resumePartition(0);
        exchange.waitForAnswers(member);

        assertThat(sellAndCountShares(ACME)).isEqualTo(500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldApplyAPartialCancelThatPrecedesAnIdBelowTheMark(boolean isResent) {
        enterOrderAndExit(ACME);
        if (isResent) {
            exchange.pausePartition(0);
        }
        TestMember member = restartMember();

        member.getSession().reduce(500, ACME, 10);
        member.getSession().massCancel(ZETA);
        if (isResent) {
            exchange.waitUntil(member.getSession()::isLoggedIn);
            member.enter(2, ZETA, Side.BUY, 1);
            member.getProcess().resetConnections(1);
            exchange.runForMs(1_000);
            exchange.resumePartition(0);
        }
        exchange.waitForAnswers(member);

        assertThat(sellAndCountShares(ACME)).isEqualTo(10);
    }

    private void enterOrderAndExit(long symbol) {
        TestMember member = exchange.logIn(1);
        member.enter(500, symbol, Side.BUY, 100);
        exchange.waitForAnswers(member);
        assertThat(member.getReportTypes()).containsExactly(ACCEPTED);
        member.getProcess().crash();
    }

    private RawConnection logInWithNewClientId(int loginNumber) {
        RawConnection connection = exchange.authenticate(1);
        connection.send(Frames.encode(
                new LoginEncoder(),
                login -> login.tradingDay(TestExchange.TRADING_DAY)
                        .loginNumber(loginNumber)
                        .clientId(loginNumber)));
        exchange.runForMs(50);
        return connection;
    }

    private TestMember restartMember() {
        return exchange.connect(exchange.createOptions(1));
    }

    private void reconnect(TestMember member) {
        exchange.runForMs(10);
        member.getProcess().resetConnections(1);
        exchange.waitUntil(() -> !member.getSession().isLoggedIn());
        exchange.waitUntil(member.getSession()::isLoggedIn);
    }

    private int sellAndCountShares(long symbol) {
        TestMember seller = exchange.logIn(2);
        exchange.runForMs(1_000);
        seller.getReports().clear();
        seller.enter(seller.getSession().getHighestOrderId() + 1, symbol, Side.SELL, 1_000);
        exchange.waitForAnswers(seller);
        assertThat(seller.getReportTypes()).startsWith(ACCEPTED);
        return seller.getReports().stream()
                .filter(report -> report.type() == FILLED)
                .mapToInt(Received::quantity)
                .sum();
    }
}
