package com.wakefield.wex.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunParameters;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster of 20 nodes per partition. {@code -Dwex.test.partitions=50} makes it 1,000 nodes. */
class LargeTopologyTest {
    private static final int PARTITION_COUNT = Integer.getInteger("wex.test.partitions", 5);

    private final Simulation simulation = new Simulation(1);

    @Test
    void shouldKeepTradingWhenEveryPrimaryAndEveryFourthGatewayLosePower() {
        try (SimulatedExchange exchange = new SimulatedExchange(simulation, createParameters())) {
            exchange.waitUntilRecovered();
            List<ClusterNode> gateways = exchange.getCluster().getNodes(NodeKind.GATEWAY);
            List<ClusterNode> primaries = findPrimaries(exchange);
            exchange.getTraders().forEach(trader -> trader.sendRandomRequests(10 * PARTITION_COUNT));
            simulation.runFor(Duration.ofNanos(400_000));

            primaries.forEach(ClusterNode::markDamaged);
            primaries.forEach(primary -> primary.getHost().losePower());
            for (int index = 0; index < gateways.size(); index += 4) {
                gateways.get(index).getHost().losePower();
            }

            exchange.verifyAvailability();
            assertThat(findPrimaries(exchange)).hasSize(PARTITION_COUNT).doesNotContainAnyElementsOf(primaries);
            exchange.verify();
        }
    }

    private static RunParameters createParameters() {
        List<Integer> relaysPerTier = List.of(PARTITION_COUNT, 2 * PARTITION_COUNT, 10 * PARTITION_COUNT);
        return new RunParameters(
                new NodeCounts(PARTITION_COUNT, 2 * PARTITION_COUNT, 2, relaysPerTier),
                SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reserved_orders", "0"),
                new LogSizes(65_536, RunParameters.MIN_CACHE_LENGTH),
                PARTITION_COUNT,
                8,
                65_536,
                List.of(),
                false);
    }

    private static List<ClusterNode> findPrimaries(SimulatedExchange exchange) {
        return exchange.getCluster().getNodes(NodeKind.REPLICA).stream()
                .filter(node -> node.hasRole(Node.Role.PRIMARY))
                .toList();
    }
}
