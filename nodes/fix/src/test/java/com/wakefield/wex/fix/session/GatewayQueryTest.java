package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The two order gateways cannot reach each other, so they send queries to many sessions of one shard. */
class GatewayQueryTest {
    private static final int SESSION_COUNT = 20;

    @AutoClose
    private final TestExchange exchange =
            new TestExchange(1, FixGatewayNode.MAX_CL_ORD_ID_COUNT, TestExchange.LOG_SIZES, Map.of(), SESSION_COUNT);

    private final SimulatedNetwork network = exchange.getSimulation().getNetwork();
    private final List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
    private final List<TestInitiator> members = IntStream.rangeClosed(1, SESSION_COUNT)
            .mapToObj(number -> exchange.logOn("fix-" + number))
            .toList();

    @BeforeEach
    void separateGateways() {
        members.forEach(member -> member.enterOrder("11=A"));
        exchange.runForMs(3_000);
        network.partition(gateways.get(0).host(), gateways.get(1).host());
    }

    @Test
    void shouldOpenOneConnectionPerPairOfGatewaysWhileAPartitionIsDown() {
        int normalCount = countSockets();

        exchange.getProcesses(exchange.getConfig().getReplicas(0)).forEach(SimulatedProcess::crash);
        exchange.runForMs(3_000);

        assertThat(countSockets()).isEqualTo(normalCount + 2);
    }

    @Test
    void shouldMoveAllSessionsAtOnceToTheGatewayThatReachesTheirPartition() {
        for (int index = 0; index < gateways.size(); index++) {
            String host = gateways.get(index).host();
            exchange.getConfig().getReplicas(index).forEach(replica -> network.partition(host, replica.host()));
        }

        members.forEach(member -> member.send("35=F|11=B|41=A"));
        exchange.runForMs(2_000);

        assertThat(members)
                .allSatisfy(member -> assertThat(member.readMessagesFor(0)).hasSize(1));
    }

    @Test
    void shouldKeepItsLoginsWhenAGatewayThatItCannotReachHasRestarted() {
        network.heal();
        NodeConfig gateway = gateways.get(0);
        exchange.getProcess(gateway).crash();
        exchange.runForMs(1_000);
        network.partition(exchange.getFixPrimary().host(), gateway.host());

        exchange.startNode(gateway);

        for (int timeMs = 0; timeMs < 30_000; timeMs += 100) {
            exchange.runForMs(100);
            assertThat(countLogins(gateways.get(1))).isGreaterThanOrEqualTo(SESSION_COUNT);
        }
    }

    @Test
    void shouldOpenNoSocketPerSessionWhileItsFirstGatewayLacksAPartition() {
        network.heal();
        NodeConfig gateway = gateways.get(0);
        exchange.getProcess(gateway).crash();
        exchange.runForMs(1_000);
        int socketCount = countSockets();
        exchange.getConfig().getReplicas(0).forEach(replica -> network.partition(gateway.host(), replica.host()));

        exchange.startNode(gateway);
        exchange.runForMs(25_000);

        assertThat(countSockets())
                .as("with the node's own link to that gateway")
                .isEqualTo(socketCount + 1);
    }

    private double countLogins(NodeConfig gateway) {
        return RecordedMetrics.collectFrom(exchange.getNode(gateway)).get("member_connections");
    }

    private int countSockets() {
        return exchange.getProcess(exchange.getFixPrimary()).countSockets();
    }
}
