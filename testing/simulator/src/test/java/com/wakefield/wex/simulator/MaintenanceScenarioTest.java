package com.wakefield.wex.simulator;

import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaintenanceScenarioTest extends ScriptedScenario {
    private static final Duration ORDER_INTERVAL = Duration.ofNanos(100_000);

    @BeforeEach
    void waitUntilBackupsMayTakeOver() {
        simulation.runFor(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(longs = {100_000, 1_000_000})
    void shouldAcceptEveryOrderExactlyOnceThroughRepeatedHandovers(long replicaLatencyNs) {
        for (ClusterNode source : replicas) {
            replicas.forEach(target -> cluster.getLink(source, target).setLatencyNs(replicaLatencyNs));
        }
        for (int count = 0; count < 5; count++) {
            ClusterNode oldPrimary = getReplicas(Node.Role.PRIMARY).get(0);

            assertOrdersAreAcceptedDuring(() -> oldPrimary.runOnNode(Node::startHandover));

            assertThat(getReplicas(Node.Role.BACKUP)).hasSize(2).contains(oldPrimary);
        }
    }

    @Test
    void shouldHandOverAtOnceWhenThePrimaryIsStoppedGracefully() {
        assertOrdersAreAcceptedDuring(primary::stopGracefully);

        assertThat(primary.isRunning()).isFalse();
        assertThat(getReplicas(Node.Role.PRIMARY)).hasSize(1);
    }

    @Test
    void shouldNotHandOverToAPausedBackup() {
        backups.get(0).getProcess().pause();

        assertOrdersAreAcceptedDuring(() -> primary.runOnNode(Node::startHandover));

        assertThat(getReplicas(Node.Role.PRIMARY)).containsExactly(backups.get(1));
    }

    @Test
    void shouldNotHandOverToADrainingBackup() {
        backups.get(0).runOnNode(Node::startDrain);

        assertOrdersAreAcceptedDuring(() -> primary.runOnNode(Node::startDrain));

        assertThat(getReplicas(Node.Role.PRIMARY)).containsExactly(backups.get(1));
        endDrains();
    }

    @Test
    void shouldKeepTradingWhenEveryReplicaIsDraining() {
        assertOrdersAreAcceptedDuring(() -> replicas.forEach(replica -> replica.runOnNode(Node::startDrain)));
        endDrains();
    }

    @Test
    void shouldElectAPrimaryWhenTheSuccessorDiesBeforeItGetsTheVote() {
        primary.runOnNode(Node::startHandover);
        simulation.runUntil(() -> primary.hasRole(Node.Role.BACKUP), ROUND_TRIP);
        primary.getProcess().resetConnections(1);
        backups.get(0).crash();
        simulation.runFor(Duration.ofMillis(300));

        assertOrdersAreAccepted(10);
    }

    @Test
    void shouldStopAWholeReplicaSetWithoutWaitingForATimeout() {
        replicas.forEach(ClusterNode::stopGracefully);
        simulation.runFor(ROUND_TRIP);

        assertThat(replicas).noneMatch(ClusterNode::isRunning);
    }

    @Test
    void shouldMoveMembersOffEachDrainedGatewayWithoutLosingAnOrder() {
        for (ClusterNode gateway : gateways) {
            List<RequestDecoder> orders = sendOrdersDuring(gateway::stopGracefully);

            assertThat(gateway.isRunning()).isFalse();
            assertThat(orders)
                    .allSatisfy(
                            order -> assertThat(getReportTypes(trader, order)).containsOnlyOnce(ACCEPTED));
            exchange.waitUntilRecovered();
        }
    }

    /** Only a restart returns a drained node to service. */
    private void endDrains() {
        replicas.forEach(ClusterNode::crash);
    }

    private void assertOrdersAreAcceptedDuring(Runnable maintenance) {
        assertThat(sendOrdersDuring(maintenance))
                .allSatisfy(order -> assertThat(getReportTypes(trader, order)).containsExactly(ACCEPTED));
    }

    private List<RequestDecoder> sendOrdersDuring(Runnable maintenance) {
        List<RequestDecoder> orders = new ArrayList<>();
        simulation.schedule(ROUND_TRIP.toNanos(), maintenance);
        for (int count = 0; count < 300; count++) {
            orders.add(sendOrder(trader, Side.BUY));
            simulation.runFor(ORDER_INTERVAL);
        }
        simulation.runFor(ROUND_TRIP);
        return orders;
    }
}
