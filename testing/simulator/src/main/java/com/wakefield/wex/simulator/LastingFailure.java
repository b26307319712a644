package com.wakefield.wex.simulator;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.SupervisedProcess;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.node.Node;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Fails one redundant node of a healthy exchange, and requires progress before it returns. Faults that end by
 * themselves cannot show that the other nodes take over.
 */
final class LastingFailure {
    private enum Kind {
        CRASH,
        PAUSE,
        NO_INPUT,
        NO_OUTPUT,
        PARTIAL_PARTITION
    }

    private final SimulatedExchange exchange;
    private final List<ClusterNode> nodes;
    private final SimulatedNetwork network;
    private final RandomGenerator random;

    LastingFailure(SimulatedExchange exchange) {
        this.exchange = exchange;
        this.nodes = exchange.getCluster().getNodes();
        this.network = exchange.getCluster().getSimulation().getNetwork();
        this.random = exchange.getCluster().getSimulation().getRandom();
    }

    void verifyAvailability() {
        ClusterNode node = Choices.pick(
                random, nodes.stream().filter(each -> !getPeers(each).isEmpty()).toList());
        SimulatedProcess process = node.getProcess();
        Kind kind = Choices.pick(random, List.of(Kind.values()));
        RunLog.record(node.getName(), "lasting failure: " + kind);
        switch (kind) {
            case CRASH -> {
                node.setExitListener(() -> {});
                process.crash();
            }
            case PAUSE -> process.pause();
            case NO_INPUT -> exchange.getProcesses().forEach(other -> setBlocked(other, node, true));
            case NO_OUTPUT -> exchange.getProcesses().forEach(other -> setBlocked(node, other, true));
            case PARTIAL_PARTITION -> {
                for (ClusterNode peer : getPeers(node)) {
                    setBlocked(node, peer, random.nextBoolean());
                    setBlocked(peer, node, random.nextBoolean());
                }
            }
        }
        // A restarted member must also be able to log in and replay without the node.
        Member member = Choices.pick(random, exchange.getMembers());
        member.crash();
        member.start();
        exchange.verifyAvailability();
        if (kind == Kind.NO_INPUT || kind == Kind.NO_OUTPUT) {
            exchange.waitForAll(
                    List.of(node),
                    isolated -> !isolated.hasRole(Node.Role.PRIMARY),
                    SimulatedExchange.RECOVERY_TIMEOUT,
                    "stepping down");
        }
        network.heal();
        process.resume();
    }

    private void setBlocked(SupervisedProcess source, SupervisedProcess target, boolean blocked) {
        network.getLink(source.getName(), target.getName()).setBlocked(blocked);
    }

    private List<ClusterNode> getPeers(ClusterNode node) {
        return nodes.stream()
                .filter(other -> other != node && areInterchangeable(node.getConfig(), other.getConfig()))
                .toList();
    }

    private static boolean areInterchangeable(NodeConfig first, NodeConfig second) {
        return first.kind() == second.kind()
                && first.partition() == second.partition()
                && first.tier() == second.tier();
    }
}
