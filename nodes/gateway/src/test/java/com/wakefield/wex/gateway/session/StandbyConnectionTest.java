package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.BUSY;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client library leaves a gateway that is dead or silent, and no other. */
class StandbyConnectionTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final SimulatedProcess gateway = exchange.getProcess(exchange.getGateway(0));

    @Test
    void shouldCancelWithoutANewHandshakeAfterTheGatewayIsKilled() {
        exchange.getSimulation()
                .getNetwork()
                .getLink("member", exchange.getGateway(1).host())
                .setFixedDelayNs(10_000_000);
        TestMember member = enterOrder(60_000);

        gateway.crash();

        assertThat(measureCancelMs(member))
                .as("the login and the cancel, 10 ms each")
                .isBetween(20L, 25L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60_000})
    void shouldCancelWithin100MsAfterTheGatewayFreezes(int idleMs) {
        TestMember member = enterOrder(idleMs);

        gateway.pause();
        member.enter(2, ACME, Side.BUY, 1);

        assertThat(measureCancelMs(member)).isLessThan(100);
        gateway.resume();
        exchange.runForMs(3_000);
        assertThat(member.getReportTypes()).containsExactly(ACCEPTED, BUSY, CANCELED);
        assertThat(member.getDisconnectCount()).isOne();
        assertThat(RecordedMetrics.collectFrom(exchange.getNode(exchange.getGateway(1))))
                .containsEntry("moves reason failed", 1.0);
    }

    @Test
    void shouldFindAThirdGatewayIfTheStandbyIsFrozenToo() {
        exchange.addGateway();
        TestMember member = enterOrder(3_000);

        exchange.pauseNodes(exchange.getConfig().getNodes(NodeKind.GATEWAY).subList(0, 2));

        assertThat(measureCancelMs(member)).isLessThan(150);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void shouldLeaveAGatewayThatIsFrozenAtTheLogin(int cancelDelayMs) {
        exchange.addGateway();
        TestMember member = enterOrder(3_000);
        exchange.getProcess(exchange.getGateway(1)).pause();

        gateway.crash();
        exchange.runForMs(cancelDelayMs);

        assertThat(measureCancelMs(member)).isLessThan(100);
    }

    @Test
    void shouldLeaveAGatewayThatFreezesWhileItDrains() {
        TestMember member = enterOrder(3_000);
        exchange.getNode(exchange.getGateway(0)).startDrain();
        exchange.waitUntil(() -> !member.getSession().isLoggedIn());

        gateway.pause();

        assertThat(measureCancelMs(member)).isLessThan(100);
    }

    @Test
    void shouldStayWithAGatewayWhoseLoginWaitsForThePartition() {
        exchange.addGateway();
        TestMember member = enterOrder(3_000);
        exchange.pauseNodes(exchange.getReplicas(0));

        gateway.crash();
        member.getSession().cancel(1, ACME);
        exchange.runForMs(1_500);
        exchange.resumePartition(0);
        exchange.waitForAnswers(member);

        assertThat(member.getDisconnectCount()).isOne();
    }

    @Test
    void shouldStayWithAGatewayThatWaitsForThePartition() {
        TestMember member = enterOrder(3_000);
        exchange.pauseNodes(exchange.getReplicas(0));
        member.getSession().cancel(1, ACME);
        exchange.runForMs(1_500);

        exchange.resumePartition(0);
        exchange.waitForAnswers(member);

        assertThat(member.getDisconnectCount()).isZero();
    }

    @Test
    void shouldStayIfBothGatewaysAreSilentTogether() {
        TestMember member = enterOrder(3_000);
        exchange.pauseNodes(exchange.getConfig().getNodes(NodeKind.GATEWAY));
        member.getSession().cancel(1, ACME);
        exchange.runForMs(500);

        exchange.getProcess(exchange.getGateway(1)).resume();
        exchange.runForMs(5);
        gateway.resume();
        exchange.waitForAnswers(member);

        assertThat(member.getDisconnectCount()).isZero();
    }

    @Test
    void shouldStayAfterALostPacket() {
        TestMember member = enterOrder(3_000);
        SimulatedLink link = exchange.getSimulation()
                .getNetwork()
                .getLink("member", exchange.getGateway(0).host());
        int longSilenceCount = 0;

        for (int lossCount = 0; lossCount < 20; lossCount++) {
            link.setBlocked(true);
            member.getSession().cancel(1, ACME);
            exchange.runForMs(1);
            link.setBlocked(false);
            exchange.runForMs(120);
            longSilenceCount += member.getSession().getUnansweredCount();
            exchange.waitForAnswers(member);
        }

        assertThat(longSilenceCount).as("retransmissions after the timeout").isPositive();
        assertThat(member.getDisconnectCount()).isZero();
    }

    @Test
    void shouldLeaveAFrozenGatewayWithoutAStandbyConnection() {
        TestMember member = exchange.connect(exchange.createOptions(1));
        member.getSession().disableStandbyConnection();
        member.enter(1, ACME, Side.BUY, 1);
        exchange.runForMs(3_000);

        gateway.pause();

        assertThat(measureCancelMs(member)).isLessThan(100);
    }

    @Test
    void shouldNotMoveAnIdleSessionDuringAPause() {
        TestMember member = enterOrder(3_000);

        gateway.pause();
        exchange.runForMs(1_000);
        gateway.resume();
        exchange.runForMs(3_000);

        assertThat(member.getDisconnectCount()).isZero();
    }

    private TestMember enterOrder(int idleMs) {
        TestMember member = exchange.logIn(1);
        member.enter(1, ACME, Side.BUY, 1);
        exchange.waitForAnswers(member);
        exchange.runForMs(idleMs);
        return member;
    }

    private long measureCancelMs(TestMember member) {
        long startNs = exchange.getSimulation().getNowNs();
        member.getSession().cancel(1, ACME);
        exchange.waitUntil(() -> member.getReportTypes().contains(CANCELED));
        return NANOSECONDS.toMillis(exchange.getSimulation().getNowNs() - startNs);
    }
}
