package com.wakefield.wex.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryPlanTest {
    @ParameterizedTest
    @CsvSource({"5376, 5000000", "4096, 3624856", "2048, 1092446", "1024, 158275", "512, 79137"})
    void shouldLowerTheTotalOfOpenOrdersToWhatTheMemoryHolds(long memoryMib, int expectedOrderCount) {
        ClusterSettings settings = MemoryPlan.fitSettings(ClusterSettings.DEFAULTS, memoryMib << 20);

        assertThat(settings.maxOpenOrders()).isEqualTo(expectedOrderCount);
    }
}
