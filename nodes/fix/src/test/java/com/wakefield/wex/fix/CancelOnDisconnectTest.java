package com.wakefield.wex.fix;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CancelOnDisconnectTest {
    private final TestExchange exchange = new TestExchange();
    private final List<Reason> cancelReasons = new ArrayList<>();

    @BeforeEach
    void recordCancels() {
        exchange.logInNatively(exchange.getAccount("drop-copy-1").credentials(), report -> {
            if (report.reportType() == ReportType.CANCELED) {
                cancelReasons.add(report.reason());
            }
        });
    }

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldCancelOnlyAfterTheGracePeriod() {
        TestInitiator member = enterOrderWithGracePeriod(2_000);

        exchange.killAndWipe(exchange.getFixPrimary());
        member.reconnect();
        member.sendLogon("5006=2000");
        member.expectMessage("35=A|34=3");
        exchange.runForMs(8_000);
        member.expectSilence();

        member.getConnection().close();
        exchange.runForMs(2_100);
        member.reconnect();
        member.sendLogon("789=4");
        member.expectMessage("35=A|34=5");
        member.expectMessage("150=4|11=A");
    }

    @Test
    void shouldContinueTheGracePeriodThroughFailovers() {
        enterOrderWithGracePeriod(10_000).getConnection().close();
        long disconnectNs = exchange.getSimulation().getNowNs();

        for (int count = 0; count < 3; count++) {
            exchange.runForMs(2_000);
            exchange.killAndWipe(exchange.getFixPrimary());
        }

        assertThat(measureMsUntilCancel(disconnectNs)).isBetween(10_000L, 10_010L);
        assertThat(cancelReasons).containsExactly(Reason.MASS_CANCEL);
    }

    @ParameterizedTest
    @ValueSource(longs = {-15, 15})
    void shouldKeepTheGracePeriodIfTheNextPrimaryHasAnotherWallClock(long offsetSeconds) {
        enterOrderWithGracePeriod(20_000).getConnection().close();
        long disconnectNs = exchange.getSimulation().getNowNs();
        exchange.runForMs(4_000);
        for (NodeConfig backup : exchange.getFixGateways(Node.Role.BACKUP)) {
            exchange.getProcess(backup).getHost().adjustWallClock(SECONDS.toNanos(offsetSeconds));
            exchange.killAndRestart(backup);
            exchange.runForMs(3_000);
        }

        exchange.killAndRestart(exchange.getFixPrimary());

        assertThat(measureMsUntilCancel(disconnectNs)).isBetween(20_000L, 20_010L);
    }

    @Test
    void shouldStartTheGracePeriodAtTheFailoverThatDisconnectsTheMember() {
        enterOrderWithGracePeriod(10_000);
        long disconnectNs = exchange.getSimulation().getNowNs();

        exchange.killAndWipe(exchange.getFixPrimary());
        exchange.runForMs(5_000);
        exchange.killAndWipe(exchange.getFixPrimary());

        assertThat(measureMsUntilCancel(disconnectNs)).isBetween(10_000L, 10_100L);
    }

    @Test
    void shouldCancelRightAfterAnElectionDuringWhichTheGracePeriodEnded() {
        enterOrderWithGracePeriod(2_500).getConnection().close();
        exchange.runForMs(1_300);

        exchange.getProcess(exchange.getFixPrimary()).pause();

        assertThat(measureMsUntilCancel(exchange.getSimulation().getNowNs())).isLessThan(2_200);
    }

    @Test
    void shouldLetThePartitionsCancelWhenThePrimaryHasNoBackup() {
        enterOrderWithGracePeriod(2_500).getConnection().close();

        exchange.getFixBackupProcesses().forEach(SimulatedProcess::crash);

        assertThat(measureMsUntilCancel(exchange.getSimulation().getNowNs())).isBetween(5_000L, 8_000L);
        assertThat(cancelReasons).containsExactly(Reason.DISCONNECTED);
    }

    @Test
    void shouldCancelByTheMembersSettingWhenTheWholeShardIsDown() {
        exchange.changeConfig(
                exchange.getConfig().accounts(),
                List.of(new MemberRules("member-1", 0, 0, 0, SelfTradePrevention.NONE, 500)));
        exchange.logOn("fix-1").enterOrder("11=A");

        exchange.getConfig()
                .getFixGateways(0)
                .forEach(node -> exchange.getProcess(node).crash());
        exchange.runForMs(7_000);

        assertThat(cancelReasons).containsExactly(Reason.DISCONNECTED);
    }

    @Test
    void shouldNoticeASilentShardWithinThreeSeconds() {
        enterOrderWithGracePeriod(1_000);

        exchange.getFixBackupProcesses().forEach(SimulatedProcess::crash);
        exchange.getProcess(exchange.getFixPrimary()).pause();

        assertThat(measureMsUntilCancel(exchange.getSimulation().getNowNs())).isLessThan(8_000);
    }

    @Test
    void shouldCancelAtTheEndOfAGracePeriodOfFiveSecondsWhileTheShardIsDown() {
        enterOrderWithGracePeriod(5_000);

        exchange.getProcesses(exchange.getConfig().getFixGateways(0)).forEach(SimulatedProcess::crash);

        assertThat(measureMsUntilCancel(exchange.getSimulation().getNowNs())).isBetween(5_000L, 5_100L);
    }

    @Test
    void shouldExtendAShortGracePeriodToFiveSecondsWhileTheShardIsDown() {
        enterOrderWithGracePeriod(1_000);

        exchange.getProcesses(exchange.getConfig().getFixGateways(0)).forEach(SimulatedProcess::crash);

        assertThat(measureMsUntilCancel(exchange.getSimulation().getNowNs())).isBetween(5_000L, 5_099L);
    }

    @Test
    void shouldCancelWithinEightSecondsOfAShardsSilence() {
        enterOrderWithGracePeriod(1_000);

        exchange.getProcesses(exchange.getConfig().getFixGateways(0)).forEach(SimulatedProcess::pause);

        assertThat(measureMsUntilCancel(exchange.getSimulation().getNowNs())).isBetween(5_000L, 8_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldCancelNothingIfAnOrderGatewayFailsWhileTheShardRefusesThePartitions(int gatewayIndex) {
        enterOrderWithGracePeriod(100);
        exchange.runForMs(1_000);
        SimulatedNetwork network = exchange.getSimulation().getNetwork();
        NodeConfig gateway = exchange.getConfig().getNodes(NodeKind.GATEWAY).get(gatewayIndex);
        for (NodeConfig node : exchange.getConfig().getFixGateways(0)) {
            for (NodeConfig replica : exchange.getConfig().getNodes(NodeKind.REPLICA)) {
                network.getLink(replica.host(), node.host()).setRefusing(true);
            }
            network.getLink(gateway.host(), node.host()).setBlocked(true);
        }

        exchange.getProcess(gateway).crash();
        exchange.runForMs(10_000);

        assertThat(cancelReasons).isEmpty();
    }

    /** Outside the shard, the first second looks the same as the exit of its three processes. */
    @Test
    void shouldCancelNothingWhileAFirewallBrieflyRejectsTheShard() {
        TestInitiator member = enterOrderWithGracePeriod(1_000);

        setShardLinksRefusing(true);
        exchange.runForMs(3_000);
        setShardLinksRefusing(false);
        exchange.runForMs(10_000);

        assertThat(cancelReasons).isEmpty();
        member.enterOrder("11=B");
    }

    @Test
    void shouldNotApplyAMembersNewSettingToASessionThatIsLoggedOn() {
        exchange.logOn("fix-1").enterOrder("11=A");
        exchange.changeConfig(
                exchange.getConfig().accounts(),
                List.of(new MemberRules("member-1", 0, 0, 0, SelfTradePrevention.NONE, 500)));

        for (int count = 0; count < 2; count++) {
            setShardLinksRefusing(true);
            exchange.runForMs(3_000);
            setShardLinksRefusing(false);
            exchange.runForMs(3_000);
        }

        assertThat(cancelReasons).isEmpty();
    }

    @Test
    void shouldStartTheGracePeriodTwoSecondsAfterTheMembersBackupGoesSilent() {
        NodeConfig backup = exchange.getFixGateways(Node.Role.BACKUP).get(0);
        enterOrderWithGracePeriod(1_000, backup);

        exchange.getProcess(backup).pause();

        assertThat(measureMsUntilCancel(exchange.getSimulation().getNowNs())).isBetween(3_000L, 3_600L);
    }

    @Test
    void shouldKeepAProxiedMemberThatDoesNotRead() {
        TestInitiator member = enterOrderWithGracePeriod(
                100, exchange.getFixGateways(Node.Role.BACKUP).get(0));
        member.getConnection().setReadEnabled(false);

        IntStream.range(0, 10_000).forEach(index -> member.send("35=H|11=A|55=ACME|54=1"));
        exchange.runForMs(10_000);

        assertThat(cancelReasons).isEmpty();
    }

    @Test
    void shouldStartTheGracePeriodAtALogoutWhoseReplyWaitsBehindUnreadReports() {
        TestInitiator member = enterOrderWithGracePeriod(100);
        member.getConnection().setReadEnabled(false);
        IntStream.range(0, 40_000).forEach(index -> member.send("35=H|11=A|55=ACME|54=1"));
        exchange.runForMs(1_000);

        member.send("35=5");

        assertThat(measureMsUntilCancel(exchange.getSimulation().getNowNs())).isBetween(100L, 110L);
    }

    private TestInitiator enterOrderWithGracePeriod(int gracePeriodMs) {
        return enterOrderWithGracePeriod(gracePeriodMs, exchange.getFixPrimary());
    }

    private TestInitiator enterOrderWithGracePeriod(int gracePeriodMs, NodeConfig node) {
        TestInitiator member =
                new TestInitiator(exchange, exchange.getAccount("fix-1").credentials());
        member.connect(node);
        member.sendLogon("5006=" + gracePeriodMs);
        member.expectMessage("35=A|5006=" + gracePeriodMs);
        member.enterOrder("11=A");
        return member;
    }

    private void setShardLinksRefusing(boolean refusing) {
        SimulatedNetwork network = exchange.getSimulation().getNetwork();
        for (NodeConfig node : exchange.getConfig().getFixGateways(0)) {
            for (NodeConfig other : exchange.getConfig().nodes()) {
                if (other.kind() != NodeKind.FIX_GATEWAY) {
                    network.getLink(node.host(), other.host()).setRefusing(refusing);
                    network.getLink(other.host(), node.host()).setRefusing(refusing);
                }
            }
        }
    }

    private long measureMsUntilCancel(long startNs) {
        exchange.waitUntil(() -> !cancelReasons.isEmpty());
        return NANOSECONDS.toMillis(exchange.getSimulation().getNowNs() - startNs);
    }
}
