package com.wakefield.wex.fix.session;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An order that was lost with an order gateway is answered once its own partition has been replayed. */
class LostOrderTest {
    private final TestExchange exchange = new TestExchange();
    private final TestInitiator member = exchange.logOn("fix-1");

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldAnswerALostOrderWhileAnotherPartitionIsDown() {
        List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
        SimulatedNetwork network = exchange.getSimulation().getNetwork();
        gateways.forEach(gateway ->
                network.getLink(gateway.host(), exchange.getFixPrimary().host()).setBlocked(true));
        member.sendOrder("11=accepted|55=ZETA");
        exchange.runForMs(20);
        List<SimulatedProcess> replicas =
                exchange.getProcesses(exchange.getConfig().getReplicas(1));
        replicas.forEach(SimulatedProcess::pause);
        exchange.getProcesses(gateways).forEach(SimulatedProcess::pause);
        member.sendOrder("11=lost");
        exchange.runForMs(20);

        exchange.getProcesses(gateways).forEach(SimulatedProcess::crash);
        exchange.runForMs(3_000);
        gateways.forEach(exchange::startNode);
        network.heal();

        member.expectMessage("150=8|11=lost|5002=100");
        member.expectSilence();
        replicas.forEach(SimulatedProcess::resume);
        member.expectMessage("150=0|11=accepted");
    }
}
