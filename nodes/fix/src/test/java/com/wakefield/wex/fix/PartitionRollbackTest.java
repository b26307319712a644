package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.replication.JournalSummary;
import com.wakefield.wex.replication.LastRecovery;
import com.wakefield.wex.replication.RecoveryEvidence;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** With {@code statusRequestCount} 400, the shard restarts from a snapshot that has the lost report. */
    @ParameterizedTest
    @ValueSource(ints = {0, 400})
    void shouldHaltAPartitionThatHasReusedTheNumberOfALostReportWhileTheShardWasDown(int statusRequestCount) {
        try (TestExchange exchange = new TestExchange()) {
            TestInitiator member = exchange.logOn("fix-1");
            List<NodeConfig> replicas = exchange.getConfig().getNodes(NodeKind.REPLICA);
            List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
            member.enterOrder("11=A");
            exchange.runForMs(1_000);
            NodeConfig firstReplica = exchange.getConfig().getReplicas(0).get(0);
            long backupPosition = readJournal(exchange, firstReplica).getIntactPosition();
            List<SimulatedDisk.Image> images = replicas.stream()
                    .map(replica -> exchange.getDisk(replica).createImage())
                    .toList();
            member.enterOrder("11=B");
            for (int index = 0; index < statusRequestCount; index++) {
                member.send("35=H|11=A|55=ACME|54=1");
                member.expectMessage("150=I");
            }
            exchange.getProcesses(exchange.getConfig().nodes()).forEach(SimulatedProcess::crash);
            replicas.forEach(replica -> exchange.getDisk(replica).restoreImage(images.get(replicas.indexOf(replica))));
            replicas.forEach(exchange::startNode);
            gateways.forEach(exchange::startNode);
            List<ReportType> reportTypes = new ArrayList<>();
            TradingSession seller = exchange.logInNatively(
                    exchange.getAccount("native-2").credentials(), report -> reportTypes.add(report.reportType()));
            exchange.runForMs(3_000);
            seller.enter(1, Symbols.encode("ACME"), Side.SELL, 1, Prices.parse("10"), TimeInForce.IOC);
            exchange.waitUntil(() -> reportTypes.contains(ReportType.FILLED));

            exchange.getConfig().getFixGateways(0).forEach(exchange::startNode);

            assertThatThrownBy(() -> exchange.runForMs(10_000)).hasStackTraceContaining("lacks report 2 of session");
            List<JournalSummary> journals = exchange.getConfig().getReplicas(0).stream()
                    .map(replica -> readJournal(exchange, replica))
                    .toList();
            RecoveryEvidence evidence = new RecoveryEvidence(journals, List.of(), LastRecovery.NONE);
            assertThat(journals)
                    .extracting(evidence::findSavedPosition)
                    .as("the proposed positions")
                    .containsOnly(backupPosition);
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

    private static JournalSummary readJournal(TestExchange exchange, NodeConfig replica) {
        return JournalSummary.read(exchange.getDisk(replica), TestExchange.LOG_SIZES);
    }
}
