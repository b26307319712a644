package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.history.StreamHistory;
import com.wakefield.wex.replication.recovery.JournalSummary;
import com.wakefield.wex.replication.recovery.RecoveryEvidence;
import com.wakefield.wex.replication.storage.LastRecovery;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

    @Test
    void shouldNotReuseAnExecIdAfterTheShardIsRestoredWithItsPartition() {
        try (TestExchange exchange = new TestExchange()) {
            TestInitiator seller = exchange.logOn("fix-2");
            String voidExecId = loseFillInRestore(exchange, seller);

            seller.sendOrder("11=real|54=2|38=44");
            List<Map<Integer, String>> messages = seller.readMessagesFor(1_000);

            assertThat(messages).anyMatch(message -> "44".equals(message.get(FIX44Tags.LastQty)));
            assertThat(messages)
                    .as("ExecIDs after the restore")
                    .map(message -> message.get(FIX44Tags.ExecID))
                    .doesNotContain(voidExecId);
        }
    }

    @Test
    void shouldAnnounceAVoidFillAfterTheShardIsRestoredWithItsPartition() {
        try (TestExchange exchange = new TestExchange()) {
            TestInitiator seller = exchange.logOn("fix-2");
            String voidExecId = loseFillInRestore(exchange, seller);

            assertThat(seller.readMessagesFor(5_000))
                    .as("a News or a trade cancel")
                    .anyMatch(message -> "B".equals(message.get(FIX44Tags.MsgType))
                            || voidExecId.equals(message.get(FIX44Tags.ExecRefID)));
        }
    }

    @Test
    void shouldRepeatAnUnconfirmedNewsForAnEngineThatHasHigherSequenceNumbers() {
        try (TestExchange exchange = new TestExchange()) {
            TestInitiator member = exchange.logOn("fix-1");
            member.enterOrder("11=A");
            exchange.runForMs(1_000);
            List<SimulatedDisk.Image> images = createImages(exchange);
            member.send("35=F|11=X|41=A|55=ACME|54=1");
            member.expectMessage("150=4");
            restoreImages(exchange, images);

            for (int attempt = 0; attempt < 2; attempt++) {
                member.readMessagesFor(100);
                member.reconnect();
                member.sendLogon("");
                member.expectMessage("35=A");
            }

            assertThat(member.readMessagesFor(100))
                    .map(message -> message.get(FIX44Tags.Text))
                    .anyMatch(text -> text != null && text.matches(".* after ExecID \\d+-0-1 .* sent again"));
        }
    }

    @Test
    void shouldNotReuseTheExecIdOfALostReject() {
        try (TestExchange exchange = new TestExchange()) {
            TestInitiator member = exchange.logOn("fix-1");
            exchange.runForMs(1_000);
            List<SimulatedDisk.Image> images = createImages(exchange);
            member.sendOrder("11=A|55=NONE");
            String lostExecId = member.expectMessage("150=8").get(FIX44Tags.ExecID);
            restoreImages(exchange, images);
            member.logOnWithReset();
            member.readMessagesFor(1_000);

            member.sendOrder("11=B|55=NONE");

            assertThat(member.expectMessage("150=8").get(FIX44Tags.ExecID)).isNotEqualTo(lostExecId);
        }
    }

    @Test
    void shouldEndAnExecIdWithItsTimeAlthoughTheRestartPrecedesTheNewestSegments() {
        try (TestExchange exchange = new TestExchange()) {
            TradingSession session =
                    exchange.logInNatively(exchange.getAccount("native-1").credentials(), report -> {});
            List<NodeConfig> replicas = exchange.getConfig().getReplicas(0);
            exchange.getProcesses(replicas).forEach(SimulatedProcess::crash);
            replicas.forEach(exchange::startNode);
            for (int orderId = 1; orderId <= StreamHistory.MAX_ENCODED_COUNT; orderId++) {
                exchange.waitUntilReady();
                replicas.stream()
                        .filter(replica -> exchange.getNode(replica).getRole() == Node.Role.PRIMARY)
                        .findFirst()
                        .ifPresent(exchange::killAndRestart);
                exchange.waitUntilReady();
                exchange.runForMs(300);
                session.enter(orderId, Symbols.encode("ACME"), Side.BUY, 1, Prices.parse("10"), TimeInForce.DAY);
                exchange.runForMs(20);
            }

            TestInitiator dropCopy = exchange.logOn("fix-drop-copy-1");

            assertThat(dropCopy.expectMessage("150=0").get(FIX44Tags.ExecID)).matches("\\d+-0-1-\\d+");
        }
    }

    /** Restores all disks to before a fill of {@code seller}, logs it on with a reset, and returns that ExecID. */
    private static String loseFillInRestore(TestExchange exchange, TestInitiator seller) {
        exchange.logOn("fix-1").enterOrder("11=bid");
        exchange.runForMs(1_000);
        List<SimulatedDisk.Image> images = createImages(exchange);
        seller.enterOrder("11=void|54=2|38=30");
        String voidExecId = seller.expectMessage("150=F|32=30").get(FIX44Tags.ExecID);
        restoreImages(exchange, images);
        seller.logOnWithReset();
        return voidExecId;
    }

    private static List<SimulatedDisk.Image> createImages(TestExchange exchange) {
        return exchange.getConfig().nodes().stream()
                .map(node -> exchange.getDisk(node).createImage())
                .toList();
    }

    private static void restoreImages(TestExchange exchange, List<SimulatedDisk.Image> images) {
        List<NodeConfig> nodes = exchange.getConfig().nodes();
        exchange.getProcesses(nodes).forEach(SimulatedProcess::crash);
        nodes.forEach(node -> exchange.getDisk(node).restoreImage(images.get(nodes.indexOf(node))));
        nodes.forEach(exchange::startNode);
        exchange.waitUntilReady();
        exchange.runForMs(3_000);
    }

    private static JournalSummary readJournal(TestExchange exchange, NodeConfig replica) {
        return JournalSummary.read(exchange.getDisk(replica), TestExchange.LOG_SIZES);
    }
}
