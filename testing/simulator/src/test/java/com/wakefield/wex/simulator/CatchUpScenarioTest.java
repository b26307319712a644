package com.wakefield.wex.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The feeds' one-second catch-up after the faults of the system tests, whose hosts may lack the CPU time for it. The
 * load ends as soon as the partition has accepted an order again.
 */
class CatchUpScenarioTest extends ScriptedScenario {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    CatchUpScenarioTest() {
        super(true);
    }

    @Test
    void shouldCatchUpAfterThePrimaryIsKilled() {
        runLoad(200);
        primary.crash();

        assertFeedsCatchUp();
    }

    @Test
    void shouldCatchUpAfterThePrimaryIsKilledWhileABackupLags() {
        backups.get(0).getProcess().pause();
        runLoad(2_000);
        primary.crash();
        backups.get(0).getProcess().resume();

        assertFeedsCatchUp();
    }

    @Test
    void shouldCatchUpAfterAFrozenPrimaryAndGatewayAreKilled() {
        List<ClusterNode> nodes = List.of(gateways.get(0), primary);
        nodes.forEach(node -> node.getProcess().pause());
        runLoad(300);
        nodes.forEach(ClusterNode::crash);

        assertFeedsCatchUp();
    }

    @Test
    void shouldCatchUpAfterAllReplicasAreKilled() {
        runLoad(200);
        replicas.forEach(ClusterNode::crash);
        runLoad(2_000);
        replicas.forEach(ClusterNode::start);

        assertFeedsCatchUp();
    }

    @Test
    void shouldCatchUpAfterThePrimaryIsReplacedByAnEmptyMachine() {
        runLoad(200);
        primary.crash();
        primary.markDamaged();
        primary.getDisk().wipe();
        primary.start();

        assertFeedsCatchUp();
    }

    @Test
    void shouldCatchUpAfterAHandover() {
        runLoad(200);
        primary.runOnNode(Node::startHandover);

        assertFeedsCatchUp();
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLICA", "GATEWAY", "PUBLISHER", "RELAY"})
    void shouldCatchUpAfterARollingRestart(NodeKind kind) {
        for (ClusterNode node : cluster.getNodes(kind)) {
            runLoad(200);
            node.stopGracefully();
            simulation.runUntil(() -> !node.isRunning(), TIMEOUT);
            runLoad(20);
            node.start();
            simulation.runUntil(node::isReady, TIMEOUT);

            assertFeedsCatchUp();
        }
    }

    private void runLoad(int durationMs) {
        for (int index = 0; index < durationMs / ROUND_TRIP.toMillis(); index++) {
            sendOrder(counterparty, Side.SELL);
            enterOrder(trader, Side.BUY);
        }
    }

    private void assertFeedsCatchUp() {
        long acceptedOrderId = enterOrder(trader, Side.BUY).orderId();
        long deadlineNs = simulation.getNowNs() + TIMEOUT.toNanos();
        while (trader.getLastAcceptedOrderId(0) <= acceptedOrderId) {
            assertThat(simulation.getNowNs()).isLessThan(deadlineNs);
            enterOrder(trader, Side.BUY);
        }

        simulation.runFor(Duration.ofSeconds(1));

        assertThat(exchange.getSubscribers()).isNotEmpty().allMatch(Subscriber::isCaughtUp);
    }
}
