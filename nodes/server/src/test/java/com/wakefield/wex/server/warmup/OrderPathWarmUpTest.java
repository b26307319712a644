package com.wakefield.wex.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OrderPathWarmUpTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    @ParameterizedTest
    @EnumSource(names = {"REPLICA", "FIX_GATEWAY"})
    void shouldTradePrivatelyAndLeaveNoFiles(NodeKind kind, @TempDir Path dataDirectory) {
        ClusterConfig config =
                new ClusterConfig(2027_01_08, ClusterSettings.DEFAULTS, List.of(), List.of(), List.of(), "secret");
        PrintStream log = System.err;

        long reportCount =
                OrderPathWarmUp.run(dataDirectory.resolve("warm-up"), FileSystemDisk::new, config, kind, null, TIMEOUT);

        assertThat(reportCount).isPositive();
        assertThat(dataDirectory).isEmptyDirectory();
        assertThat(System.err).isSameAs(log);
    }

    @ParameterizedTest
    @EnumSource(names = {"GATEWAY", "FIX_GATEWAY"})
    void shouldGetOrdersAcceptedInABriefWarmUp(NodeKind kind, @TempDir Path dataDirectory) {
        ClusterConfig config =
                new ClusterConfig(2027_01_08, ClusterSettings.DEFAULTS, List.of(), List.of(), List.of(), "secret");

        assertThat(OrderPathWarmUp.runBriefly(
                        dataDirectory.resolve("warm-up"), FileSystemDisk::new, config, kind, TIMEOUT))
                .isPositive();
        assertThat(dataDirectory).isEmptyDirectory();
    }
}
