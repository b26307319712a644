package com.wakefield.wex.config.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.cluster.SubscriberDemand.Protocol;
import com.wakefield.wex.transport.Endpoint;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodePlannerTest {
    private static final NodeCounts COUNTS = new NodeCounts(3, 4, 2, List.of(2, 5));

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 7, 9, 13, 40})
    void shouldSeparateReplicasAndInitialPrimaries(int hostCount) {
        List<NodeConfig> nodes = planNodes(hostCount);

        assertThat(NodeCounts.of(nodes)).isEqualTo(COUNTS);
        assertThat(nodes)
                .filteredOn(node -> node.kind() == NodeKind.REPLICA)
                .extracting(NodeConfig::partition, NodeConfig::host)
                .doesNotHaveDuplicates();
        assertThat(nodes)
                .filteredOn(node -> node.name().matches("replica-\\d-0"))
                .extracting(NodeConfig::host)
                .hasSize(3)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({
        "600, 2, 350000, 2, 1",
        "600, 0, 350000, 2, 1",
        "600, 101, 350000, 2, 2",
        "10000, 0, 350000, 5, 1",
        "600, 10000, 350000, 6, 100",
        "600, 10000, 1000, 6, 4"
    })
    void shouldSizeGatewaysAndFixShardsByTheirSessions(
            int nativeSessionCount, int fixSessionCount, int dailyRequestCount, int gatewayCount, int shardCount) {
        NodeCounts counts =
                NodeCounts.forHosts(3).expandForSessions(nativeSessionCount, fixSessionCount, dailyRequestCount);

        assertThat(counts.gateways()).isEqualTo(gatewayCount);
        assertThat(counts.fixShards()).isEqualTo(shardCount);
    }

    @Test
    void shouldKeepExistingNodesAndSeparateNewReplicasWhenResizing() {
        List<String> hosts = List.of("a", "b", "c", "d");
        List<NodeConfig> small = NodePlanner.planNodes(new NodeCounts(1, 2, 2, List.of(2), 1), hosts, 7000);

        List<NodeConfig> large = NodePlanner.resizeCluster(small, 3, 2, hosts, 8000);

        assertThat(NodeCounts.of(large)).isEqualTo(new NodeCounts(3, 2, 2, List.of(2), 2));
        assertThat(large)
                .containsAll(small)
                .filteredOn(node -> node.kind() == NodeKind.REPLICA)
                .map(node -> node.partition() + node.host())
                .doesNotHaveDuplicates();
        assertThat(NodePlanner.resizeCluster(large, 1, 1, hosts, 9000)).isEqualTo(small);
    }

    @Test
    void shouldGiveOrderPathNodesTheirOwnHostsWhenThereAreEnough() {
        List<NodeConfig> nodes = planNodes(15);

        assertThat(nodes)
                .filteredOn(node -> node.kind().isOnOrderPath())
                .hasSize(13)
                .allSatisfy(
                        node -> assertThat(nodes).extracting(NodeConfig::host).containsOnlyOnce(node.host()));
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "8, 0", "9, 1", "16, 1", "32, 2"})
    void shouldGiveSpareGatewaysOnlyHostsThatAreLeft(int hostCount, int spareCount) {
        NodeCounts counts = new NodeCounts(1, hostCount < 32 ? 2 : 5, 0, List.of());
        counts = counts.withSpareGateways(counts.computeSpareGateways(hostCount));
        List<String> hosts =
                IntStream.range(0, hostCount).mapToObj(index -> "host-" + index).toList();

        List<NodeConfig> nodes = NodePlanner.planNodes(counts, hosts, 7000);

        assertThat(NodeCounts.of(nodes)).isEqualTo(counts);
        assertThat(nodes)
                .filteredOn(NodeConfig::isSpareGateway)
                .hasSize(spareCount)
                .allSatisfy(spare -> assertThat(nodes)
                        .filteredOn(node -> node.host().equals(spare.host()))
                        .hasSize(1));
    }

    @Test
    void shouldPutGatewaysAndInitialPrimariesOnTheFirstHosts() {
        assertThat(planNodes(40))
                .filteredOn(node -> node.host().matches("host[0-6]"))
                .hasSize(7)
                .allMatch(node -> node.name().matches("gateway-\\d|replica-\\d-0"));
    }

    @Test
    void shouldGiveEdgeRelaysTheirOwnHostsBeforePublishers() {
        List<NodeConfig> nodes = planNodes(21);

        assertThat(nodes)
                .filteredOn(node -> node.tier() == 2)
                .hasSize(5)
                .allSatisfy(
                        node -> assertThat(nodes).extracting(NodeConfig::host).containsOnlyOnce(node.host()));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 14, 15, 21, 40})
    void shouldSeparatePublishersAndRelaysFromTheirStandbys(int hostCount) {
        assertThat(planNodes(hostCount))
                .filteredOn(node -> node.kind() == NodeKind.PUBLISHER || node.tier() == 1)
                .extracting(NodeConfig::partition, NodeConfig::host)
                .doesNotHaveDuplicates();
    }

    @Test
    void shouldAddRelayTiersAsSubscribersGrow() {
        assertThat(new SubscriberDemand(1, Protocol.UDP, 100).computeRelaysPerTier())
                .containsExactly(2);
        assertThat(new SubscriberDemand(50_000, Protocol.TCP, 250).computeRelaysPerTier())
                .containsExactly(3, 11);
        assertThat(new SubscriberDemand(50_000, Protocol.WEBSOCKET, 100).computeRelaysPerTier())
                .containsExactly(2, 6, 28);
        assertThat(new SubscriberDemand(250_000, Protocol.UDP, 100).computeRelaysPerTier())
                .containsExactly(2, 8, 36);
        assertThat(new SubscriberDemand(250_000, Protocol.UDP, 1_000).computeRelaysPerTier())
                .containsExactly(4, 19);
    }

    @Test
    void shouldRefuseABasePortThatLeavesTooFewPorts() {
        assertThatThrownBy(() -> NodePlanner.planNodes(COUNTS, List.of("host"), 65_530))
                .hasMessageContaining("port 65536");
    }

    @Test
    void shouldRemoveTheMoldChannelsOfARemovedPartition() {
        List<MoldChannelConfig> channels = IntStream.range(0, 2)
                .mapToObj(partition -> new MoldChannelConfig(
                        partition, "itch-1", 9_000 + partition, List.of(new Endpoint("127.0.0.1", 9_100)), List.of()))
                .toList();
        List<NodeConfig> nodes = planNodes(3).stream()
                .map(node -> node.name().equals("relay-1-0") ? node.withMoldChannels(channels) : node)
                .toList();

        assertThat(NodePlanner.resizeCluster(nodes, 1, 0, List.of("host0"), 8_000))
                .flatExtracting(NodeConfig::moldChannels)
                .containsExactly(channels.get(0));
    }

    private static List<NodeConfig> planNodes(int hostCount) {
        List<String> hosts =
                IntStream.range(0, hostCount).mapToObj(index -> "host" + index).toList();
        return NodePlanner.planNodes(COUNTS, hosts, 7000);
    }
}
