package com.wakefield.wex.gateway.reports;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.SimulatedLink;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions 1 and 2 belong to one member, and trade with each other in one symbol. */
class DropCopyOrderTest {
    private final TestExchange exchange = new TestExchange();
    private final List<Long> symbolSequences = new ArrayList<>();
    private final List<TestMember> traders = new ArrayList<>();
    private long orderId;

    @BeforeEach
    void logInTraders() {
        ClusterConfig config = exchange.getConfig()
                .withAccounts(exchange.getConfig().accounts().stream()
                        .map(account -> new Account(
                                account.session(),
                                account.session() == 2 ? "member-1" : account.member(),
                                account.protocol(),
                                account.credentials()))
                        .toList());
        NodeConfig gateway = exchange.getGateway(1);
        exchange.getProcess(gateway).execute(() -> exchange.getNode(gateway).onConfigChange(config));
        traders.addAll(List.of(exchange.logIn(1, 0), exchange.logIn(2, 0)));
    }

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldReplayALongHistoryInOrder() {
        trade(9_000);

        logInDropCopy();
        trade(500);

        verifyOrder();
    }

    @Test
    void shouldReplayASweepThatExceedsTheBufferInOrder() {
        int orderCount = 12_000;
        for (int count = 1; count <= orderCount; count++) {
            traders.get(0).enter(++orderId, TestExchange.ACME, Side.BUY, 1);
            exchange.runForMs(count % 50 == 0 ? 2 : 0);
        }
        exchange.waitForAnswers(traders.get(0));
        traders.get(1).enter(++orderId, TestExchange.ACME, Side.SELL, orderCount);
        exchange.runForMs(200);

        logInDropCopy();

        verifyOrder();
    }

    @Test
    void shouldKeepTheOrderThroughPausesOfTheReplicasAndTheGateway() {
        logInDropCopy();

        for (NodeConfig node : Stream.concat(exchange.getReplicas(0).stream(), Stream.of(exchange.getGateway(1)))
                .toList()) {
            trade(200);
            exchange.getProcess(node).pause();
            // The replica skips the reports for a gateway that is 4 MiB behind.
            trade(node.kind() == NodeKind.GATEWAY ? 15_000 : 1_000);
            exchange.getProcess(node).resume();
        }
        trade(2_000);

        verifyOrder();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldReplayInOrderAcrossABackwardStepOfTheClock(boolean isSubscribed) {
        SimulatedLink dropCopyLink = exchange.getSimulation()
                .getNetwork()
                .getLink(exchange.getGateway(1).host(), "drop-copy");
        if (isSubscribed) {
            logInDropCopy();
            dropCopyLink.setBlocked(true);
        }
        trade(9_000);
        // While the merge holds only these answers, which are no events, symbol sequences cannot order the sessions.
        for (int count = 0; count < 20_000; count++) {
            traders.get(0).getSession().cancel(1, TestExchange.ACME);
        }
        for (TestMember trader : traders) {
            exchange.waitForAnswers(trader);
            trader.enter(++orderId, TestExchange.ACME, Side.BUY, 1);
            exchange.waitForAnswers(trader);
            exchange.getProcess(exchange.getPrimary(0)).getHost().adjustWallClock(-SECONDS.toNanos(60));
        }

        dropCopyLink.setBlocked(false);
        if (!isSubscribed) {
            logInDropCopy();
        }

        verifyOrder();
    }

    @Test
    void shouldCatchUpWithLiveReportsOverSlowLinks() {
        for (NodeConfig replica : exchange.getReplicas(0)) {
            exchange.getLink(replica, exchange.getGateway(1)).setLatencyNs(MILLISECONDS.toNanos(20));
        }
        exchange.runForMs(2_000);
        trade(5_000);

        logInDropCopy();
        trade(15_000);

        assertThat(symbolSequences).size().as("events up to 100 ms ago").isGreaterThan(4 * 19_000);
        verifyOrder();
    }

    private void trade(int tradeCount) {
        for (int count = 1; count <= tradeCount; count++) {
            traders.get(count % 2).enter(++orderId, TestExchange.ACME, Side.BUY, 1);
            traders.get(1 - count % 2).enter(++orderId, TestExchange.ACME, Side.SELL, 1);
            exchange.runForMs(count % 10 == 0 ? 1 : 0);
        }
    }

    private void logInDropCopy() {
        TradingSession session = new TradingSession(
                exchange.getSimulation().startProcess("drop-copy").getLoop(),
                new SessionOptions(
                        List.of(exchange.getGatewayEndpoints().get(1)),
                        exchange.getCredentials(TestExchange.DROP_COPY_SESSION),
                        TestExchange.TRADING_DAY),
                report -> {
                    if (isEvent(report.reportType())) {
                        symbolSequences.add(report.symbolSequence());
                    }
                });
        exchange.waitUntil(session::isLoggedIn);
    }

    private void verifyOrder() {
        exchange.runForMs(2_000);
        long eventCount = traders.stream()
                .flatMap(trader -> trader.getReportTypes().stream())
                .filter(DropCopyOrderTest::isEvent)
                .count();
        assertThat(symbolSequences.size()).isEqualTo(eventCount).isGreaterThan(20_000);
        assertThat(IntStream.range(1, symbolSequences.size())
                        .filter(index -> symbolSequences.get(index) < symbolSequences.get(index - 1))
                        .count())
                .as("inversions")
                .isZero();
    }

    private static boolean isEvent(ReportType type) {
        return type == ReportType.ACCEPTED || type == ReportType.FILLED;
    }
}
