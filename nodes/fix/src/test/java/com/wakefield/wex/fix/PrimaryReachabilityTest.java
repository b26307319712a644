package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.node.Node;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The FIX primary hands over exactly if a backup reaches more partitions. */
class PrimaryReachabilityTest {
    private final TestExchange exchange = new TestExchange();
    private final SimulatedNetwork network = exchange.getSimulation().getNetwork();
    private final List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
    private final NodeConfig primary = exchange.getFixPrimary();
    private final TestInitiator member = exchange.logOn("fix-1");

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldHandOverWithoutARequestInFlight() {
        member.enterOrder("11=A");
        gateways.forEach(gateway -> network.partition(primary.host(), gateway.host()));

        exchange.waitUntil(() -> !exchange.getNode(primary).isReady());
        exchange.runForMs(2_000);

        assertThat(exchange.getFixPrimary()).isNotEqualTo(primary);
    }

    @Test
    void shouldCancelIfOneGatewayIsDeadAndTheOtherCutOff() {
        member.enterOrder("11=A");
        exchange.getProcess(gateways.get(0)).crash();
        network.partition(primary.host(), gateways.get(1).host());

        verifyCancelAfterHandover();
    }

    @Test
    void shouldCancelIfThePrimaryReachesOnlyAGatewayThatLacksThePartition() {
        member.enterOrder("11=A");
        exchange.getConfig()
                .getReplicas(0)
                .forEach(replica -> network.partition(gateways.get(0).host(), replica.host()));
        network.partition(primary.host(), gateways.get(1).host());

        verifyCancelAfterHandover();
    }

    @Test
    void shouldCancelIfOnlyABackupThatIsCutOffFromThePrimaryReachesAGateway() {
        member.enterOrder("11=A");
        List<NodeConfig> backups = exchange.getFixGateways(Node.Role.BACKUP);
        for (NodeConfig node : List.of(primary, backups.get(0))) {
            gateways.forEach(gateway -> network.partition(node.host(), gateway.host()));
        }
        network.partition(primary.host(), backups.get(1).host());

        member.send("35=F|11=B|41=A");
        exchange.runForMs(6_000);

        assertThat(exchange.getFixPrimary()).isEqualTo(backups.get(1));
        member.reconnect();
        member.sendLogon("789=3");
        member.expectMessage("35=A");
        member.expectMessage("150=4|11=B");
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 2", "false, 0", "false, 2"})
    void shouldCancelOnceAfterAPowerLossInTheHandover(boolean isSourceLost, int delayMs) {
        member.enterOrder("11=A");
        List<NodeConfig> backups = exchange.getFixGateways(Node.Role.BACKUP);
        for (NodeConfig node : List.of(primary, backups.get(0))) {
            gateways.forEach(gateway -> network.partition(node.host(), gateway.host()));
        }
        member.send("35=F|11=B|41=A");
        exchange.waitUntil(() -> exchange.getNode(primary).getRole() != Node.Role.PRIMARY);
        exchange.runForMs(delayMs);

        exchange.getProcess(isSourceLost ? primary : backups.get(1)).getHost().losePower();
        network.heal();
        exchange.runForMs(6_000);

        member.reconnect();
        member.sendLogon("789=3");
        member.expectMessage("35=A");
        member.expectMessage("150=4|11=B");
        member.expectMessage("35=4|123=Y");
        member.send("35=F|11=B|41=A|97=Y");
        member.expectMessage("35=9|11=B|39=4|5002=101");
        member.enterOrder("11=C");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepItsMembersWhileNoNodeReachesAGateway(boolean isSilent) {
        exchange.getProcesses(gateways).forEach(isSilent ? SimulatedProcess::pause : SimulatedProcess::crash);
        exchange.runForMs(20);
        member.send("35=q|11=A|530=7");

        exchange.runForMs(10_000);

        assertThat(member.getConnection().isClosed()).isFalse();
        assertThat(exchange.getNode(primary).isReady()).isFalse();
    }

    private void verifyCancelAfterHandover() {
        member.send("35=F|11=B|41=A");
        exchange.runForMs(4_000);
        assertThat(exchange.getFixPrimary()).isNotEqualTo(primary);
        member.reconnect();
        member.sendLogon("789=3");
        member.expectMessage("35=A|34=4");
        member.expectMessage("150=4|11=B");
    }
}
