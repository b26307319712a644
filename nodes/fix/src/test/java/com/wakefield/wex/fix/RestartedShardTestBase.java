package com.wakefield.wex.fix;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** An exchange whose FIX shard restarts without its journals. */
abstract class RestartedShardTestBase {
    final TestExchange exchange = new TestExchange();
    final TestInitiator member = exchange.logOn("fix-1");

    private final long dayStartNs = exchange.getWallClockNs();

    /** Whether the operator recovers the shard. Otherwise it has lost its start records too, and looks new. */
    boolean usesRecoveryCommand;

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    List<SimulatedProcess> getReplicaProcesses(int partition) {
        return exchange.getProcesses(exchange.getConfig().getReplicas(partition));
    }

    /** Order Z is in a partition that stays down. Returns the order gateways, which are down too. */
    List<NodeConfig> restartShardDuringAnOutage() {
        member.enterOrder("11=Z|55=ZETA");
        restartShard();
        List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
        exchange.getProcesses(gateways).forEach(SimulatedProcess::crash);
        getReplicaProcesses(1).forEach(SimulatedProcess::crash);
        member.logOnWithReset();
        return gateways;
    }

    /** A failover takes a login number, so no partition refuses the first login as stale. */
    void restartShardWithoutRevealingTheLoss() {
        List<NodeConfig> gateways = restartShardDuringAnOutage();
        exchange.killAndRestart(exchange.getFixPrimary());
        exchange.runForMs(1_000);
        gateways.forEach(exchange::startNode);
        exchange.runForMs(5_000);
        member.logOnWithReset();
    }

    void restartShardAndSendBehindLogon(String request) {
        restartShard();
        member.reconnect();
        member.nextSeqNum = 1;
        member.sendLogon("141=Y");
        member.send(request);
        member.expectMessage("35=A");
    }

    void restartShardAndReadEvents(int eventCount) {
        restartShard();
        member.logOnWithReset();
        IntStream.range(0, eventCount).forEach(index -> member.expectMessage("35=8"));
    }

    private void restartShard() {
        if (usesRecoveryCommand) {
            exchange.recoverReplicaSet(
                    exchange.getConfig().getFixGateways(0),
                    0,
                    FixGatewayNode.encodeRecoveryInput(exchange.getConfig(), 0, 1, dayStartNs));
            exchange.waitUntilReady();
        } else {
            exchange.restartFixShardWithEmptyDisks();
        }
    }
}
