package com.wakefield.wex.simulator;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Cuts the links of random pairs of nodes, one way or both, and requires progress while they stay cut. It skips only a
 * cut after which the exchange need not work.
 */
final class PermanentCuts {
    private static final int MAX_CUT_COUNT = 12;

    private final SimulatedExchange exchange;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Set<Set<ClusterNode>> cutPairs = new HashSet<>();

    PermanentCuts(SimulatedExchange exchange) {
        this.exchange = exchange;
        this.cluster = exchange.getCluster();
        this.random = cluster.getSimulation().getRandom();
    }

    void verifyAvailability() {
        for (int remaining = random.nextInt(1, MAX_CUT_COUNT + 1); remaining > 0; remaining--) {
            // Most other pairs have no connection.
            ClusterNode source = Choices.pick(random, cluster.getNodes());
            ClusterNode target = Choices.pick(
                    random, random.nextInt(4) == 0 ? cluster.getNodes() : cluster.getNodes(NodeKind.REPLICA));
            if (source != target && tryAddCut(Set.of(source, target))) {
                blockLinks(source, target);
                exchange.getTraders().forEach(trader -> trader.sendRandomRequests(random.nextInt(3)));
                cluster.getSimulation().runFor(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(200)));
            }
        }
        exchange.verifyAvailability();
        cluster.getSimulation().getNetwork().heal();
    }

    private void blockLinks(ClusterNode source, ClusterNode target) {
        boolean blocksOutput = random.nextInt(3) > 0;
        boolean blocksInput = !blocksOutput || random.nextBoolean();
        RunLog.record(
                source.getName(),
                "permanent cut: {}, output {}, input {}",
                target.getName(),
                blocksOutput,
                blocksInput);
        cluster.getLink(source, target).setBlocked(blocksOutput);
        cluster.getLink(target, source).setBlocked(blocksInput);
    }

    private boolean tryAddCut(Set<ClusterNode> pair) {
        if (!cutPairs.add(pair)) {
            return false;
        }
        if (cluster.getNodes(NodeKind.GATEWAY).stream().anyMatch(this::reachesAllPartitions)
                && pair.stream().allMatch(this::keepsFeedPath)
                && countCutsBetweenGateways() <= 1) {
            return true;
        }
        cutPairs.remove(pair);
        return false;
    }

    /** A partition is up while two replicas reach each other, and either of them is enough for a gateway. */
    private boolean reachesAllPartitions(ClusterNode gateway) {
        return IntStream.range(0, cluster.getMonitors().size())
                .mapToObj(cluster::getReplicas)
                .allMatch(replicas -> replicas.stream()
                        .filter(replica -> areConnected(gateway, replica))
                        .anyMatch(replica -> replicas.stream().anyMatch(peer -> areConnected(replica, peer))));
    }

    /** A publisher or relay may lose one link, unless it is the only one of its kind and a relay may depend on it. */
    private boolean keepsFeedPath(ClusterNode node) {
        NodeConfig config = node.getConfig();
        if (config.kind() != NodeKind.PUBLISHER && config.kind() != NodeKind.RELAY) {
            return true;
        }
        List<ClusterNode> cutNodes = cutPairs.stream()
                .filter(pair -> pair.contains(node))
                .flatMap(Set::stream)
                .filter(other -> other != node)
                .toList();
        boolean hasStandby = cluster.getNodes(config.kind(), config.partition()).stream()
                .anyMatch(other -> other != node && other.getConfig().tier() == config.tier());
        return cutNodes.size() == 1
                && (hasStandby || cutNodes.get(0).getConfig().kind() != NodeKind.RELAY);
    }

    /**
     * To gateways that are all cut from it, the only one that reaches a partition looks the same as one that is down.
     */
    private long countCutsBetweenGateways() {
        return cutPairs.stream()
                .filter(cluster.getNodes(NodeKind.GATEWAY)::containsAll)
                .count();
    }

    private boolean areConnected(ClusterNode first, ClusterNode second) {
        return first != second && !cutPairs.contains(Set.of(first, second));
    }
}
