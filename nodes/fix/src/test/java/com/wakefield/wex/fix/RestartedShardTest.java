package com.wakefield.wex.fix;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.fix.message.WexTags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard that has lost its journals learns the used ClOrdIDs from the partitions' reports. */
class RestartedShardTest extends RestartedShardTestBase {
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
    void shouldAcceptResendsThatWereFirstSentBeforeTheRestart() {
        usesRecoveryCommand = true;
        String sendingTime = member.formatNow();
        member.enterOrder("11=A|60=" + sendingTime);
        exchange.runForMs(5_000);
        restartShardAndReadEvents(1);

        member.sendOrder("11=A|97=Y|60=" + sendingTime);
        member.expectMessage("150=I|11=A|39=0");
        member.sendOrder("11=unknown|97=Y|60=" + sendingTime);
        member.expectMessage("150=8|5002=107");
        member.sendOrder("11=duplicate|43=Y|122=" + sendingTime);
        member.expectMessage("150=8|5002=100");
        member.sendOrder("11=ancient|43=Y|122=00010101-00:00:00");
        member.expectMessage("35=3|371=122");
        member.send("35=F|11=cancel|41=A|97=Y|122=" + sendingTime);
        member.expectMessage("150=4|11=cancel");
    }

    @Test
    void shouldAcceptResendsOfTheDayAfterTheLossOfTheStartRecords() {
        String sendingTime = member.formatNow();
        member.enterOrder("11=A|60=" + sendingTime);
        exchange.runForMs(5_000);
        restartShardAndReadEvents(1);

        member.sendOrder("11=A|97=Y|60=" + sendingTime);
        member.expectMessage("150=I|11=A|39=0");
        member.send("35=F|11=ancient|41=A|97=Y|122=00010101-00:00:00");
        member.expectMessage("35=3|371=122");
        member.send("35=F|11=cancel|41=A|97=Y|122=" + sendingTime);
        member.expectMessage("150=4|11=cancel");
    }

    @Test
    void shouldAcceptAResentCancelRightBehindTheLogon() {
        String sendingTime = member.formatNow();
        member.enterOrder("11=A");
        exchange.runForMs(5_000);
        usesRecoveryCommand = true;

        restartShardAndSendBehindLogon("35=F|11=cancel|41=A|97=Y|122=" + sendingTime);

        member.expectMessage("150=0");
        member.expectMessage("150=4|11=cancel");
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
    void shouldRunACancelWhoseClOrdIdOnlyAnUnavailablePartitionKnowsAndKeepThatOrder() {
        member.enterOrder("11=A");
        member.enterOrder("11=Z|55=ZETA");
        getReplicaProcesses(1).forEach(SimulatedProcess::pause);
        restartShardAndReadEvents(1);

        member.send("35=F|11=Z|41=A");
        member.expectMessage("150=4|11=Z|41=A|55=ACME");

        getReplicaProcesses(1).forEach(SimulatedProcess::resume);
        member.expectMessage("150=0|55=ZETA");
        member.sendOrder("11=Z|55=ZETA");
        member.expectMessage("150=8|5002=101|55=ZETA|39=0");
        member.send("35=F|11=cancel Z|41=Z");
        member.expectMessage("150=4|55=ZETA");
    }

    @ParameterizedTest
    @ValueSource(strings = {"35=F|11=cancel|41=A", "35=q|11=cancel|530=7"})
    void shouldRejectAResentCancelOfThePreviousDay(String cancel) {
        usesRecoveryCommand = true;
        String sendingTime = TestInitiator.formatTime(exchange.getWallClockNs() - SECONDS.toNanos(60));
        member.enterOrder("11=A");
        restartShardAndReadEvents(1);

        member.send(cancel + "|43=Y|122=" + sendingTime);

        member.expectMessage("35=3|371=122");
        member.expectSilence();
    }

    /** The earlier formats forwarded orders without the digests of their ClOrdIDs. */
    @Test
    void shouldLetASessionOnlyCancelIfItsClOrdIdsCannotBeRecovered() {
        usesRecoveryCommand = true;
        Account account = exchange.getAccount("fix-2")
                .toNativeAccount(exchange.getConfig().clusterSecret());
        TradingSession earlierShard = exchange.logInNatively(account.credentials(), report -> {});
        exchange.runForMs(100);
        earlierShard.enter(1, Symbols.encode("ACME"), Side.BUY, 100, Prices.parse("10"), TimeInForce.DAY);
        exchange.runForMs(100);
        earlierShard.close();
        restartShardAndReadEvents(0);
        TestInitiator restricted = exchange.logOn("fix-2");
        String orderId = restricted.expectMessage("150=0").get(FIX44Tags.OrderID);

        restricted.sendOrder("11=A");
        restricted.expectMessage("150=8|5002=107");
        restricted.send("35=F|11=cancel|41=A|37=" + orderId);
        restricted.expectMessage("150=4|37=" + orderId);
        member.enterOrder("11=A");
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

    @Test
    void shouldNotAnswerBusyToAResendForAPartitionThatHasNeverBeenReplayed() {
        restartShardWithoutRevealingTheLoss();
        member.enterOrder("11=A");

        member.sendOrder("11=Z|55=ZETA|97=Y");

        member.expectMessage("150=8|11=Z|5002=107");
    }

    @Test
    void shouldNotAnswerBusyToARepeatBeforeAPartitionHasRevealedTheLoss() {
        usesRecoveryCommand = true;
        restartShardWithoutRevealingTheLoss();

        member.sendOrder("11=Z|55=ZETA");
        member.expectMessage("150=8|11=Z|5002=107");
        member.send("35=F|11=cancel|41=Z");
        member.expectSilence();
        exchange.getConfig().getReplicas(1).forEach(exchange::startNode);

        assertThat(member.expectMessage("35=B").get(FIX44Tags.Text)).startsWith("partition 1 has restarted");
        member.expectMessage("150=0");
        member.expectMessage("150=4|11=cancel");
        member.enterOrder("11=A");
    }

    @Test
    void shouldNotAnswerBusyToARepeatAfterTheLossOfTheStartRecords() {
        restartShardWithoutRevealingTheLoss();

        member.sendOrder("11=Z|55=ZETA");

        member.expectMessage("150=8|11=Z|5002=107");
    }

    @Test
    void shouldNotCallAnOrderUnknownAfterTheLossOfTheStartRecords() {
        restartShardWithoutRevealingTheLoss();

        member.send("35=H|11=Z|55=ZETA|54=1");
        member.expectMessage("150=I|5002=107");
        member.sendOrder("35=G|11=replace|41=Z|55=ZETA|38=50");
        member.expectMessage("35=9|11=replace|5002=107");
        member.send("35=F|11=cancel|41=Z");
        member.expectMessage("35=9|11=cancel|5002=107");
    }

    @Test
    void shouldCancelASideInAnUnavailablePartitionAfterTheLossOfTheStartRecords() {
        restartShardWithoutRevealingTheLoss();
        member.enterOrder("11=A|54=2");

        member.send("35=q|11=cancel|530=7|54=1");
        member.expectSilence();
        exchange.getConfig().getReplicas(1).forEach(exchange::startNode);

        member.expectMessage("150=0|55=ZETA");
        member.expectMessage("150=4|55=ZETA");
    }

    @Test
    void shouldNoticeTheLossAfterFailedConnectionsToOrderGateways() {
        List<NodeConfig> gateways = restartShardDuringAnOutage();
        gateways.forEach(exchange::startNode);
        exchange.runForMs(5_000);

        member.send("35=F|11=cancel|41=Z");
        member.expectSilence();
        exchange.getConfig().getReplicas(1).forEach(exchange::startNode);

        member.expectMessage("150=0");
        member.expectMessage("150=4|11=cancel");
    }

    @Test
    void shouldRefuseOnlyTheOrdersOfAPartitionThatIsDownAtTheFirstLogon() {
        getReplicaProcesses(1).forEach(SimulatedProcess::crash);
        TestInitiator other = exchange.logOn("fix-2");

        other.sendOrder("11=Z|55=ZETA");

        other.expectMessage("150=8|5002=107");
        other.enterOrder("11=A");
        exchange.getConfig().getReplicas(1).forEach(exchange::startNode);
        exchange.waitUntilReady();
        exchange.runForMs(2_000);
        other.enterOrder("11=Y|55=ZETA");
    }
}
