package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.fix.message.WexTags;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cancels and mass cancels that arrive before a session's first replay has ended. */
class HeldCancelTest extends RestartedShardTestBase {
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
    void shouldNotRepeatASideCancelWhoseOrdersWereInAPartitionThatIsDown() {
        member.enterOrder("11=Z|55=ZETA");
        member.send("35=q|11=bids|530=7|54=1");
        member.expectMessage("150=4");
        member.expectMessage("35=r");
        member.enterOrder("11=A");
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);

        restartShardAndSendBehindLogon("35=q|11=bids|530=7|54=1");

        member.expectMessage("150=0");
        member.expectMessage("35=r|5002=101");
        member.expectSilence();
        assertThat(exchange.getFixState("fix-1").getPendingRequestCount()).isZero();
    }

    @Test
    void shouldKeepTheOtherSideWhenANewSideCancelPrecedesTheReplay() {
        member.enterOrder("11=A|54=2");

        restartShardAndSendBehindLogon("35=q|11=bids|530=7|54=1");

        member.expectMessage("150=0");
        member.expectMessage("35=r|533=0|531=7");
        member.expectSilence();
        assertThat(exchange.getFixState("fix-1").getPendingRequestCount()).isZero();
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
    void shouldNotRepeatASideCancelThatHasFoundNoOrder() {
        member.send("35=q|11=bids|530=7|54=1");
        member.expectMessage("35=r|533=0");
        member.enterOrder("11=A");
        restartShardAndReadEvents(1);

        member.send("35=q|11=bids|530=7|54=1");

        member.expectMessage("35=r|5002=101");
    }

    @Test
    void shouldReleaseAMassCancelBeforeALaterCancelWhileAnotherPartitionIsDown() {
        member.enterOrder("11=A");
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        exchange.restartFixShardWithEmptyDisks();
        member.reconnect();
        member.nextSeqNum = 1;

        member.sendLogon("141=Y");
        member.send("35=q|11=mass|530=1|55=ACME");
        member.send("35=F|11=later|41=A");

        List.of("35=A", "150=0", "150=4", "35=r|533=1", "35=9|11=later|5002=103")
                .forEach(member::expectMessage);
    }

    @Test
    void shouldReportASideCancelWithoutOrdersThatPrecedesTheReplayWhileAnotherPartitionIsDown() {
        member.enterOrder("11=A|54=2");
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);

        restartShardAndSendBehindLogon("35=q|11=bids|530=1|55=ACME|54=1");

        member.expectMessage("150=0");
        member.expectMessage("35=r|11=bids|533=0|531=1");
        member.send("35=q|11=other|530=1|55=ZETA|54=1");
        exchange.runForMs(3_000);
        member.expectSilence();
    }

    @Test
    void shouldNotHoldTheCancelOfAnUnknownOrderOnAnOrdinaryDayIfAPartitionIsDown() {
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        TestInitiator other = exchange.connect("fix-2");
        other.sendLogon("");
        other.send("35=F|11=early|41=A");
        other.expectMessage("35=A");
        other.expectMessage("35=9|11=early|5002=107");

        other.send("35=F|11=late|41=A");
        other.sendOrder("11=A");

        other.expectMessage("35=9|11=late|5002=107");
        other.expectMessage("150=0|11=A");
        getReplicaProcesses(1).forEach(SimulatedProcess::resume);
        exchange.runForMs(3_000);
        other.expectSilence();
    }
}
