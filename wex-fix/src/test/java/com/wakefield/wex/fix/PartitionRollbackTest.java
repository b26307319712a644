package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionRollbackTest {
    @Test
    void shouldHaltAPartitionThatLacksAReportWhichOnlyTheShardRemembers() {
        try (TestExchange exchange = new TestExchange()) {
            TestInitiator member = exchange.logOn("fix-1");
            List<NodeConfig> replicas = exchange.getConfig().getNodes(NodeKind.REPLICA);
            List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
            List<SimulatedDisk.Image> images = replicas.stream()
                    .map(replica -> exchange.getDisk(replica).createImage())
                    .toList();
            member.enterOrder("11=A");

            exchange.getProcesses(gateways).forEach(SimulatedProcess::crash);
            exchange.getProcesses(replicas).forEach(SimulatedProcess::crash);
            replicas.forEach(replica -> exchange.getDisk(replica).restoreImage(images.get(replicas.indexOf(replica))));
            replicas.forEach(exchange::startNode);
            gateways.forEach(exchange::startNode);

            assertThatThrownBy(() -> exchange.runForMs(10_000)).hasStackTraceContaining("lacks report 1 of session");
        }
    }

    @Test
    void shouldNotTakeTheRollbackOfAPartitionForALossOfTheShardsJournal() {
        try (TestExchange exchange = new TestExchange()) {
            List<NodeConfig> replicas = exchange.getConfig().getReplicas(0);
            List<NodeConfig> otherReplicas = exchange.getConfig().getReplicas(1);
            List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
            exchange.getProcesses(otherReplicas).forEach(SimulatedProcess::crash);
            TestInitiator member = exchange.logOn("fix-1");
            List<SimulatedDisk.Image> images = replicas.stream()
                    .map(replica -> exchange.getDisk(replica).createImage())
                    .toList();
            member.enterOrder("11=A");
            exchange.getProcesses(gateways).forEach(SimulatedProcess::crash);
            exchange.getProcesses(replicas).forEach(SimulatedProcess::crash);
            replicas.forEach(replica -> exchange.getDisk(replica).restoreImage(images.get(replicas.indexOf(replica))));
            gateways.forEach(exchange::startNode);
            exchange.runForMs(5_000);
            replicas.forEach(exchange::startNode);
            assertThatThrownBy(() -> exchange.runForMs(10_000)).hasStackTraceContaining("lacks report 1 of session");
            exchange.getProcesses(replicas).forEach(SimulatedProcess::crash);

            otherReplicas.forEach(exchange::startNode);
            exchange.runForMs(5_000);

            member.enterOrder("11=Z|55=ZETA");
        }
    }
}
