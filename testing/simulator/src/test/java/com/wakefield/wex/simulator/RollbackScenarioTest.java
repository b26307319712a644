package com.wakefield.wex.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.simulator.cluster.SupervisedProcess;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RollbackScenarioTest {
    /** The restored set uses the seen epoch's number again, and passes the seen position. */
    @ParameterizedTest
    @EnumSource(names = {"GATEWAY", "PUBLISHER"})
    void shouldHaltWhenAConsumerReturnsThatHasSeenLostEntries(NodeKind consumerKind) {
        assertHaltAfterRollback(consumerKind, false);
    }

    @Test
    void shouldHaltWhenARestartedPublishersCheckpointHasLostEntries() {
        assertHaltAfterRollback(NodeKind.PUBLISHER, true);
    }

    @Test
    void shouldRebuildABlockLevelCloneOfAPublisherThatHasRunInACopy() {
        try (Simulation simulation = new Simulation(1);
                Simulation copySimulation = new Simulation(2)) {
            SimulatedCluster cluster = new SimulatedCluster(simulation, ScriptedScenario.createParameters(true));
            SimulatedCluster copy = new SimulatedCluster(copySimulation, ScriptedScenario.createParameters(true));
            runNodes(cluster);
            for (int index = 0; index < 3; index++) {
                copy.getReplicas(0)
                        .get(index)
                        .restoreMachine(cluster.getReplicas(0).get(index).createMachineImage());
            }
            runNodes(copy);
            appendEmptyEntries(copy.getReplicas(0));
            runNodes(copy);
            ClusterNode publisher = cluster.getNodes(NodeKind.PUBLISHER).get(0);
            SimulatedDisk clone = copy.getNodes(NodeKind.PUBLISHER).get(0).getDisk();
            assertThat(clone.listFiles()).contains("checkpoint", "directory-id");
            publisher.crash();
            publisher.getDisk().wipe();
            // A link has the same file ID, as the file in a clone does.
            clone.listFiles().forEach(name -> clone.tryLink(name, publisher.getDisk()));

            runNodes(cluster);
            runNodes(cluster);

            assertThat(cluster.getNodes()).allMatch(ClusterNode::isReady);
        }
    }

    private static void runNodes(SimulatedCluster cluster) {
        cluster.getNodes().forEach(ClusterNode::leaveFaultModel);
        cluster.getNodes().forEach(ClusterNode::start);
        cluster.getSimulation().runFor(Duration.ofSeconds(3));
    }

    private static void appendEmptyEntries(List<ClusterNode> replicas) {
        replicas.forEach(replica -> replica.runOnNode(node -> {
            if (node.getRole() == Node.Role.PRIMARY) {
                IntStream.range(0, 1_000)
                        .forEach(index -> ((ReplicaNode) node).getReplica().sealEntry());
            }
        }));
    }

    private static void assertHaltAfterRollback(NodeKind consumerKind, boolean restartsConsumer) {
        Simulation simulation = new Simulation(1);
        try (SimulatedExchange exchange = new SimulatedExchange(simulation, ScriptedScenario.createParameters(true))) {
            exchange.waitUntilRecovered();
            SimulatedCluster cluster = exchange.getCluster();
            List<ClusterNode> replicas = cluster.getReplicas(0);
            List<SimulatedDisk.Image> images = replicas.stream()
                    .map(replica -> replica.getDisk().createImage())
                    .toList();
            List<SimulatedDisk.Image> recordImages = replicas.stream()
                    .map(replica -> replica.getRecordDisk().createImage())
                    .toList();
            replicas.forEach(ClusterNode::crash);
            exchange.getMembers().forEach(Member::crash);
            cluster.getNodes(NodeKind.GATEWAY).get(1).getProcess().pause();
            replicas.forEach(ClusterNode::start);
            exchange.getMembers().forEach(Member::start);
            simulation.runFor(Duration.ofSeconds(10));
            if (restartsConsumer) {
                // These exceed the interval between checkpoints.
                appendEmptyEntries(replicas);
                simulation.runFor(Duration.ofSeconds(1));
            }
            ClusterNode consumer = cluster.getNodes(consumerKind).get(0);
            consumer.getProcess().pause();
            exchange.getProcesses().stream()
                    .filter(process -> process != consumer)
                    .forEach(SupervisedProcess::crash);
            for (ClusterNode replica : replicas) {
                replica.disableInvariantChecks();
                if (restartsConsumer) {
                    // An image omits the archive, which has the checkpoint's entry by now.
                    replica.removeAllData();
                }
                replica.getDisk().restoreImage(images.get(replicas.indexOf(replica)));
                replica.getRecordDisk().restoreImage(recordImages.get(replicas.indexOf(replica)));
                replica.start();
            }
            simulation.runFor(Duration.ofSeconds(2));
            appendEmptyEntries(replicas);
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(replicas).allMatch(ClusterNode::isReady);

            if (restartsConsumer) {
                assertThat(consumer.getDisk().listFiles()).anyMatch(name -> name.startsWith("checkpoint"));
                consumer.crash();
                consumer.start();
            } else {
                consumer.getProcess().resume();
            }

            assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(5)))
                    .hasStackTraceContaining("the primary of epoch 2 lacks the saved entry of epoch 2");
        }
    }
}
