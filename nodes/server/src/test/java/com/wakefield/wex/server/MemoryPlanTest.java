package com.wakefield.wex.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryPlanTest {
    @ParameterizedTest
    @CsvSource({"4096, 5000000", "2048, 1767687", "1024, 223696", "512, 111848"})
    void shouldLowerTheTotalOfOpenOrdersToWhatTheMemoryHolds(long memoryMib, int expectedOrderCount) {
        ClusterSettings settings = MemoryPlan.fitSettings(ClusterSettings.DEFAULTS, memoryMib << 20);

        assertThat(settings.maxOpenOrders()).isEqualTo(expectedOrderCount);
    }
}
