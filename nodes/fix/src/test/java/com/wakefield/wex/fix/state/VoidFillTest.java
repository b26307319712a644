package com.wakefield.wex.fix.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.fix.FixText;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.fix.inquiry.MessageSearch;
import com.wakefield.wex.partition.PartitionState;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.consensus.ReplicatedNode;
import com.wakefield.wex.replication.recovery.JournalSummary;
import com.wakefield.wex.replication.segment.SegmentFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An operator recovers a partition from a journal that lacks reported fills. */
class VoidFillTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TestInitiator buyer = exchange.logOn("fix-1");
    private final TestInitiator seller = exchange.logOn("fix-2");
    private final TestInitiator dropCopy = exchange.logOn("fix-drop-copy-1");
    private final List<NodeConfig> replicas = exchange.getConfig().getReplicas(0);

    @Test
    void shouldCancelTheVoidFillsOfBothSidesBeforeTheirOrders() {
        buyer.enterOrder("11=A|1=account|115=FIRM");
        sellShares("valid", 30);
        buyer.expectMessage("150=F|14=30");
        long keptPosition = readJournalEnd();
        sellShares("void", 70);
        Map<Integer, String> fill = buyer.expectMessage("150=F|14=100|39=2");
        String execId = fill.get(FIX44Tags.ExecID);
        List.of("150=0", "150=F", "150=F").forEach(dropCopy::expectMessage);

        recoverPartition(keptPosition);

        for (TestInitiator receiver : List.of(buyer, dropCopy)) {
            expectReport(
                    receiver,
                    "150=H|11=A|1=account|17=" + execId + "-H|19=" + execId + "|32=70|31=10.00|527="
                            + fill.get(FIX44Tags.SecondaryExecID) + "|14=30|151=70|39=1"
                            + (receiver == buyer ? "|128=FIRM" : ""));
            expectReport(receiver, "150=4|11=A|14=30|151=0");
        }
        expectReport(seller, "150=H|11=void|14=0|6=0|58=partition recovered");
        seller.expectMessage("150=4|11=void|14=0");
        seller.expectSilence();
    }

    @Test
    void shouldCancelFillsWhoseMessagesAndOrdersHaveLeftMemory() {
        buyer.enterOrder("11=A|38=10000");
        long keptPosition = readJournalEnd();
        int fillCount = 4_200;
        List<String> execIds = new ArrayList<>();
        for (int index = 0; index < fillCount; index++) {
            execIds.add(sellShares("S" + index, 1).get(FIX44Tags.ExecID));
        }

        recoverPartition(keptPosition);

        seller.expectMessage("35=B");
        for (int index = fillCount - 1; index >= 0; index--) {
            seller.expectMessage("150=H|14=0|11=S" + index + "|19=" + execIds.get(index) + (index == 0 ? "|39=4" : ""));
        }
    }

    @Test
    void shouldCancelTheVoidFillOfANativeOrderAtADropCopy() {
        TradingSession session =
                exchange.logInNatively(exchange.getAccount("native-1").credentials(), report -> {});
        exchange.runForMs(100);
        session.enter(1, Symbols.encode("ACME"), Side.BUY, 100, Prices.parse("10"), TimeInForce.DAY);
        dropCopy.expectMessage("150=0|11=1");
        long keptPosition = readJournalEnd();
        sellShares("void", 40);
        String execId = dropCopy.expectMessage("150=F|14=40").get(FIX44Tags.ExecID);

        recoverPartition(keptPosition);

        expectReport(dropCopy, "150=H|11=1|14=0|151=100|19=" + execId);
        expectReport(dropCopy, "150=4|11=1|14=0");
    }

    @Test
    void shouldCancelTheKeptOrdersOnlyOfASessionWithVoidReports() {
        buyer.enterOrder("11=A");
        seller.enterOrder("54=2|11=B|44=11");
        long keptPosition = readJournalEnd();
        buyer.send("35=F|11=void|41=A");
        buyer.expectMessage("150=4");

        exchange.recoverReplicaSet(
                replicas,
                keptPosition,
                ControlInputs.encodeRecovery(exchange.getConfig().getFirstRecoveryNumber() + 1, true));

        assertThat(seller.expectMessage("35=B").get(FIX44Tags.Headline)).contains("orders are kept; ");
        assertThat(buyer.expectMessage("35=B").get(FIX44Tags.Headline)).contains("orders are canceled; ");
        buyer.expectMessage("150=4|14=0|151=0");
        seller.enterOrder("54=2|11=C|44=10");
        seller.expectSilence();
        buyer.enterOrder("11=D|38=200|44=11");
        List.of("150=F|11=C", "150=F|11=B").forEach(seller::expectMessage);
    }

    @Test
    void shouldNotReportARecoveryAsFinishedBeforeTheKeptOrdersAreCanceled() {
        buyer.enterOrder("11=A");
        long keptPosition = readJournalEnd();
        buyer.send("35=F|11=void|41=A");
        buyer.expectMessage("150=4");
        int recoveryNumber = exchange.getConfig().getFirstRecoveryNumber() + 1;
        FixGatewayNode primary = (FixGatewayNode) exchange.getNode(exchange.getFixPrimary());
        assertThat(primary.hasFinishedRecovery(recoveryNumber)).isFalse();

        List<NodeConfig> otherReplicas = exchange.getConfig().getReplicas(1);
        long otherPosition = JournalSummary.read(exchange.getDisk(otherReplicas.get(0)), TestExchange.LOG_SIZES)
                .getIntactPosition();
        exchange.recoverReplicaSet(otherReplicas, otherPosition, ControlInputs.encodeRecovery(recoveryNumber, true));
        exchange.recoverReplicaSet(replicas, keptPosition, ControlInputs.encodeRecovery(recoveryNumber, true));
        exchange.waitUntil(() -> primary.hasFinishedRecovery(recoveryNumber));

        assertThat(replicas)
                .anyMatch(replica -> ((PartitionState) ((ReplicatedNode) exchange.getNode(replica))
                                        .getReplica()
                                        .getStateMachine())
                                .getEngine()
                                .getOpenOrderCount(exchange.getAccount("fix-1").session())
                        == 0);
    }

    @Test
    void shouldShowAnOperatorEachVoidFillAfterTheNews() {
        buyer.enterOrder("11=A|38=10000");
        sellShares("valid", 30);
        long keptPosition = readJournalEnd();
        // Several blocks of the message store.
        for (int count = 1; count <= 300; count++) {
            sellShares("S" + count, 1);
        }
        recoverPartition(keptPosition);
        expectReport(seller, "150=H|11=S300");
        exchange.runForMs(1_000);

        List<OrderEvent> events = searchMessages("fix-1", "A");
        assertThat(events).hasSize(604);
        assertThat(events.get(302).reason()).contains("are void");
        assertThat(events.subList(303, 603)).extracting(OrderEvent::report).containsOnly("voided");
        assertThat(events.subList(303, 603))
                .extracting(OrderEvent::matchId)
                .containsExactlyInAnyOrderElementsOf(
                        events.subList(2, 302).stream().map(OrderEvent::matchId).toList());
        assertThat(searchMessages("fix-2", "S7"))
                .extracting(OrderEvent::report)
                .containsExactly("accepted", "filled", "news", "voided", "canceled");
        assertThat(searchMessages("fix-2", "valid"))
                .extracting(OrderEvent::report)
                .containsExactly("accepted", "filled", "news");
    }

    private List<OrderEvent> searchMessages(String username, String clOrdId) {
        Replica<?> replica = ((FixGatewayNode) exchange.getNode(exchange.getFixPrimary())).getReplica();
        OrderQuery query = new OrderQuery(
                exchange.getConfig().tradingDay(),
                exchange.getAccount(username).session(),
                0,
                clOrdId,
                0,
                Long.MAX_VALUE,
                false,
                0);
        List<OrderEvent> events = new ArrayList<>();
        OrderEvents page = OrderEvents.createPage(List.of(), 0, false);
        try (SegmentFiles files = replica.getOutputLog().openFiles()) {
            while (!page.complete()) {
                page = MessageSearch.prepareSearch(
                                (FixState) replica.getStateMachine(), query.withCursor(page.nextCursor()))
                        .apply(files);
                events.addAll(page.events());
            }
        }
        return events;
    }

    private static void expectReport(TestInitiator receiver, String expected) {
        Map<Integer, String> message = receiver.expectMessage("");
        while (message.get(FIX44Tags.MsgType).equals("B")) {
            message = receiver.expectMessage("");
        }
        assertThat(message).containsAllEntriesOf(FixText.parseFields(expected));
    }

    private Map<Integer, String> sellShares(String clOrdId, int quantity) {
        seller.enterOrder("54=2|11=" + clOrdId + "|38=" + quantity);
        return seller.expectMessage("150=F");
    }

    private long readJournalEnd() {
        exchange.runForMs(100);
        return JournalSummary.read(exchange.getDisk(replicas.get(0)), TestExchange.LOG_SIZES)
                .getIntactPosition();
    }

    private void recoverPartition(long keptPosition) {
        exchange.recoverReplicaSet(
                replicas, keptPosition, ControlInputs.encodeAudit(1, "operator", "recover-partition"));
    }
}
