package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.fix.message.WexTags;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard that has lost its journals learns the used ClOrdIDs from the partitions' reports. */
class RestartedShardTest {
    private final TestExchange exchange = new TestExchange();
    private final TestInitiator member = exchange.logOn("fix-1");

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldRefuseARepeatOfEachKindOfRequest() {
        String replace = "35=G|11=replace|41=A|55=ACME|54=1|38=200|40=2|44=10";
        List<String> massCancels = List.of("35=q|11=all|530=7", "35=q|11=bids|530=7|54=1");
        for (String massCancel : massCancels) {
            member.enterOrder("11=" + member.nextSeqNum);
            member.send(massCancel);
            member.expectMessage("150=4");
            member.expectMessage("35=r|533=1");
        }
        member.enterOrder("11=A");
        member.send(replace);
        member.expectMessage("150=5");
        member.enterOrder("11=B");
        member.send("35=F|11=cancel|41=B");
        member.expectMessage("150=4");
        restartShardAndReadEvents(8);

        member.sendOrder("11=A|55=ZETA");
        member.expectMessage("150=8|11=A|5002=101|39=0|38=200");
        member.send(replace);
        member.expectMessage("35=9|11=replace|41=A|5002=101");
        member.send("35=F|11=cancel|41=A");
        member.expectMessage("35=9|11=cancel|5002=101");
        for (String massCancel : massCancels) {
            member.send(massCancel);
            member.expectMessage("35=r|5002=101");
        }
        member.send("35=H|11=A|55=ACME|54=1");
        member.expectMessage("150=I|11=A|39=0");
        member.send("35=F|11=new cancel|41=replace");
        member.expectMessage("150=4|11=new cancel|41=replace");
    }

    @Test
    void shouldKeepTheClOrdIdsAndFinalStatesOfALongReplayThroughSnapshots() {
        int orderCount = 4_200;
        for (int index = 0; index < orderCount; index++) {
            member.enterOrder("59=3|11=" + index);
            member.expectMessage("150=4");
        }
        exchange.restartFixShardWithEmptyDisks();
        member.logOnWithReset();

        member.sendOrder("11=" + (orderCount - 1));
        IntStream.range(0, 2 * orderCount).forEach(index -> member.expectMessage(index % 2 == 0 ? "150=0" : "150=4"));
        member.expectMessage("150=8|5002=101|39=4");

        exchange.getConfig().getFixGateways(0).forEach(exchange::killAndRestart);
        exchange.waitUntilReady();
        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A");
        member.sendOrder("11=0");
        member.expectMessage("150=8|11=0|5002=101|39=4");
        member.enterOrder("11=" + orderCount);
    }

    @Test
    void shouldNotReplayFasterThanThePrimarysDiskWrites() {
        int orderCount = 10_000;
        IntStream.range(0, orderCount).forEach(index -> member.enterOrder("11=" + index));
        exchange.restartFixShardWithEmptyDisks();
        exchange.getDisk(exchange.getFixPrimary()).setSyncLatencyNs(40_000_000);

        member.logOnWithReset();

        IntStream.range(0, orderCount).forEach(index -> member.expectMessage("150=0"));
    }

    @Test
    void shouldRefuseAPossibleDuplicateWhoseOrigSendingTimeIsCurrent() {
        member.enterOrder("11=A");
        restartShardAndReadEvents(1);

        member.resend(member.nextSeqNum, TestInitiator.formatOrder("11=A"));

        member.expectMessage("150=8|5002=101|39=0");
    }

    @Test
    void shouldLearnTheClOrdIdsThatADropCopyReadsFirst() {
        member.enterOrder("11=A");
        exchange.restartFixShardWithEmptyDisks();
        exchange.logOn("fix-drop-copy-1").expectMessage("150=0");
        member.logOnWithReset();
        member.expectMessage("150=0");

        member.sendOrder("11=A");

        member.expectMessage("150=8|5002=101");
    }

    @Test
    void shouldRefuseOrdersButNotCancelsUntilEveryPartitionIsReplayed() {
        member.enterOrder("11=A");
        member.enterOrder("11=Z|55=ZETA");
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        restartShardAndReadEvents(1);

        member.sendOrder("11=Z");
        member.expectMessage("150=8|11=Z|5002=107");
        member.send("35=F|11=cancel A|41=A");
        member.expectMessage("150=4|55=ACME");

        getReplicaProcesses(1).forEach(SimulatedProcess::resume);
        member.expectMessage("150=0|55=ZETA");
        member.send("35=F|11=cancel Z|41=Z");
        member.expectMessage("150=4|55=ZETA");
    }

    @Test
    void shouldReportNoStateOfAnUnverifiedClOrdId() {
        member.enterOrder("11=Z|55=ZETA");
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        restartShardAndReadEvents(0);

        for (int count = 0; count < 2; count++) {
            member.sendOrder("11=Z|55=ZETA|97=Y");
            member.expectMessage("150=8|11=Z|5002=107");
        }
        member.send("35=H|11=Z|55=ZETA|54=1");
        member.expectMessage("150=I|5002=107");

        getReplicaProcesses(1).forEach(SimulatedProcess::resume);
        member.expectMessage("150=0");
        member.sendOrder("11=Z|55=ZETA|97=Y");
        member.expectMessage("150=I|11=Z|39=0");
    }

    @Test
    void shouldHoldTheCancelOfAnUnknownOrderUntilTheReplayEnds() {
        member.enterOrder("11=Z|55=ZETA");
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        restartShardAndReadEvents(0);

        member.send("35=F|11=cancel|41=Z");
        member.send("35=F|11=mistyped|41=none");
        member.sendOrder("35=G|11=replace|41=Z|55=ZETA");
        member.expectMessage("35=9|11=replace|5002=107");
        exchange.killAndRestart(exchange.getConfig().getNodes(NodeKind.GATEWAY).get(0));
        exchange.killAndRestart(exchange.getConfig().getNodes(NodeKind.GATEWAY).get(1));
        exchange.runForMs(5_000);
        member.expectSilence();
        getReplicaProcesses(1).forEach(SimulatedProcess::resume);

        member.expectMessage("150=0");
        member.expectMessage("35=9|11=mistyped|5002=102");
        member.expectMessage("150=4|11=cancel|41=Z");
    }

    @Test
    void shouldCancelBehindReplacesThatWereRefusedBeforeTheReplay() {
        member.enterOrder("11=Y|55=ZETA");
        member.enterOrder("11=Z|55=ZETA");
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        restartShardAndReadEvents(0);
        member.sendOrder("35=G|11=Y2|41=Y|55=ZETA|47=A");
        member.sendOrder("35=G|11=Y3|41=Y2|55=ZETA");
        member.sendOrder("35=G|11=Z2|41=Z|55=ZETA");
        member.sendOrder("35=G|11=reused|41=Z|55=ZETA|47=A");
        List.of("35=3", "35=9|5002=107", "35=9|5002=107", "35=3").forEach(member::expectMessage);

        member.send("35=F|11=early|41=Y3");
        getReplicaProcesses(1).forEach(SimulatedProcess::resume);

        List.of("150=0", "150=0", "150=4|11=early|37=1001").forEach(member::expectMessage);
        member.send("35=q|11=reused|530=1|55=ACME");
        member.expectMessage("35=r");
        member.send("35=F|11=mistyped|41=reused");
        member.expectMessage("35=9|5002=102");
        member.send("35=F|11=late|41=Z2");
        member.expectMessage("150=4|11=late|37=2001");
    }

    @Test
    void shouldReleaseCancelsAndSideCancelsInTheirOrder() {
        List.of("X", "Y", "Z").forEach(clOrdId -> member.enterOrder("55=ZETA|11=" + clOrdId));
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        restartShardAndReadEvents(0);

        member.send("35=F|11=before|41=X");
        member.send("35=q|11=bids|530=7|54=1");
        member.send("35=F|11=after|41=Z");
        member.expectSilence();
        getReplicaProcesses(1).forEach(SimulatedProcess::resume);

        IntStream.range(0, 3).forEach(index -> member.expectMessage("150=0"));
        List.of("150=4|11=before", "150=4", "150=4", "35=r|533=2", "35=9|11=after|5002=103")
                .forEach(member::expectMessage);
    }

    @Test
    void shouldReplaceAnEarlierShortSale() {
        member.enterOrder("11=A|54=5");
        restartShardAndReadEvents(1);

        for (String change : List.of("54=1", "54=5|59=3", "54=5|5005=0")) {
            member.sendOrder("35=G|41=A|11=" + member.nextSeqNum + "|" + change);
            member.expectMessage("35=9|41=A|5002=105");
        }
        member.sendOrder("35=G|11=B|41=A|54=5|38=50");

        member.expectMessage("150=5|11=B|41=A|38=50");
    }

    @Test
    void shouldLearnTheClOrdIdsThatRestoredDisksLack() {
        List<NodeConfig> nodes = exchange.getConfig().getFixGateways(0);
        exchange.runForMs(1_000);
        List<SimulatedDisk.Image> images =
                nodes.stream().map(node -> exchange.getDisk(node).createImage()).toList();
        member.enterOrder("11=A");
        exchange.getProcesses(nodes).forEach(SimulatedProcess::crash);
        nodes.forEach(node -> exchange.getDisk(node).restoreImage(images.get(nodes.indexOf(node))));
        nodes.forEach(exchange::startNode);
        exchange.waitUntilReady();
        member.logOnWithReset();
        member.expectMessage("150=0");

        member.enterOrder("11=B");
        member.sendOrder("11=A");

        member.expectMessage("150=8|11=A|5002=101|39=0");
    }

    @Test
    void shouldNotRepeatAMassCancelThatPrecedesTheReplay() {
        member.send("35=q|11=all|530=7");
        member.expectMessage("35=r");
        member.enterOrder("11=A");

        restartShardAndSendBehindLogon("35=q|11=all|530=7");

        member.expectMessage("150=0");
        member.expectMessage("35=r|5002=101");
    }

    @ParameterizedTest
    @ValueSource(strings = {"530=7", "530=7|54=1", "530=1|55=ZETA", "530=1|55=ZETA|54=1"})
    void shouldNotRepeatAMassCancelWhenItsPartitionReturns(String scope) {
        member.enterOrder("11=Y|55=ZETA");
        member.send("35=q|11=mass|" + scope);
        member.expectMessage("150=4");
        member.expectMessage("35=r");
        member.enterOrder("11=Z|55=ZETA");
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        restartShardAndReadEvents(0);

        member.send("35=q|11=mass|" + scope);
        exchange.runForMs(3_000);
        getReplicaProcesses(1).forEach(SimulatedProcess::resume);

        assertThat(Stream.generate(() -> member.expectMessage("49=WEX")).limit(4))
                .filteredOn(message -> message.get(FIX44Tags.MsgType).equals("r"))
                .extracting(report -> report.get(WexTags.REASON_CODE))
                .containsExactly("101");
        member.expectSilence();
    }

    @Test
    void shouldNotRepeatAMassCancelInTheOnlyPartitionThatHasRunIt() {
        exchange.getConfig()
                .getReplicas(0)
                .forEach(replica -> exchange.getProcess(replica).crash());
        member.send("35=q|11=all|530=7");
        member.enterOrder("11=Z|55=ZETA");
        exchange.getProcesses(exchange.getConfig().getNodes(NodeKind.GATEWAY)).forEach(SimulatedProcess::crash);
        exchange.getProcesses(exchange.getConfig().getFixGateways(0)).forEach(SimulatedProcess::crash);
        exchange.getConfig().getReplicas(0).forEach(exchange::startNode);
        exchange.getConfig().getNodes(NodeKind.GATEWAY).forEach(exchange::startNode);
        exchange.restartFixShardWithEmptyDisks();
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        member.logOnWithReset();

        member.send("35=q|11=all|530=7");
        member.expectSilence();
        getReplicaProcesses(1).forEach(SimulatedProcess::resume);

        member.expectMessage("150=0|55=ZETA");
        member.expectMessage("35=r|5002=101");
        member.expectSilence();
    }

    @Test
    void shouldNotRepeatASideCancelThatHasReachedOnlyAnotherPartition() {
        member.enterOrder("11=Z|55=ZETA");
        member.send("35=q|11=bids|530=7|54=1");
        member.expectMessage("150=4");
        member.expectMessage("35=r");
        member.enterOrder("11=A");

        restartShardAndSendBehindLogon("35=q|11=bids|530=7|54=1");

        IntStream.range(0, 3).forEach(index -> member.expectMessage("35=8"));
        member.expectMessage("35=r|5002=101");
        member.expectSilence();
    }

    @Test
    void shouldNotReuseAClOrdIdForACancelThatPrecedesTheReplay() {
        member.enterOrder("11=A");
        member.enterOrder("11=B");

        restartShardAndSendBehindLogon("35=F|11=B|41=A");

        List.of("150=0", "150=0", "35=9|11=B|5002=101|39=0").forEach(member::expectMessage);
        member.expectSilence();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"35=F|41=A", "35=q|530=7", "35=q|530=7|54=1", "35=q|530=1|55=ACME", "35=q|530=1|55=ACME|54=1"})
    void shouldRunANewCancelThatPrecedesTheReplayWhileAnotherPartitionIsDown(String cancel) {
        member.enterOrder("11=A");
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);

        restartShardAndSendBehindLogon(cancel + "|11=new");

        member.expectMessage("150=0");
        member.expectMessage("150=4|55=ACME");
        if (cancel.contains("55=ACME")) {
            member.expectMessage("35=r|533=1");
        }
        member.expectSilence();
        getReplicaProcesses(1).forEach(SimulatedProcess::resume);
        if (cancel.contains("530=7")) {
            member.expectMessage("35=r|533=1");
        }
        exchange.runForMs(3_000);
        member.expectSilence();
    }

    @ParameterizedTest
    @ValueSource(strings = {"530=7", "530=7|54=1"})
    void shouldFinishANewMassCancelAfterAFailoverWhenTheLastPartitionReturns(String scope) {
        member.enterOrder("11=A");
        member.enterOrder("11=Z|55=ZETA");
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        restartShardAndReadEvents(1);
        member.send("35=q|11=new|" + scope);
        member.expectMessage("150=4|55=ACME");
        // These cause a snapshot.
        for (int index = 0; index < 400; index++) {
            member.send("35=H|11=A|55=ACME|54=1");
            member.expectMessage("150=I");
        }

        exchange.getConfig().getFixGateways(0).forEach(exchange::killAndRestart);
        exchange.runForMs(1_000);
        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A");
        getReplicaProcesses(1).forEach(SimulatedProcess::resume);

        List.of("150=0|55=ZETA", "150=4|55=ZETA", "35=r|11=new|533=2").forEach(member::expectMessage);
        member.expectSilence();
    }

    @Test
    void shouldCancelWhileAnotherPartitionHasFailedDuringItsReplay() {
        member.enterOrder("11=A");
        IntStream.range(0, 10_000).forEach(index -> member.enterOrder("55=ZETA|11=" + index));
        exchange.restartFixShardWithEmptyDisks();
        member.reconnect();
        member.nextSeqNum = 1;
        member.sendLogon("141=Y");
        member.send("35=F|11=cancel|41=A");
        int session = exchange.getAccount("fix-1").session();
        exchange.waitUntil(
                () -> exchange.getFixState("fix-1").getStreamPositions().get(session, 1) > 0);

        getReplicaProcesses(1).forEach(SimulatedProcess::crash);

        member.expectMessage("35=A");
        assertThat(Stream.generate(() -> member.expectMessage("35=8"))
                        .takeWhile(report -> !report.get(FIX44Tags.ClOrdID).equals("cancel"))
                        .count())
                .as("replayed orders")
                .isLessThan(10_000);
    }

    @Test
    void shouldRefuseAMassCancelOfAnUnlistedSymbolThatHasWaitedForTheReplay() {
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        TestInitiator other = exchange.logOn("fix-2");
        other.send("35=q|11=mass|530=1|55=NONE");
        other.enterOrder("11=A");

        getReplicaProcesses(1).forEach(SimulatedProcess::resume);

        other.expectMessage("35=r|531=0|5002=10");
    }

    @Test
    @ExpectedFailure(bug = 13, message = "5002=\"101\"")
    void shouldNotReuseAClOrdIdThatOnlyAnUnavailablePartitionKnows() {
        member.enterOrder("11=A");
        member.enterOrder("11=Z|55=ZETA");
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        restartShardAndReadEvents(1);

        member.send("35=F|11=Z|41=A");

        member.expectMessage("35=9|5002=101");
    }

    @Test
    @ExpectedFailure(bug = 13, message = "5002=\"101\"")
    void shouldNotRepeatASideCancelThatHasFoundNoOrder() {
        member.send("35=q|11=bids|530=7|54=1");
        member.expectMessage("35=r|533=0");
        member.enterOrder("11=A");
        restartShardAndReadEvents(1);

        member.send("35=q|11=bids|530=7|54=1");

        member.expectMessage("35=r|5002=101");
    }

    @Test
    void shouldReportAnEarlierOrderByItsNativeIdUntilAReplaceNamesIt() {
        member.sendOrder("11=A");
        Map<Integer, String> acceptance = member.expectMessage("150=0");
        restartShardAndReadEvents(1);
        TestInitiator seller = exchange.logOn("fix-2");

        seller.enterOrder("11=first|54=2|38=10");
        member.expectMessage(
                "150=F|37=" + acceptance.get(FIX44Tags.OrderID) + "|11=" + acceptance.get(WexTags.NATIVE_ORDER_ID));
        member.sendOrder("35=G|11=B|41=A|38=50");
        member.expectMessage("150=5|11=B");
        seller.expectMessage("150=F");
        seller.enterOrder("11=second|54=2|38=10");

        member.expectMessage("150=F|11=B|14=20");
    }

    /** Each failed connection takes a login number, so no partition refuses the first login as stale. */
    @Test
    void shouldNotAnswerBusyToAResendForAPartitionThatHasNeverBeenReplayed() {
        member.enterOrder("11=Z|55=ZETA");
        exchange.restartFixShardWithEmptyDisks();
        List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
        exchange.getProcesses(gateways).forEach(SimulatedProcess::crash);
        getReplicaProcesses(1).forEach(SimulatedProcess::crash);
        member.logOnWithReset();
        gateways.forEach(exchange::startNode);
        exchange.runForMs(5_000);
        member.enterOrder("11=A");

        member.sendOrder("11=Z|55=ZETA|97=Y");

        member.expectMessage("150=8|11=Z|5002=107");
    }

    @Test
    void shouldAnswerBusyOnAnOrdinaryDayIfAPartitionIsDownAtTheFirstLogon() {
        getReplicaProcesses(1).forEach(SimulatedProcess::crash);
        TestInitiator other = exchange.logOn("fix-2");

        other.sendOrder("11=Z|55=ZETA");

        other.expectMessage("150=8|5002=100");
    }

    @Test
    void shouldNotHoldTheCancelOfAnUnknownOrderOnAnOrdinaryDayIfAPartitionIsDown() {
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        TestInitiator other = exchange.connect("fix-2");
        other.sendLogon("");
        other.send("35=F|11=early|41=A");
        other.expectMessage("35=A");
        other.expectMessage("35=9|11=early|5002=102");

        other.send("35=F|11=late|41=A");
        other.sendOrder("11=A");

        other.expectMessage("35=9|11=late|5002=102");
        other.expectMessage("150=0|11=A");
        getReplicaProcesses(1).forEach(SimulatedProcess::resume);
        exchange.runForMs(3_000);
        other.expectSilence();
    }

    private List<SimulatedProcess> getReplicaProcesses(int partition) {
        return exchange.getProcesses(exchange.getConfig().getReplicas(partition));
    }

    private void restartShardAndSendBehindLogon(String request) {
        exchange.restartFixShardWithEmptyDisks();
        member.reconnect();
        member.nextSeqNum = 1;
        member.sendLogon("141=Y");
        member.send(request);
        member.expectMessage("35=A");
    }

    private void restartShardAndReadEvents(int eventCount) {
        exchange.restartFixShardWithEmptyDisks();
        member.logOnWithReset();
        IntStream.range(0, eventCount).forEach(index -> member.expectMessage("35=8"));
    }
}
