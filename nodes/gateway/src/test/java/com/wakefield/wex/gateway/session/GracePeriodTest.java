package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.DROP_COPY_SESSION;
import static com.wakefield.wex.gateway.TestExchange.TRADING_DAY;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static com.wakefield.wex.protocol.codec.ReportType.FILLED;
import static com.wakefield.wex.protocol.codec.ReportType.NOT_OPEN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.protocol.codec.LoginAcceptedDecoder;
import com.wakefield.wex.protocol.codec.LoginEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ResumeStreamEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only a confirmed login ends or changes the grace period of cancel on disconnect, and each one does. */
class GracePeriodTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TestMember dropCopy = exchange.logIn(DROP_COPY_SESSION, 1);

    @ParameterizedTest
    @CsvSource({"0, 2000", "0, 0", "1, 2000", "1, 0"})
    void shouldCancelDespiteRejectedLogins(int invalidPartition, int gracePeriodMs) {
        enterOrder(2_000).getConnection().close();

        for (int loginNumber = 2; loginNumber < 13; loginNumber++) {
            RawConnection connection = sendLogin(loginNumber, gracePeriodMs, invalidPartition, 1_000);
            exchange.runForMs(200);
            assertThat(connection.getCloseText()).contains("INVALID_RESUME_POSITION");
        }

        assertThat(dropCopy.getReportTypes()).startsWith(ACCEPTED, CANCELED);
    }

    @Test
    void shouldCancelDespiteALoginThatIsRejectedAfterASlowSync() {
        enterOrder(3_000).getConnection().close();
        exchange.getReplicas(0)
                .forEach(replica ->
                        exchange.getProcess(replica).getHost().getDisk("data").stallSyncs(MILLISECONDS.toNanos(700)));

        RawConnection connection = sendLogin(2, 0, 0, 1_000);
        exchange.runForMs(7_000);

        assertThat(connection.getCloseText()).contains("INVALID_RESUME_POSITION");
        assertThat(dropCopy.getReportTypes()).startsWith(ACCEPTED, CANCELED);
    }

    @Test
    void shouldKeepTheOrdersOfALoginThatWaitsForASlowSync() {
        PlainMember member = enterOrder(2_000);
        List<NodeConfig> backups = exchange.getBackups(0);
        exchange.getProcess(backups.get(0)).crash();
        exchange.getProcess(backups.get(1)).getHost().getDisk("data").stallSyncs(SECONDS.toNanos(4));
        member.sendCancel(99, ACME);
        exchange.runForMs(400);

        member.getConnection().close();
        PlainMember nextLogin = new PlainMember(exchange, 1, 2, 2_000);
        exchange.runForMs(6_000);

        assertThat(nextLogin.getConnection().isOpen()).isTrue();
        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED, NOT_OPEN);
    }

    @Test
    void shouldKeepTheOrdersOfALoginThatWaitsForAnotherPartition() {
        PlainMember member = enterOrder(50);
        member.enterOrder(ZETA);
        exchange.runForMs(50);
        exchange.pauseNodes(exchange.getReplicas(1));

        member.getConnection().close();
        RawConnection connection = sendLogin(2, 50, 1, 1);
        exchange.runForMs(2_000);

        assertThat(connection.getMessages(LoginAcceptedDecoder::new)).hasSize(1);
        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED, ACCEPTED);
    }

    @Test
    void shouldCancelBeforeALoginThatFollowsTheGracePeriodAtAPrimaryWithoutGateways() {
        enterOrder(1_000);
        failOverWithoutGateways();

        exchange.start(exchange.getGateway(0));
        PlainMember nextLogin = new PlainMember(exchange, 1, 2, 0);
        exchange.runForMs(100);

        assertThat(nextLogin.getReports()).extracting(ReportDecoder::reportType).contains(CANCELED);
    }

    @Test
    void shouldCancelBeforeTheFirstOrderAtAPrimaryWithoutGateways() {
        enterOrder(1_000);
        TestMember seller = exchange.logIn(2, 1);
        exchange.getProcess(exchange.getGateway(0)).crash();
        exchange.getProcess(exchange.getGateway(1)).pause();
        exchange.getProcess(exchange.getPrimary(0)).crash();
        exchange.runForMs(8_000);

        exchange.getProcess(exchange.getGateway(1)).resume();
        for (int orderId = 1; orderId <= 1_000; orderId++) {
            seller.enter(orderId, ACME, Side.SELL, 1);
            exchange.runForMs(1);
        }

        assertThat(seller.getReportTypes()).contains(ACCEPTED).doesNotContain(FILLED);
    }

    @Test
    void shouldCancelSoonAfterAnIdleGatewayReachesAPrimaryWithoutGateways() {
        enterOrder(1_000);
        dropCopy.getProcess().crash();
        NodeConfig crashedPrimary = exchange.getPrimary(0);
        failOverWithoutGateways();

        exchange.start(exchange.getGateway(0));
        exchange.runForMs(500);
        exchange.getProcess(exchange.getGateway(0)).crash();
        // A new primary would start the grace period anew, unless the cancel is saved.
        exchange.start(crashedPrimary);
        exchange.runForMs(2_000);
        exchange.getProcess(exchange.getPrimary(0)).crash();
        exchange.start(exchange.getGateway(0));
        TestMember member = exchange.logIn(1, 0);
        exchange.waitUntil(member.getSession()::isCaughtUp);

        assertThat(member.getReportTypes()).contains(CANCELED);
    }

    @ParameterizedTest
    @CsvSource({"0, 1000", "0, 1100", "1, 1000", "1, 1100"})
    void shouldKeepTheOrdersWhenTheGatewayIsCutFromTheNextPrimary(int backupIndex, int idleMs) {
        enterOrder(1);
        exchange.runForMs(idleMs);
        NodeConfig successor = exchange.getBackups(0).get(backupIndex);

        exchange.cutLinks(exchange.getGateway(0), List.of(successor));
        ((ReplicaNode) exchange.getNode(exchange.getPrimary(0)))
                .getReplica()
                .startHandover(exchange.getReplicas(0).indexOf(successor));
        exchange.runForMs(5_000);

        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED);
    }

    @Test
    void shouldKeepTheOrdersWhenTheGatewayPausesDuringAFailover() {
        enterOrder(20);

        exchange.getProcess(exchange.getGateway(0)).pause();
        exchange.getProcess(exchange.getPrimary(0)).crash();
        exchange.runForMs(1_500);
        exchange.getProcess(exchange.getGateway(0)).resume();
        exchange.runForMs(5_000);

        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED);
    }

    @Test
    void shouldKeepTheOrdersWhileTheGatewayReplacesALinkThatWasReset() {
        enterOrder(1);
        NodeConfig gateway = exchange.getGateway(0);
        exchange.getBackups(0)
                .forEach(backup -> exchange.getLink(gateway, backup).setLatencyNs(MILLISECONDS.toNanos(15)));
        exchange.runForMs(2_000);

        exchange.getLink(gateway, exchange.getPrimary(0)).setRefusing(true);
        exchange.runForMs(5_000);

        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED);
    }

    /** For 150 ms, every other node sees exactly what it would see after the gateway's exit. */
    @Test
    void shouldKeepTheOrdersWhileAFirewallBrieflyRejectsAllLinksOfTheGateway() {
        PlainMember member = enterOrder(20);
        exchange.runForMs(4_000);
        NodeConfig gateway = exchange.getGateway(0);
        List<SimulatedLink> links = exchange.getConfig().nodes().stream()
                .filter(node -> !node.host().equals(gateway.host()))
                .flatMap(node -> Stream.of(exchange.getLink(gateway, node), exchange.getLink(node, gateway)))
                .toList();

        links.forEach(link -> link.setRefusing(true));
        exchange.runForMs(150);
        links.forEach(link -> link.setRefusing(false));
        exchange.runForMs(5_000);

        assertThat(member.getConnection().isOpen()).isTrue();
        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED);
    }

    @Test
    void shouldCancelAtTheEndOfAShortPeriodAfterTheGatewayDrainsAndExits() {
        enterOrder(20);
        exchange.runForMs(4_000);
        SimulatedProcess process = exchange.getProcess(exchange.getGateway(0));
        ManagedNode gateway = exchange.getNode(exchange.getGateway(0));

        process.execute(gateway::startDrain);
        exchange.waitUntil(gateway::isDrained);
        process.crash();
        exchange.runForMs(75);

        assertThat(dropCopy.getReportTypes()).contains(CANCELED);
    }

    @Test
    void shouldExtendAShortPeriodTo250MsAfterTheGatewayExits() {
        enterOrder(20);
        exchange.runForMs(4_000);

        exchange.getProcess(exchange.getGateway(0)).crash();
        exchange.runForMs(245);
        assertThat(dropCopy.getReportTypes()).doesNotContain(CANCELED);
        exchange.runForMs(55);

        assertThat(dropCopy.getReportTypes()).contains(CANCELED);
    }

    private PlainMember enterOrder(int gracePeriodMs) {
        PlainMember member = new PlainMember(exchange, 1, 1, gracePeriodMs);
        member.enterOrder(ACME);
        return member;
    }

    private void failOverWithoutGateways() {
        exchange.getProcess(exchange.getGateway(0)).crash();
        exchange.getProcess(exchange.getGateway(1)).crash();
        exchange.getProcess(exchange.getPrimary(0)).crash();
        exchange.runForMs(8_000);
    }

    private RawConnection sendLogin(int loginNumber, int gracePeriodMs, int partition, long lastReportSequence) {
        RawConnection connection = exchange.authenticate(1);
        connection.send(Frames.encode(
                new ResumeStreamEncoder(),
                resume -> resume.session(1).partition(partition).lastReportSequence(lastReportSequence)));
        connection.send(Frames.encode(
                new LoginEncoder(),
                login -> login.tradingDay(TRADING_DAY).loginNumber(loginNumber).cancelOnDisconnectMs(gracePeriodMs)));
        return connection;
    }
}
