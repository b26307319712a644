package com.wakefield.wex.gateway.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.routing.Directory;
import com.wakefield.wex.gateway.routing.ReplicaLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.timing.OrderLimits;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A gateway changes its route to a primary, and so resends its window, only if another route works better. */
class LinkStabilityTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @Test
    void shouldKeepTheDirectLinkToAPrimaryThatIsOftenLate() {
        NodeConfig node = exchange.getGateway(0);
        SimulatedProcess gateway = exchange.getSimulation().startProcess(node.host());
        PartitionClient partition = new PartitionClient(
                gateway.getLoop(),
                exchange.getConfig(),
                node,
                0,
                new Directory(exchange.getConfig(), new OrderLimits(gateway.getLoop(), 0)));
        exchange.waitUntil(partition::hasResponsivePrimary);
        DirectBuffer input = new LoginId(1, 0, 0, 0).encodeInput(login -> {});
        Set<ReplicaLink> usedLinks = new LinkedHashSet<>();
        gateway.setIterationListener(() -> usedLinks.add(partition.getLocator().getPrimary()));
        SimulatedProcess primary = exchange.getProcess(exchange.getPrimary(0));

        for (int elapsedMs = 0; elapsedMs < 5_000; elapsedMs++) {
            if (elapsedMs % 53 == 0) {
                // A late primary hands over, and its successor is then as late.
                exchange.waitUntil(partition::hasResponsivePrimary);
                primary = exchange.getProcess(exchange.getReplicas(0)
                        .get(partition.getLocator().getPrimary().getIndex()));
                primary.pause();
            } else if (elapsedMs % 53 == 33) {
                primary.resume();
            }
            gateway.execute(() -> {
                if (partition.getLocator().hasPrimary()) {
                    partition.getForwarder().forwardLogin(1, input);
                }
            });
            exchange.runForMs(1);
        }

        assertThat(usedLinks)
                .filteredOn(Objects::nonNull)
                .allSatisfy(link -> assertThat(link.getRoute()).hasSize(1));
    }
}
