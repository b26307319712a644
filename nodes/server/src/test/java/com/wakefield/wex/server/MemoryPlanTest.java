package com.wakefield.wex.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryPlanTest {
    @ParameterizedTest
    @CsvSource({"5376, 5000000", "4096, 3493043", "2048, 1052721", "1024, 152520", "512, 76260"})
    void shouldLowerTheTotalOfOpenOrdersToWhatTheMemoryHolds(long memoryMib, int expectedOrderCount) {
        ClusterSettings settings = MemoryPlan.fitSettings(ClusterSettings.DEFAULTS, memoryMib << 20);

        assertThat(settings.maxOpenOrders()).isEqualTo(expectedOrderCount);
    }

    @ParameterizedTest
    @CsvSource({"4096, 0", "8192, 88", "32768, 856", "262144, 4096"})
    void shouldDeferWritesOnlyInMemoryThatTheOrdersDoNotNeed(long memoryMib, long expectedMib) {
        assertThat(MemoryPlan.computeDeferredBytes(ClusterSettings.DEFAULTS, memoryMib << 20) >> 20)
                .isEqualTo(expectedMib);
    }
}
