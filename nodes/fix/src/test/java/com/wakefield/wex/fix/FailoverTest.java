package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.node.Node;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FailoverTest {
    private static final int MAX_CL_ORD_ID_COUNT = 600;

    private final TestExchange exchange = new TestExchange(1, MAX_CL_ORD_ID_COUNT);

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldExecuteARetryOnceAndReplayTheReportsThatWereLostWithThePrimary() {
        TestInitiator seller = exchange.logOn("fix-2");
        seller.enterOrder("11=offer|54=2|38=500");
        TestInitiator buyer = exchange.logOn("fix-1");
        buyer.getConnection().setReadEnabled(false);
        buyer.sendOrder("11=bid");
        seller.expectMessage("150=F|151=400");

        exchange.killAndWipe(exchange.getFixPrimary());
        buyer.reconnect();
        buyer.sendLogon("");
        buyer.expectMessage("35=A|34=4");
        buyer.sendOrder("11=bid");

        buyer.expectMessage("150=8|103=6|39=2|14=100");
        buyer.send("35=2|7=2|16=3");
        buyer.expectMessage("34=2|150=0|11=bid");
        buyer.expectMessage("34=3|150=F|32=100");
        buyer.expectSilence();
    }

    @Test
    void shouldAnswerBusyForASavedOrderThatNeverReachedAPartitionAndResendACancel() {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=A");
        NodeConfig primary = exchange.getFixPrimary();
        for (NodeConfig gateway : exchange.getConfig().getNodes(NodeKind.GATEWAY)) {
            exchange.getSimulation().getNetwork().partition(primary.host(), gateway.host());
        }
        member.sendOrder("11=B");
        member.send("35=F|11=C|41=A");
        member.expectSilence();

        exchange.getProcess(primary).pause();
        member.getConnection().close();
        exchange.runForMs(2_500);
        member.connect(exchange.getFixGateways(Node.Role.BACKUP).get(0));
        member.sendLogon("789=3");

        member.expectMessage("35=A|34=5");
        member.expectMessage("150=8|11=B|5002=100");
        member.expectMessage("150=4|11=C");
        member.expectMessage("35=4");
        exchange.getSimulation().getNetwork().heal();
        exchange.getProcess(primary).resume();
        exchange.runForMs(3_000);
        member.send("35=q|11=D|530=7");
        member.expectMessage("35=r|533=0");
    }

    @Test
    void shouldFailOverAtTheDailyLimitUntilEveryDiskIsNewAndStillCancel() {
        TestInitiator member = exchange.logOn("fix-1");
        for (int index = 0; index < MAX_CL_ORD_ID_COUNT; index++) {
            member.enterOrder("11=" + index);
        }

        exchange.getConfig().getFixGateways(0).forEach(exchange::killAndWipe);
        member.reconnect();
        member.sendLogon("");

        member.expectMessage("35=A|34=" + (MAX_CL_ORD_ID_COUNT + 2));
        member.sendOrder("11=one more");
        member.expectMessage("150=8|103=3|5002=104");
        member.sendOrder("11=0");
        member.expectMessage("150=8|5002=101");
        member.sendOrder("35=G|11=replace|41=0");
        member.expectMessage("35=9|5002=104");
        member.send("35=F|11=cancel|41=replace");
        member.expectMessage("150=4|41=0");
        member.send("35=2|7=2|16=2");
        member.expectMessage("150=0|11=0|43=Y");
    }

    @Test
    void shouldAnswerBusyForAnOrderThatWasLostWithThePrimaryButExecuteTheResentCancel() {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=A");
        String resendHeader = "|43=Y|122=" + member.formatNow();
        exchange.getProcess(exchange.getFixPrimary()).pause();
        member.sendOrder("11=B");
        member.send("35=F|11=C|41=A");
        exchange.runForMs(100);
        exchange.killAndWipe(exchange.getFixPrimary());
        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A");
        member.expectMessage("35=2|7=3");

        member.sendOrder("11=B|34=3" + resendHeader);
        member.send("35=F|11=C|41=A|34=4" + resendHeader);

        member.expectMessage("150=8|11=B|5002=100");
        member.expectMessage("150=4|11=C");
    }

    @Test
    void shouldAnswerBusyForAnOrderThatWasSentToAPausedPrimaryAfterTheTakeover() {
        TestInitiator member = exchange.logOn("fix-1");
        NodeConfig oldPrimary = exchange.getFixPrimary();
        exchange.getProcess(oldPrimary).pause();
        exchange.waitUntil(() -> exchange.getFixGateways(Node.Role.PRIMARY).size() == 2);
        exchange.runForMs(200);
        String resendHeader = "|43=Y|122=" + member.formatNow();
        member.sendOrder("11=A");
        exchange.runForMs(200);
        exchange.getProcess(oldPrimary).resume();
        exchange.waitUntil(member.getConnection()::isClosed);
        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A");
        member.expectMessage("35=2|7=2");

        member.sendOrder("11=A|34=2" + resendHeader);

        member.expectMessage("150=8|11=A|5002=100");
    }

    @Test
    void shouldKeepSessionsThroughAShortPauseOfThePrimary() {
        TestInitiator member = exchange.logOn("fix-1");
        SimulatedProcess primary = exchange.getProcess(exchange.getFixPrimary());

        primary.pause();
        exchange.runForMs(1_000);
        primary.resume();

        member.enterOrder("11=A");
    }

    @Test
    void shouldSendNothingUnsavedAndRefuseOrdersButNotCancelsWhileBothBackupsArePaused() {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=resting");
        exchange.runForMs(2_000);
        List<SimulatedProcess> backups = exchange.getFixBackupProcesses();
        backups.forEach(SimulatedProcess::pause);

        member.sendOrder("11=A");
        exchange.runForMs(300);
        member.sendOrder("11=B");
        member.send("35=F|11=C|41=resting");

        member.expectSilence();
        backups.forEach(SimulatedProcess::resume);
        member.expectMessage("150=8|11=B|5002=100");
        member.expectMessage("150=8|11=A|5002=100|5003=65534");
        member.expectMessage("150=4|11=C");
    }

    @Test
    void shouldHandOverWhenThePrimaryDrains() {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=A");
        NodeConfig primary = exchange.getFixPrimary();

        exchange.getProcess(primary).execute(exchange.getNode(primary)::startDrain);
        exchange.waitUntil(exchange.getNode(primary)::isDrained);

        assertThat(exchange.getFixPrimary()).isNotEqualTo(primary);
        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A|34=3");
    }

    @Test
    void shouldRefuseConnectionsAtANodeOnlyWhileItKnowsNoPrimary() {
        NodeConfig backup = exchange.getFixGateways(Node.Role.BACKUP).get(0);
        exchange.getConfig()
                .getFixGateways(0)
                .forEach(peer -> exchange.getSimulation().getNetwork().partition(backup.host(), peer.host()));
        exchange.runForMs(3_000);
        TestInitiator member =
                new TestInitiator(exchange, exchange.getAccount("fix-1").credentials());
        member.connect(backup);
        exchange.waitUntil(member.getConnection()::isClosed);

        member.connect(backup);
        exchange.runForMs(5);
        assertThat(member.getConnection().isClosed()).isTrue();

        exchange.getSimulation().getNetwork().heal();
        exchange.waitUntilReady();
        exchange.runForMs(10);
        member.connect(backup);
        member.sendLogon("");
        member.expectMessage("35=A");
    }

    /** Order IDs start from the time, so the restarted shard gives the mass cancel an ID below the partition's mark. */
    @Test
    void shouldMassCancelAfterAllThreeNodesRestartWithEmptyDisksAndAnEarlierClock() {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=A");
        for (NodeConfig node : exchange.getConfig().getFixGateways(0)) {
            exchange.getProcess(node).crash();
            exchange.getDisk(node).wipe();
            exchange.getProcess(node).getHost().adjustWallClock(-30_000_000_000L);
        }
        exchange.getConfig().getFixGateways(0).forEach(exchange::startNode);
        exchange.waitUntilReady();
        member.reconnect();
        member.nextSeqNum = 1;
        member.sendLogon("141=Y");
        member.expectMessage("35=A|34=1");
        member.expectMessage("150=0|37=1000");

        member.send("35=q|11=B|530=7");

        member.expectMessage("150=4|37=1000");
        member.expectMessage("35=r|533=1");
    }

    /** Its order ID is below the earlier order's, because the replay has not raised it yet. */
    @Test
    void shouldMassCancelBeforeTheReplayOfAShardWithAnEarlierClock() {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=A");
        exchange.getProcesses(exchange.getConfig().getFixGateways(0))
                .forEach(process -> process.getHost().adjustWallClock(-30_000_000_000L));
        exchange.restartFixShardWithEmptyDisks();
        member.reconnect();
        member.nextSeqNum = 1;

        member.sendLogon("141=Y");
        member.send("35=q|11=B|530=7");

        member.expectMessage("35=A|34=1");
        member.expectMessage("150=0|37=1000");
        member.expectMessage("150=4|37=1000");
        member.expectMessage("35=r|533=1");
    }

    /** An upgrade ignores the snapshots too. */
    @Test
    void shouldRebuildTheMessagesWithoutSnapshotsWhileTheArchiveIsReadOnly() {
        List<NodeConfig> nodes = exchange.getConfig().getFixGateways(0);
        List<SimulatedDisk> archives = nodes.stream()
                .map(node -> exchange.getDisk(node).mountSubdirectory("archive"))
                .toList();
        TestInitiator member = exchange.logOn("fix-1");
        int reportCount = 4_000;
        for (int index = 0; index < reportCount; index++) {
            member.send("35=H|55=ACME|54=1|11=" + index);
            member.expectMessage("150=I");
        }
        member.getConnection().close();
        exchange.waitUntilPolled(() -> archives.stream()
                .allMatch(archive -> archive.listFiles().stream().anyMatch(name -> name.startsWith("output"))));
        archives.forEach(archive -> archive.setReadOnly(true));
        exchange.getProcesses(nodes).forEach(SimulatedProcess::crash);
        for (NodeConfig node : nodes) {
            SimulatedDisk disk = exchange.getDisk(node);
            disk.listFiles().stream()
                    .filter(name -> name.startsWith("snapshot"))
                    .forEach(disk::delete);
            exchange.startNode(node);
        }
        exchange.waitUntilReady();

        member.logOnWithReset();

        IntStream.range(0, reportCount).forEach(index -> member.expectMessage("150=I|97=Y|11=" + index));
        member.enterOrder("11=A");
    }

    @Test
    void shouldReplayTheDayAndTradeAfterAllThreeNodesRestartWithEmptyDisks() {
        TestInitiator member = exchange.logOn("fix-1");
        member.sendOrder("11=A");
        member.expectMessage("150=0|37=1000|17=3-0-1");

        for (NodeConfig node : exchange.getConfig().getFixGateways(0)) {
            exchange.getProcess(node).crash();
            exchange.getDisk(node).wipe();
        }
        exchange.getConfig().getFixGateways(0).forEach(exchange::startNode);
        exchange.waitUntilReady();
        member.reconnect();
        member.nextSeqNum = 1;
        member.sendLogon("141=Y");

        member.expectMessage("35=A|34=1");
        member.expectMessage("150=0|37=1000|17=3-0-1");
        member.send("35=H|11=A|55=ACME|54=1");
        member.expectMessage("150=I|39=0|37=1000");
        member.send("35=q|11=C|530=7");
        member.expectMessage("150=4|37=1000");
        member.expectMessage("35=r|533=1");
        member.enterOrder("11=D");
    }
}
