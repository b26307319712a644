package com.wakefield.wex.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedWarmUpTest {
    private static final String HOST = "127.0.0.1";

    @Test
    void shouldDeliverBooksPrivatelyAndLeaveNoFiles(@TempDir Path dataDirectory) {
        assertThat(FeedWarmUp.run(dataDirectory.resolve("warm-up"), createConfig(), Duration.ofMinutes(10)))
                .isPositive();
        assertThat(dataDirectory).isEmptyDirectory();
    }

    @Test
    void shouldBeSkippedOnlyByARestartedPublisherWithoutAStandby(@TempDir Path dataDirectory) throws IOException {
        try (ServerSocket standbySocket = new ServerSocket(0, 0, InetAddress.getByName(HOST))) {
            NodeConfig publisher = createPublisher("publisher-0-0", 1);
            ClusterConfig alone = createConfig(publisher);
            ClusterConfig withStandby =
                    createConfig(publisher, createPublisher("publisher-0-1", standbySocket.getLocalPort()));
            assertThat(FeedWarmUp.wouldExtendOutage(dataDirectory, alone, publisher))
                    .isFalse();

            Files.createFile(dataDirectory.resolve("itch.log"));

            assertThat(FeedWarmUp.wouldExtendOutage(dataDirectory, alone, publisher))
                    .isTrue();
            assertThat(FeedWarmUp.wouldExtendOutage(dataDirectory, withStandby, publisher))
                    .isFalse();
        }
    }

    private static NodeConfig createPublisher(String name, int feedPort) {
        return new NodeConfig(name, NodeKind.PUBLISHER, HOST, Map.of(Service.FEED, feedPort), 0, 0, 1);
    }

    private static ClusterConfig createConfig(NodeConfig... nodes) {
        return new ClusterConfig(2027_01_08, ClusterSettings.DEFAULTS, List.of(nodes), List.of(), List.of(), "secret");
    }
}
