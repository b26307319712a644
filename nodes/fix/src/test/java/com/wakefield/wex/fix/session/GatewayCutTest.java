package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A FIX member can cancel whichever links to or from its session's order gateway are cut. Times are simulated. */
class GatewayCutTest {
    private final TestExchange exchange = new TestExchange();
    private final SimulatedNetwork network = exchange.getSimulation().getNetwork();
    private final List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
    private final NodeConfig gateway = gateways.get(
            Math.floorMod(exchange.getConfig().getMemberRules().get("member-1").getMemberId(), gateways.size()));
    private final TestInitiator member = exchange.logOn("fix-1");

    @BeforeEach
    void enterOrder() {
        member.enterOrder("11=A");
        exchange.runForMs(1_000);
    }

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldCancelWhileTheGatewayIsCutOffFromThePartitionsPrimary() {
        listReplicas(0, Node.Role.PRIMARY).forEach(primary -> network.partition(gateway.host(), primary.host()));

        assertThat(measureCancelNs()).isLessThan(MILLISECONDS.toNanos(100));
    }

    @Test
    void shouldLeaveASlowGatewayWithoutALogout() {
        exchange.getProcess(gateway).startRepeatedPauses(() -> 15_000_000, () -> 15_000_000);
        exchange.runForMs(1_000);

        exchange.getProcess(gateway).pause();

        assertThat(measureCancelNs()).isLessThan(MILLISECONDS.toNanos(10));
    }

    @Test
    void shouldCancelWhileTheFixPrimaryIsCutOffFromTheGateway() {
        network.partition(exchange.getFixPrimary().host(), gateway.host());

        assertThat(measureCancelNs()).isBetween(MILLISECONDS.toNanos(40), MILLISECONDS.toNanos(100));
    }

    @Test
    void shouldCancelWhileTheGatewayIsCutOffFromTheWholePartition() {
        exchange.getConfig().getReplicas(0).forEach(replica -> network.partition(gateway.host(), replica.host()));

        assertThat(measureCancelNs()).isLessThan(SECONDS.toNanos(2));
    }

    @Test
    void shouldHandOverAndCancelWhileTheFixPrimaryIsCutOffFromEveryGateway() {
        NodeConfig primary = exchange.getFixPrimary();
        gateways.forEach(other -> network.partition(primary.host(), other.host()));

        member.send("35=F|11=B|41=A");
        exchange.runForMs(4_000);

        assertThat(exchange.getFixPrimary()).isNotEqualTo(primary);
        member.logOnWithReset();
        member.expectMessage("150=0|11=A|97=Y");
        member.expectMessage("150=4|11=B");
    }

    @Test
    void shouldStayAtAGatewayThatHoldsACancelForAPartitionThatIsDown() {
        pauseBackups(0);
        member.send("35=F|11=B|41=A");

        for (int count = 0; count < 300; count++) {
            member.enterOrder("55=ZETA|11=" + count);
            exchange.runForMs(count % 10 == 0 ? 150 : 0);
        }

        assertThat(exchange.getFixState("fix-1").getLoginNumber()).isEqualTo(1);
    }

    @Test
    void shouldCancelWhenASplitLeavesEachGatewayWithOnePartition() {
        splitBetweenPartitions();

        assertThat(measureCancelNs()).isLessThan(SECONDS.toNanos(2));
    }

    @Test
    void shouldAnswerAnOrderThatWasInFlightWhenItsSessionCrossedASplit() {
        splitBetweenPartitions();
        SimulatedLink reportLink =
                network.getLink(gateway.host(), exchange.getFixPrimary().host());
        reportLink.setBlocked(true);
        member.sendOrder("11=C|55=ZETA");
        measureCancelNs();

        reportLink.setBlocked(false);
        exchange.runForMs(5_000);

        member.expectMessage("150=0|11=C");
    }

    @Test
    void shouldStayAtAGatewayWhileAPartitionAndTheOtherGatewaysAreSilent() {
        Stream.concat(exchange.getConfig().getReplicas(0).stream(), gateways.stream())
                .filter(node -> !node.equals(gateway))
                .forEach(node -> exchange.getProcess(node).pause());

        member.send("35=F|11=B|41=A");
        exchange.runForMs(10_000);

        assertThat(exchange.getFixState("fix-1").getLoginNumber()).isEqualTo(1);
    }

    @Test
    void shouldNotLetAResentMassCancelReachLaterOrdersOrCountAPartitionTwice() {
        member.enterOrder("11=earlier|55=ZETA");
        List<SimulatedProcess> pausedBackups = pauseBackups(0);
        member.send("35=q|11=mass cancel|530=7");
        member.expectMessage("150=4|11=earlier");
        member.enterOrder("11=later|55=ZETA");

        exchange.killAndRestart(exchange.getFixPrimary());
        exchange.runForMs(1_000);
        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A|34=6");
        member.expectSilence();
        pausedBackups.forEach(SimulatedProcess::resume);

        member.expectMessage("150=4|11=A");
        member.expectMessage("35=r|11=mass cancel|533=2");
        member.send("35=H|11=later|55=ZETA|54=1");
        member.expectMessage("150=I|39=0");
    }

    private void splitBetweenPartitions() {
        List<NodeConfig> otherSide = new ArrayList<>(listReplicas(0, Node.Role.BACKUP));
        gateways.stream().filter(other -> !other.equals(gateway)).forEach(otherSide::add);
        exchange.getConfig().nodes().stream()
                .filter(node -> (node.kind() == NodeKind.REPLICA || node.equals(gateway)) && !otherSide.contains(node))
                .forEach(node -> otherSide.forEach(other -> network.partition(node.host(), other.host())));
    }

    private long measureCancelNs() {
        long startNs = member.process.getLoop().getClock().getMonotonicNs();
        member.send("35=F|11=B|41=A");
        member.expectMessage("150=4|11=B");
        return member.process.getLoop().getClock().getMonotonicNs() - startNs;
    }

    private List<SimulatedProcess> pauseBackups(int partition) {
        List<SimulatedProcess> backups = listReplicas(partition, Node.Role.BACKUP).stream()
                .map(exchange::getProcess)
                .toList();
        backups.forEach(SimulatedProcess::pause);
        return backups;
    }

    private List<NodeConfig> listReplicas(int partition, Node.Role role) {
        return exchange.getConfig().getReplicas(partition).stream()
                .filter(replica -> exchange.getNode(replica).getRole() == role)
                .toList();
    }
}
