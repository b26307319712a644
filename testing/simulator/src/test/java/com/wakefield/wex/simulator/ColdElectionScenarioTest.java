package com.wakefield.wex.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ColdElectionScenarioTest {
    private final Simulation simulation = new Simulation(1);

    @AutoClose
    private final SimulatedExchange exchange =
            new SimulatedExchange(simulation, ScriptedScenario.createParameters(true));

    private final List<ClusterNode> replicas = exchange.getCluster().getReplicas(0);

    @Test
    void shouldElectAPrimaryAfterThreeInterruptedColdElectionsAndALostDisk() {
        exchange.waitUntilRecovered();
        simulation.runFor(Duration.ofSeconds(1));
        replicas.forEach(replica -> replica.getHost().losePower());

        interruptColdElection(1);
        ClusterNode candidate = interruptColdElection(0);
        assertThat(interruptColdElection(0)).isSameAs(candidate);
        candidate.getDisk().wipe();
        StringBuilder events = new StringBuilder();
        new RunLog(line -> events.append(line).append('\n')).capture(simulation, () -> {
            replicas.forEach(ClusterNode::start);
            simulation.runFor(SimulatedExchange.RECOVERY_TIMEOUT);
        });

        assertThat(replicas).as("%s", events).anyMatch(replica -> replica.hasRole(Node.Role.PRIMARY));
        exchange.verify();
    }

    /** Returns the winner, whose first entry reaches {@code receiverCount} of its peers before all lose power. */
    private ClusterNode interruptColdElection(int receiverCount) {
        replicas.forEach(ClusterNode::start);
        Map<ClusterNode, Replica<?>> states = new HashMap<>();
        simulation.runFor(Duration.ofNanos(100_000));
        replicas.forEach(replica -> replica.runOnNode(node -> states.put(replica, ((ReplicaNode) node).getReplica())));
        simulation.runUntil(() -> states.size() == replicas.size(), SimulatedExchange.RECOVERY_TIMEOUT);
        ToLongFunction<ClusterNode> endPosition = replica -> states.get(replica).getEndPosition();
        long maxPosition = replicas.stream().mapToLong(endPosition).max().orElseThrow();
        simulation.runUntil(
                () -> replicas.stream().mapToLong(endPosition).anyMatch(position -> position > maxPosition),
                SimulatedExchange.RECOVERY_TIMEOUT);
        ClusterNode winner = Collections.max(replicas, Comparator.comparingLong(endPosition));

        replicas.stream()
                .filter(replica -> replica != winner)
                .limit(2 - receiverCount)
                .forEach(peer -> exchange.getCluster().getLink(winner, peer).setBlocked(true));
        simulation.runFor(Duration.ofMillis(20));
        replicas.forEach(replica -> replica.getHost().losePower());
        simulation.getNetwork().heal();
        return winner;
    }
}
