package com.wakefield.wex.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterSettings;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedWarmUpTest {
    @Test
    void shouldDeliverBooksPrivatelyAndLeaveNoFiles(@TempDir Path dataDirectory) {
        ClusterConfig config =
                new ClusterConfig(2027_01_08, ClusterSettings.DEFAULTS, List.of(), List.of(), List.of(), "secret");

        assertThat(FeedWarmUp.run(dataDirectory.resolve("warm-up"), config)).isPositive();
        assertThat(dataDirectory).isEmptyDirectory();
    }
}
