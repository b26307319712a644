package com.wakefield.wex.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.MoldChannelConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.transport.Endpoint;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class StandbyOptionsTest {
    private static final MoldChannelConfig CHANNEL =
            new MoldChannelConfig(0, "itch-1", 26_401, List.of(new Endpoint("127.0.0.1", 26_400)), List.of());

    private final List<NodeConfig> plannedNodes =
            NodePlanner.planNodes(new NodeCounts(1, 1, 1, List.of(1, 2)), List.of("127.0.0.1"), 7000);
    private final List<NodeConfig> activeNodes = plannedNodes.stream()
            .map(node -> node.name().equals("relay-2-1") ? node.withMoldChannels(List.of(CHANNEL)) : node)
            .toList();

    @TempDir
    private Path root;

    @Test
    void shouldGiveAStandbyTheMoldChannelsOfTheActiveSite() {
        Path activePath = root.resolve("active");
        ClusterFile file =
                new ClusterFile(2027_01_08, ClusterFile.DEFAULT_DATA_ROOT, ClusterSettings.DEFAULTS, activeNodes);
        ClusterDirectory.create(activePath, file, Listings.generate(1), 1, 0);
        StandbyOptions options = CommandLine.populateCommand(
                new StandbyOptions(), "--standby-dir", root.resolve("standby").toString());

        ClusterDirectory standby =
                options.addToNewCluster(ClusterDirectory.open(activePath)).orElseThrow();

        assertThat(standby.clusterFile().getNode("relay-2-1").moldChannels()).containsExactly(CHANNEL);
        assertThat(MoldChannels.describeMissingChannels(activeNodes, standby.getNodes()))
                .isEmpty();
    }

    @Test
    void shouldNameThePartitionsThatOnlyTheOldSiteSends() {
        assertThat(MoldChannels.describeMissingChannels(activeNodes, plannedNodes))
                .hasValueSatisfying(warning -> assertThat(warning).contains("MoldUDP64", "[0]"));
    }
}
